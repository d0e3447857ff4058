# A given-up disk and an empty one bore each other out

**Found by** a model that read the code, and shown on real validators by one testing the operator's tools.

**How it showed.** A validator that had missed a recovery was started beside one whose disk had died. The second copied the first one's chain. `receipt` then called
an undone payment settled, and both halted once the others returned. `FollowCommits` served such a chain even from a validator that heard nobody.

**Cause.** A validator served once it heard so many peers that one must have sealed any recovery. But that one may have lost the disk that said so.

**Fix.** Only a validator that would remember a recovery counts: one with its own disk, or with its file `epochs`. One that remembers nothing also copies
no chain until it has heard enough of those, or all its peers, or a decision of the members names it. `FollowCommits` is guarded as the other reads are.

**Wrong guesses.** At first the wait for a decision stalled two recoveries, as a model testing the fix showed. A validator at the genesis cannot check approvals by later operator keys, and one that loaded a
snapshot after the draft was no longer the start that the decision named. The wait was then cut to 10 s, after which a newcomer copied a given-up chain and had to be wiped again.

Both causes are now mended, and the timeout is gone. A decision of a later epoch that names this start lets it catch up unchecked, and is checked once it has. A process that has not voted keeps its name when it
starts again from a snapshot. So `propose` no longer waits for laggards. Tests: `new_machines_never_copy_a_given_up_chain`, `new_machines_take_part_in_a_recovery_after_an_operator_key_was_replaced`, and the second
half of `the_members_recover_from_a_backup_that_holds_a_snapshot_and_none_of_its_blocks`.

A model testing that found a third stall. A validator in a standstill knows later keys than the decision goes back to, and loses its links with them. If it was the only source, the newcomers' wait outlasted
those links. So where only a standstill holds the newest block, `propose --accept-loss` shows them its draft, and waits until they have copied it: `new_machines_copy_from_a_standstill_before_they_go_back_to_old_keys`.

**Tests.** `empty_disks_neither_copy_nor_bear_out_a_given_up_chain_and_a_second_recovery_keeps_the_first`,
`a_validator_that_remembers_nothing_bears_out_no_chain_and_follows_no_lone_peer`.

**Cost.** A lone validator can no longer be audited. If most machines are new, nothing is served until the members have recovered, and those machines may begin to catch up only at `submit`.

**What is left.** A liar that sealed the recovery can still attest the old chain. A validator that missed the recovery may then serve that chain, so one validator's word is not enough for a client.
Such a liar, or an admitted client with a false decision, can also have a newcomer copy that chain. It then halts, and [must be wiped again](a-copy-of-a-given-up-chain.md).
