# Three faults of a standstill

A model that was set to break [the new start](a-start-that-repaired-by-deleting.md) found these on real processes, before any release had them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Three disks were lost and block 38 had rotted on the fourth. The recovery kept none of the 37 before it. | The survivor served a stretch that ran past the hole, with one certificate at its end | A stretch ends at the hole | `a_peer_that_catches_up_from_a_standstill_gets_every_block_before_the_hole` |
| Validators that had replaced their keys refused each other, and never mended | The links used the epochs at the hole | They use the newest that the log proves | `validators_with_new_keys_that_have_each_lost_another_old_block_mend_each_other` |
| A second hole, two epochs after one that had taken a handoff, was never filled | The mender learnt no epoch from the blocks between | It does | `holes_in_several_epochs_are_filled_although_the_first_took_a_handoff` |

The first fix showed a fourth, by reading. If a recovery goes on from just before the hole, the validator would have fetched the new chain for ever. It now stops with
exit 2, as any does whose blocks were given up: `a_standstill_ends_with_an_error_if_a_recovery_has_given_up_the_hole`.

My wrong guess was that a validator in a standstill differs from a laggard only in that it does not vote. It also holds a later chain than its engine knows.

Sound blocks that lie past a block which no disk holds are still lost to a recovery, since nothing can execute them.
