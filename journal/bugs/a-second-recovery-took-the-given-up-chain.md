# A second recovery took the chain that the first gave up

> Superseded in part by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** two models, one testing recoveries and one checking clients' histories.

**How it showed.** The members accept a loss while one validator is away, and pay on. Later two disks die, and the old machine comes back first. The empty
disks copy its chain, which is the longer. `recover propose` took that chain, counted the only true disk as a witness for it, and said that no receipt was lost.
All receipts since the first recovery were undone, and the true validator halted.

**Cause.** `propose` chose by height. Validators believed a recovery only from more than f peers, and a wiped validator forgot one that it had sealed.

**Fix.** `EpochChain::gives_way_to` is now the one test of which chain stands.

- `propose` checks every validator's handoffs, keeps to the latest recovery, and counts only validators on that chain.
- A validator asks any peer that names a later recovery for the proof, and acts on one peer's proof.
- Each keeps its handoffs in the file `epochs`, beside the mark. So an empty disk does not copy a chain that it knows to be given up.

If nobody holds the remembered chain any more, the members can still go back to the older one, with `--accept-loss`. That is why memory alone halts nobody:
it also takes a peer that says it holds the recovery.

One peer's proof is not enough where both chains have recovered since they parted. Release 0.5.0 may have ranked those two by a wrong clock, and one old disk would then
have halted the whole network. There it still takes more than f peers.

**A wrong guess.** Mending `propose` looked enough. But by then the empty disks hold the wrong chain and must be wiped again, so the network stays stalled.

A model testing the fix found two more ways to the same loss:

- The given-up chain had replaced the keys that sealed the recovery, so neither chain gave way, and the longer won. `propose` now refuses until a checkpoint or `--without` settles it:
  `a_recovery_by_keys_that_a_longer_chain_has_replaced_is_disputed_until_a_checkpoint_settles_it`.
- A `raft` majority had recovered, and the only own disks were those that had missed it. The risk now counts those who would remember a recovery against the chain's least quorum:
  `own_disks_rule_no_loss_out_if_a_raft_majority_may_have_recovered_without_them`.

**Tests.** `a_decision_is_drafted_on_the_chain_with_the_later_recovery_although_another_is_longer`,
`a_given_up_chain_comes_back_only_by_an_accepted_loss_and_is_not_served_until_then`, `one_peers_proof_of_a_recovery_halts_a_survivor_and_its_word_does_not`.

**Cost.** Two new messages, and one small file that is written at each new epoch, and once a second while accounts are opened. If the members mean to go back to a
given-up chain, one liar can halt its holders by replaying the true recovery, and must be cut off until they have decided.
