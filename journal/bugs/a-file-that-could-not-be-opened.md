# A file that the disk could not open stopped every start

**Found by** a model that made the opening of single files fail with EIO on real validators. Release 0.7.0 has the bug too.

**How it showed.** With that fault on `data/tenure`, `data/names` or `mark`, the validator exited at every start.

**Cause.** Those files were mended if a read of them failed, but an error from opening them was passed on.

**Fix.** `Disk::open_unless_damaged` takes such a file for lost, and the next write replaces it. A validator that loses its mark in this way is readmitted before it votes.
The import of old names still fails on such a file, since it must not pass for an empty one.

**Test.** `no_file_that_the_disk_cannot_open_stops_a_start` failed without the fix.
