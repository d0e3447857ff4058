# A restart forgot the room of busy origins

**Found by** the model that [built the leases](../decisions/leasing-room.md), by reading.

**How it showed.** It was never seen in a run. A restarted validator took only an equal share of a busy origin's queue. If the quorum needed that validator, a lying leader owed the queue one share at a time, and could outlast a payment.

**Cause.** Leases were worked out from commits, and a start reads no old commits.

**Fix.** The engine's checkpoint ends with the origin of each lease, and a start grants those leases for a payment's lifetime. That happens only from version 4 on, since release 0.7.0 could not read such a checkpoint.

**Weighed and not built.** A start could grant everybody room for a minute, but the liars would fill it. It could read the last minute of its log, which is about a gigabyte at the night's load.

**Test.** `a_busy_origin_keeps_its_room_through_a_peers_restart_once_nobody_can_step_back`.

**Cost.** A checkpoint grows by up to 64 bytes, which the log writes only when they change.

**What remains.** A validator that takes a snapshot, or has lost its disk, still learns the leases from later commits. So does any validator for an origin that has had no batch committed in the minute since the start.
