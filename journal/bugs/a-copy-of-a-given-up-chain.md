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

## Checking the approvals after all

The first row of the table was rejected because it does not close the hole. It does shrink it to the case of a liar, so it was built.

An unchecked decision served two purposes, and each now has a narrower way:

- **A new machine does not know later operator keys.** `recover submit` now sends the handoffs to each validator that answers `behind`, and the gateway checks
  them from the genesis. One request would have been simpler, but it holds only about 40 handoffs of 49 validators, and every new key adds one. So they go in pages,
  and the gateway keeps the chain that it has been shown.
- **New machines must copy from a standstill before the draft is final.** A heartbeat now says whether its sender stands still, and a decision without approvals makes
  only such peers guides. Taking every peer that does not attest would have needed no new field, but a restored backup of a given-up chain does not attest either.

**Cost.** A new machine without a link to the standstill no longer copies from another new machine during `propose`. The command then waits out its timeout, and that
machine catches up at `submit`.

**What is left.** A draft still works if the holder of the given-up chain stands still, or lies that it does. The liar that attests is not mended either. Among four, its test gives the
engine the same two attestations as `a_validator_that_remembers_nothing_bears_out_no_chain_and_follows_no_lone_peer`, which demands the opposite. No rule can pass both.

Neither works any more [if an honest validator is within reach](a-new-machine-believed-its-first-peers.md).
