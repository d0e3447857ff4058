# A new disk that had copied a given-up chain needed its operator

**Found by** models that tested and read [the wait of new machines](a-given-up-disk-and-an-empty-one-agreed.md).

**How it showed.** A new machine hears only validators that have missed a recovery. An admitted client sends it a decision without approvals, or a liar attests the old chain, and it copies that chain. It serves none of it.
But once the true chain came back it halted, and had to be wiped again, in the midst of a disaster.

**Cause.** A halt keeps a validator's data for the record. That made no exception for data that was only a copy.

**Ways to prevent the copy,** none of which closes the hole:

| Way | Why not |
|---|---|
| Check the approvals, with handoffs in the request | New machines must copy from a standstill before a decision can be drafted. A liar can claim a standstill, and send the same draft. |
| Wait for 33 attesters of 49 | A machine at the genesis cannot know that the network now runs `raft`. With 25 to 32 up it would never catch up. |
| Either of those | A disk that has kept its file `epochs`, but was away for the recovery, copies without waiting at all. |

**Fix.** The copy does no harm any more. A validator that began on a folder with no file of a chain has the amnesia "the data folder was empty", which its checkpoints keep until it is readmitted. If a recovery strands it
before then, it removes the chain's files and starts again within the process. The record `given-up` is written first and removed last, so a crash in between bars a start on half a copy. Any other disk halts as before, and keeps its data.

**A wrong guess.** I took it that the saved reason outlasts a restart. But where the mark was kept, every start until the readmission finds the log short of it, and gave that as the reason. The test's restart showed it.

**Tests.** `new_machines_that_were_led_onto_a_given_up_chain_leave_it_by_themselves`, `a_new_machine_that_a_liar_has_led_onto_a_given_up_chain_may_discard_it_and_no_other_may` and
`a_disk_counts_as_empty_once_its_chain_is_discarded_and_not_while_any_of_that_is_left`. The first two replace tests that were expected to fail, and that asked for no copy at all.

**Cost.** A liar can still make a new machine copy in vain, until it hears an honest validator that holds the recovery.

**Not cured by this.** A machine that returns with validator keys that the recovery has undone gets no link, and so never hears of it. The proof would have to go into the handshake, before either side has accepted a key.
Where most keys were undone it would need the decision's approvals too, since retired keys alone take nobody back. That is [cured apart](links-kept-the-keys-of-a-given-up-chain.md).

**Undone.** A model that tested this had a validator delete the last copy of a block that the recovery had kept, on one heartbeat of a peer whose own disk had failed. That is worse than a machine that must be wiped,
so the deletion is gone, and both expected failures are back. The next attempt should move the files aside.

**Weighed again,** by another model, which built neither.

- Moving the files aside deletes nothing, but in that test the validator would then answer as an empty disk. The members would recover at height 0 with the kept block on its disk. A safe trigger needs an honest holder's word, so more than
  f peers, and the case to be cured has one holder.
- To 32 attesters, a new machine cannot tell 16 that missed the recovery and 16 liars from 32 honest voters. If it waited for 33, liars that vote and do not attest could keep it out for good while one peer is down.
