# A restart during a rollback that keeps its key

**Found by** [the checker](../checks/the-checker-learns-version-5.md), which restarted a validator too early.

**How it showed.** A rollback kept a validator's new key, and that validator restarted with it before it had stored the rollback's block. It never copied that block. If the quorum needed it, no further decision passed.

**Cause.** Its checkpoint had retired a key that sealed the rollback, so it waited for the confirming handoff, which needed its own vote. An approved decision makes a laggard go by the chain that it keeps, but only if it was a rollback itself.

**Fix.** Any approved decision that names the process does that, if the kept chain has a recovery which the validator has missed. The members decide once more, without a rollback.

**Test.** [`restart_during_a_rollback_that_keeps_its_key.py`](../../scripts/known-issues/mended/restart_during_a_rollback_that_keeps_its_key.py) was an expected failure, and now passes.
