# `init` and `genesis add` could not be run again after a full disk

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** `genesis add` said that a member which did not exist had the port. `init` refused its own mark, log or client key.

**Cause.** Each step writes several files, and took the leftovers of a failure for somebody's work.

**Fix.** `genesis add` drops addresses that have no member. A failed set-up removes the mark, log and lone client key that it has just made. It never removes those of an earlier run, since they may be of a validator that has voted.

**Test.** `founding_steps_that_fail_half_way_can_be_run_again` failed before the fix.

**A kill.** Cleaning up after a failure did nothing for an `init` that was killed, so the store's clean-up is gone again. A set-up can now be repeated until the validator's first start, which begins a second segment and writes its number into the mark. Either sign refuses it. A lone client key gets its certificate, and is never deleted. The same test failed for the leftovers of a kill, and `a_set_up_is_repeated_only_before_the_first_start` checks the refusals.
