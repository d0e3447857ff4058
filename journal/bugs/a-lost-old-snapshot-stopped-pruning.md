# A lost old snapshot stopped pruning for good

**Found by** a model that tested [the reading back of snapshots](one-lost-object-of-names.md) on real processes. That fix caused it, and no release had it.

**How it showed.** A piece of a snapshot was lost after all machines had pruned past it. They never pruned again.

**Cause.** A machine demanded the snapshot before its oldest block, which nobody could write again.

**Fix.** Damage to a snapshot that the machine has pruned past is only logged. Readers start from further back.

**Test.** `a_lost_snapshot_stops_only_a_machine_that_has_not_pruned_past_it`. It failed with the fix taken out.

**After a gap.** There is nothing further back then, yet pruning went on. A machine now passes over the damage only if it finds a sound earlier snapshot, or the genesis, with no gap on the way. `the_loss_of_the_first_snapshot_after_a_gap_stops_pruning` failed before that.

**Cost.** After such a loss, pruning stops until an operator restores the snapshot or starts once without the archive.
