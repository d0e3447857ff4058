# A longer retention lost the snapshot that history rested on

**Found by** a model that was testing the operator's procedures.

**How it showed.** After `prune_after_seconds` was raised or removed, statements of the last minutes were `pruned` on every validator, which still held the blocks.

**Cause.** The oldest snapshot of a pruned log was spared from thinning only while it was older than the retention.

**Fix.** A snapshot is spared whenever the history does not reach back to the one before it, or to the genesis.

**Test.** `a_longer_retention_keeps_the_snapshot_that_the_history_rests_on`.

**Cost.** At most one more snapshot for each gap that is open.
