# The access log missed the payments of a client that left

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A client was killed while 25 submissions waited. They settled, and no validator's log counted them.

**Cause.** A stream counted a submission only when it sent the answer.

**Fix.** When a stream ends, it counts all that it has not answered as `cancelled`.

**Test.** `scripts/known-issues/mended/access_log_misses_payments_of_a_client_that_leaves.py`, which fails on release 0.7.0.

**Cost.** None.
