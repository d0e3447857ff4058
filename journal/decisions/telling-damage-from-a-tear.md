# Telling damage from a torn end

**Problem.** A bad frame at the end of the log is normal after a power cut. One in the middle may hide a vote. Calling a tear
damage would make all validators followers after a common power cut; calling damage a tear could make one vote twice.

**Options**, weighed on paper.

1. Trust the mark alone. It lags, so damage to the last 250 ms of the log would pass.
2. Call it damage if any sound frame follows. A disk may keep a later sector of one unsynced group and lose an earlier one,
   so this gives false alarms.
3. Have each frame say how far the log was synced when it was written. A bad frame is damage if a later one says that it
   had been synced.

**Choice.** The third, together with the mark. Finding later frames means searching raw bytes, which include clients'
submissions, so a frame counts only with a secret token from the mark file.

Repair destroys the signs of damage. So a start first raises a count in the mark file, and each checkpoint carries that count:
the log looks intact again only once the engine has recorded that it merely follows.

**What it costs.** 16 bytes a frame. The very last synced group has no later frame, and relies on the mark and the peers.

**How it was checked.** Five seeded properties passed 7,500 runs each. Of eleven faults planted in the code (a sync left out,
the count not raised, too much pruned, and so on), the tests caught nine at once. The other two were unchecked offers of a
snapshot, which got liars of their own in the tests. The same exercise showed that a test of a reader beside the writer failed
in 27 of 200 runs on two cores: a reader overtaken by pruning reported damage. After the fix it passed 600 of 600.
