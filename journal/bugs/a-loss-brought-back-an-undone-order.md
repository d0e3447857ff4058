# A loss put orders into force that were no longer in force

**Found by** a model that checked [what a loss keeps](a-loss-gave-authority-back.md) against the promise that no order takes effect after a recovery. That promise had been reworded for it, and has its old words again. No release had the bug.

A loss may keep only what was in force on the lost chain. Keys and retirements come from that chain's newest epoch, so they were. Orders come from proofs of final blocks, and two kinds of proof were out of date.

**An order that an earlier loss had undone.** A freeze was undone by a loss on version 3. The members activated version 4, and a second loss to the same backups froze the account. The drafter took the proof on the word of its many holders, and did not ask whether its block stood.
It now drops every proof whose block the lost chain has given up. The earlier loss's own list says what was kept of those. This also ends the case in which block time chose between the orders of two superseded generations.

**An order that was overtaken during a step back.** Release 0.7.0 does not write the file `orders`, so an unfreeze or a further key went unnoted, and a later loss brought back the old order. At each start, a validator now forgets the proofs that its ledger contradicts.

**Tests.** `a_loss_activates_no_version_and_brings_back_no_order_that_an_earlier_loss_has_undone` and `a_loss_keeps_no_order_that_was_overtaken_while_the_validators_had_stepped_back` failed without their fixes. The second puts a copy of the file back, in place of running 0.7.0.

**A bug of the first fix,** which a model found on real processes. An account got two new keys, and a loss undid the second. A validator keeps only the last proof, so a loss to older backups then brought the account's first key back.
The proof of an undone key now freezes its account, and is listed as `not kept`.

**A bug of the second fix,** which the same model found. A retirement clears the leaver's client certificates, so the next start took its last post for overtaken, and forgot it. A loss that needed the leaver then listed a withdrawn certificate again.
A start no longer compares that part of a leaver's record. `a_restart_after_a_retirement_forgets_no_post_of_the_leaver` failed without this.

**What is left.** The same model showed two older cases, which have expected failures in `decisions.rs`. An undone unfreeze has displaced the proof of its freeze, or no surviving file has noted the first loss. Freezing on such proofs would put an order into force that the first loss may have undone, which is the bug above.
Keeping the displaced proofs too should cure the first case. We had no time to try it.
The freeze for an undone key also needs more holders of its proof than can lie, since the chain that stands cannot prove that block. That has an expected failure too, and the same cure should serve.

**Cost.** A second loss keeps an order of the first one's lost blocks only if some validator has noted the first loss. A start reads up to 1,024 accounts.

**What cannot be ruled out.** Nothing proves that an order was the last on its subject. If the only surviving proof is from a validator that was away for the later order, the loss undoes the later one and keeps the earlier, as if it had gone back to a block between them.
A quorum of replaced validator keys can also [forge the proof of a freeze](new-validator-keys-dropped-kept-orders.md), as it can forge any block of its time.
