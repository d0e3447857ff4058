# A file that the disk could not open stopped every start

**Found by** a model that tested the newest code on real processes. Release 0.7.0 has it too.

**How it showed.** A validator exited at each start if opening `tenure`, `names` or `mark` failed with EIO.

**Cause.** That error counted as damage when such a file was read, but not when it was opened.

**Fix.** The file then counts as missing, and is made anew.

**Test.** `a_file_that_the_medium_cannot_open_counts_as_lost` failed before the fix. It also compares the validator with a twin that has lost the file.
