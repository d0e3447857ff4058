# A loss brought back replaced keys, withdrawn certificates and leavers, and undid freezes

**Found by** models that tested earlier releases. It was a known issue of 0.7.0.

**How it showed.** After a recovery from older backups, a frozen account paid, a leaver voted, and renewed certificates were refused.

**Cause.** The recovery's block started from the base's state. Only the lost blocks held the orders, and the handoffs that survived were used only to warn.

**Fix.** Each validator stores the proof of the latest order on each subject beside its mark, before it logs that block. The drafter gathers those proofs and the newest keys into a `Salvage`, which every approval signs and the recovery's block applies. One validator's proof is enough. A proof whose sealers have replaced their keys needs more holders than can lie.

**Tests.** `a_loss_keeps_the_orders_that_one_validator_can_prove` and `records_undone_by_a_loss.py` come from expected failures. `a_loss_keeps_a_new_validator_key` and `the_leavers_of_lost_blocks_retire_again_one_in_each_epoch` are new.

**Wrong guesses.** The first design named the digest of the newest roster. No validator keeps a roster apart from its data, and a digest cannot be replayed. It also retired all leavers in one handoff, which every released checker refuses.

**Cost.** A block with such an order rewrites the file, which has up to about 4 MB among 49 validators. Keeping anything takes version 4. What a thief did in the lost blocks is kept too, and is put right as it would have been without the loss.

**What is left.** Released checkers accept a recovery only by the keys of the base's epoch. If those processes then lost their keys or seats, no quorum would vote, and their successors would be processes that the decision does not name. So a key or a seat that the quorum needs stays. For the same reason, restoring keys does not help a client that knows only the newer ones. The file and the decision are both bounded. Archives are not searched for orders, since an archive that has the blocks avoids the loss.
