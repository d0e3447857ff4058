# A long timeout made an accept drop its hold's reference

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** A hold has an hour left, and the only holder of its block pauses for 8 s. With `--timeout 1800` the accept settles without the reference.

**Cause.** With under two timeouts left, the client does not wait at all. It should shorten its wait to the time left.

**Fix.** It waits for its timeout, or for half of what the hold has left beyond a minute if that is less.

**Cost.** None.

**Test.** `scripts/known-issues/mended/long_timeout_drops_a_holds_reference.py` was the expected failure that showed it.
