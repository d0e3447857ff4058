# Under `raft`, an outage that it tolerates made old holds unanswerable

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** With two of five validators down, a hold whose block was pruned could be neither accepted nor rejected, and an adapter with a new index paid nothing. No release had it.

**Cause.** A block counted as pruned only if no more validators were silent than may lie, which is fewer than may crash under `raft`.

**Fix.** As many may be silent as the present epoch's quorum can spare.

**Test.** `scripts/known-issues/mended/old_holds_with_a_raft_minority_down.py` failed before the fix.
