# A loss hid standing blocks that shared an object with undone ones

**Found by** a model that read the code.

**How it showed.** After a loss, readers left out the whole entry with the first undone block. Only an archiver that still held its other blocks could list them again.

**Cause.** What stands was decided for whole entries.

**Fix.** Readers cut that entry after the last commit that stands. An archiver takes those commits from the archive itself and lists them again, with any snapshot that stands. Hashes must lead from the cut to the block that the recovery built on, since a certified block may be its rival.

**Test.** `blocks_that_stand_are_read_although_they_share_an_object_with_an_undone_one` and `an_archiver_lists_the_standing_part_of_an_object_again` failed before the fix.

**What is left.** An entry must end with a certificate that stands. So blocks in the very commit of an undone one cannot be listed without a new format, and an expected failure shows that. An object that lacks the recovery's base is not cut, and nor is one in a fill.
