# An archiver whose disk had filled never wrote again

**Found by** a model that tested [the wait for a first look at the network](a-new-archive-of-a-given-up-chain.md) on real processes. That fix caused it, and no release had it.

**How it showed.** An archiver's disk filled while the archive was away. Once the archive was back, every start still ended with a full disk, and the archive stayed behind.

**Cause.** The first round came before the first look and wrote nothing. The disk was full again long before the second. Release 0.7.0 wrote at once, which only won that race.

**Fix.** The first round waits for the first look. An archiver whose storage fails runs one whole round before it stops, and keeps looking for recoveries meanwhile. Its next start can then prune.

**Test.** `an_archiver_whose_disk_is_full_writes_what_it_holds_before_it_stops` fails with the program from before the fix.

**Cost.** Such an archiver takes as long to stop as that round does, and serves no reads meanwhile. A signal still ends it at once.

**A case that remains.** Another model found that an archiver with miniature history on a disk of 1,100 KiB still fails every start once the archive is back. Its cause is not proved. `scripts/known-issues/open/full_archiver_fails_every_start.py` shows it.
