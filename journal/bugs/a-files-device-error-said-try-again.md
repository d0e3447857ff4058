# `submit` reported a device's lasting refusal as passing

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A device that refused long messages gave `unavailable` and exit status 3.

**Cause.** The choice of a stopped job's code had no case for a device's error.

**Fix.** If nothing was sent, the code is `device_refused` or `device_unavailable`, as for any other command.

**Test.** `a_device_that_has_refused_every_line_gives_its_own_error`. It was seen to fail without the fix.

**Cost.** None.
