# Machines pruned on the strength of an old read-back

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** An archive was restored from an older backup. All four validators reported that, and at their next snapshot they deleted the blocks that it lacked.

**Cause.** A read-back was remembered for good, and pruning waited for the next snapshot, which can be days later.

**Fix.** Each snapshot asks for one read-back. The chores prune as soon as blocks have been read back, and that uses the read-back up. A round that fails withdraws it. Every round begins with the oldest block, so the reader keeps no state.

**What was weighed or tried.** Only clearing the value after an error would leave it standing while a round hangs, and while an object is lost under an index that is whole. The first version read back whenever the archive had caught up. It then pruned during lulls, in which 0.7.0 keeps its blocks, and the script that showed the bug could not set its scene.

**Test.** `what_was_read_back_before_the_archive_was_lost_lets_nothing_be_pruned` failed before the fix.

**Cost.** The part of a segment that a pruning leaves behind is downloaded again for the next one.
