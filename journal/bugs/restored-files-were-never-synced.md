# A validator voted on restored files without syncing them

**Found by** a model that cut the power of ext4 images under real processes. Release 0.7.0 has it too.

**How it showed.** Four validators got their `data/` by `mv`, started and settled a payment. After a power cut within the system's 30 s of writeback, every segment but the last was empty on all four, and the network stood still.

**Cause.** A start synced only the end of the last segment. It took every other file for durable, as those that the validator writes itself are.

**Fix.** A start syncs every file of the data folder before it writes the mark or a new segment.

**Test.** `files_that_were_copied_into_place_outlast_a_power_cut_after_the_start` failed before the fix.

**Cost.** One sync for each file at a start. After a restore, the start waits until the copy is on the disk.
