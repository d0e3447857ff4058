# A given-up disk and an empty one bore each other out

**Found by** a model that read the code, and shown on real validators by one testing the operator's tools.

**How it showed.** A validator that had missed a recovery was started beside one whose disk had died. The second copied the first one's chain. `receipt` then called
an undone payment settled, and both halted once the others returned. `FollowCommits` served such a chain even from a validator that heard nobody.

**Cause.** A validator served once it heard so many peers that one must have sealed any recovery. But that one may have lost the disk that said so.

**Fix.** Only a validator that would remember a recovery counts: one with its own disk, or with its file `epochs`. One that remembers nothing also waits
up to 10 s to hear enough of those before it copies a chain. `FollowCommits` is guarded as the other reads are.

**A wrong guess.** At first such a newcomer waited for good, or until it was given a decision. A model testing the fix stalled two recoveries with that. A validator at the genesis cannot check approvals
by later operator keys, and one that loads a snapshot after the draft is no longer the start that the decision names. Now `propose` waits for laggards instead. A newcomer that hears only a given-up
chain for 10 s copies it, serves none of it, and must be wiped again: `new_machines_never_copy_a_given_up_chain` is expected to fail.
`new_machines_take_part_in_a_recovery_after_an_operator_key_was_replaced` is the test.

**Tests.** `empty_disks_neither_copy_nor_bear_out_a_given_up_chain_and_a_second_recovery_keeps_the_first`,
`a_validator_that_remembers_nothing_bears_out_no_chain_and_follows_no_lone_peer`.

**Cost.** A lone validator can no longer be audited. If most machines are new, nothing is served until the members have recovered.

**What is left.** A liar that sealed the recovery can still attest the old chain. A validator that missed the recovery may then serve that chain, so one validator's word is not enough for a client.
