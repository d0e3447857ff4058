# Three tests that had got looser

## `sole_holders`

It demanded that all four validators copy a sole holder's blocks once the members have decided. Then it came to restart two of them first, because it sometimes hung.
The hang was the system's fault. Any three could certify the decision while the fourth was still copying, and the new epoch then refused that one's replaced key. With a checkpoint, such a validator is stuck even after its restart.

`recover submit` now gives the decision first to the validators that lack kept blocks and whose keys it replaces, for up to 10 s. The test has its former text again. It hung in 2 of 12 runs before the fix, and in none of 32 after it.
A copy that takes longer, or a quorum of such validators, still leaves the race, and those validators then copy after their restart.

## `known_bug_nobody_notices…`

An archive's reader goes by whichever it hears first: a recovery that only replaced keys have sealed, or a validator with the later keys. So the expected failure had come to stop all validators before it read.
Its former text would be right or wrong by that race. Deciding the race either way is no fix, since the recovery may be true, or be the work of thieves with the old keys.

The test now reads three times. Beside only those that have recovered, the reader must notice. Beside only the validator with the later keys, and beside nobody, it shows the known bug.

## `version_5_triples…`

It pins how many batches five busy origins get into the pool, one after another. The figures went from 135, 135, 135, 135 and 10 to 135, 135, 104, 73 and 41, when [leases were kept for later stand-ins](../decisions/a-backlog-stays-together.md).
Both are exact, and the former ones cannot return: four origins then take all 32 leases, which is the bug that `the_fourth_stand_in_of_a_minute…` forbids.
Giving each origin the better of its two figures would take 38 leases, and so 9 MiB more of every validator's cap. That was not done, so the third and the fourth origin have less room than they had.
