# A long timeout makes an accept drop its hold's reference

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** A hold has an hour left, and the only holder of its block pauses for 8 s. With `--timeout 1800` the accept settles without the reference.

**Cause.** With under two timeouts left, the client does not wait at all. It should shorten its wait to the time left.

**It is open,** with no attempt yet. `scripts/known-issues/open/long_timeout_drops_a_holds_reference.py` shows it.
