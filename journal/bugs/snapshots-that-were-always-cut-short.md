# Snapshots that were always cut short

**Found by** the test of mixed faults, whose pruning step began to fail on two of its four seeds.

**How it showed.** The test restarts all validators about every five seconds, with 260,000 transfers between. None ever finished a snapshot, so nothing was pruned,
and each start had more to replay.

**Cause.** A snapshot is written slowly, over up to ten seconds. A start took the oldest one that was due, and wrote it at the same pace. I did not trace why
the test had passed before; most likely its rounds took longer than a snapshot.

**Fix.** A replay keeps the newest snapshot that is due. If that displaces an earlier one, it is written ten times as fast. One crash changes nothing.

**Test.** `a_validator_that_is_restarted_more_often_than_a_snapshot_takes_still_gets_new_ones`, and the mixed faults, unchanged.

**Wrong guess.** That the filling of gaps was fetching pruned blocks again. The folders held no snapshot at all.

**Cost.** After repeated restarts, or a replay from the genesis, one snapshot's writes come within a second or so.
