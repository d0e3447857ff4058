# `init` and `genesis add` could not be run again after a full disk

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** `genesis add` said that a member which did not exist had the port. `init` refused its own mark, log or client key.

**Cause.** Each step writes several files, and took the leftovers of a failure for somebody's work.

**Fix.** `genesis add` drops addresses that have no member. A failed set-up removes the mark, log and lone client key that it has just made. It never removes those of an earlier run, since they may be of a validator that has voted.

**Test.** `founding_steps_that_fail_half_way_can_be_run_again` failed before the fix.

**What is left.** An `init` that is killed between those writes still leaves files that must be removed by hand.
