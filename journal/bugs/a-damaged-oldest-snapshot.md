# A damaged oldest snapshot was never fetched again

**Found by** a model that damaged a real validator's disk.

**How it showed.** A pruning validator called balances `pruned` whose blocks it held, and which were within the time that it keeps.

**Cause.** It looked for an older snapshot only if its first usable one had been downloaded.

**Fix.** It also looks if it wrote that one itself, and holds none before it. An older one that is still held shows that a full disk gave up the blocks in between, and fetching those would fill the disk again.

**Test.** `a_damaged_oldest_snapshot_is_fetched_again_from_near_or_distant_peers` failed without the fix. Its first form failed with the fix too, since it asked for a balance from before the time that was kept.

**Cost.** After `prune_after_seconds` is raised, a validator asks its peers for an older snapshot about every 100 s, until its own is old enough.
