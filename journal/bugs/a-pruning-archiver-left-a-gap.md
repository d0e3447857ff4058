# An archiver that prunes left out blocks that validators held

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** The first archiver of a pruned network had `--prune-after-seconds`. It began the archive at block 415, although every validator held block 66.

**Cause.** The mender ignores what is older than the retention, and the archiver took its silence for the sources' word.

**Fix.** An archiver that meets a gap asks the mender for all blocks since the archive's end. The mender then forgets what peers said of narrower questions, and its report names the wish that it has met.

**Test.** `an_archiver_that_prunes_takes_all_that_any_source_holds` failed before the fix.

**Cost.** Such an archiver needs room for all those blocks until it has written them.
