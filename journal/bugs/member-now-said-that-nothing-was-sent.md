# `member now` said that nothing was sent, although its motion stood

**Found by** a model that tested the core on real processes with random faults.

**How it showed.** The network stalled just after the motion. `member now --admit` exited with 3, which means that no order was sent.

**Cause.** The command passed on the last error of its wait for the next epoch.

**Fix.** It ends with `unknown` and exit status 4, and says that the motion is carried. A second run finishes an admission, as before.

**Test.** `a_stall_after_the_motion_does_not_say_that_nothing_was_sent` failed without the fix.

**Cost.** None. The command serves only test networks.
