# `--only-refused` paid the line that had made its group fail, alone

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Only that row was kept and mended. It settled without the other two.

**Cause.** The first receipt was read only for rows that were still linked.

**Fix.** It is read for every refused row.

**Test.** `a_retry_settles_no_part_of_a_linked_group`. It was seen to fail with the program from before the fix.

**Cost.** One read for each submission with a refused line.
