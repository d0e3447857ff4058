# A lost old snapshot stopped pruning for good

**Found by** a model that tested [the reading back of snapshots](one-lost-object-of-names.md) on real processes. That fix caused it, and no release had it.

**How it showed.** A piece of a snapshot was lost after all machines had pruned past it. They never pruned again.

**Cause.** A machine demanded the snapshot before its oldest block, which nobody could write again.

**Fix.** Damage to a snapshot that the machine has pruned past is only logged. Readers start from further back.

**Test.** `a_lost_snapshot_stops_only_a_machine_that_has_not_pruned_past_it`. It was not run without the fix, but the finder's script was, and failed.

**Cost.** If that snapshot is the first after a gap, the archive gives no balances or names until the next one, and pruning does not wait for that.
