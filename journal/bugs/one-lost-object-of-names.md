# One lost object of names spoiled all later snapshots

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** New snapshots referred to the lost object, validators went on pruning, and the archive gave no statement for any later period.

**Cause.** The archiver copied the earlier snapshot's references unread. The read-back covered only commits, and readers tried only one snapshot.

**Fix.** The archiver lists the shared objects and writes a missing one again, which mends the earlier snapshots too. The read-back covers the snapshots that the blocks rest on. Readers fall back to an earlier snapshot, or to the genesis.

**Test.** `lost_snapshots_stop_pruning_but_no_reader` failed before the fix, at its first reader. Only the tester's script covers writing a full object again.

**Cost.** A pruning machine downloads each archived snapshot once, and all names once after each start.

**Objects that are altered in place.** Later rounds at first compared only lengths. They now read an object again if the store lists another time or tag for it. Decay changes neither, and reading all names for every pruning would grow without bound.
So each pruning also reads the 16 MiB of names that were read longest ago, and decay in a larger archive takes several prunings to find. Validators never prune names, so they can still be written again then. `names_that_are_altered_in_place_are_found_before_the_next_pruning` failed before that.
