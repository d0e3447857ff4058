# Remembering ids and names under the state root

**Problem.** 1.3 million ids are live at 20,000 submissions a second, and 19.5 million at 300,000. The state root must
cover them, a block must be cheap to undo, and a snapshot's pieces must be checkable one by one.

**Options**, weighed on paper.

1. A Merkle map keyed by id. Each submission pays for a path when it is added and again when it expires.
2. One table for each second of the ids' own time, dropped whole. It does not serve names, and a client can put all its
   ids in one second and so make one table rehash in one go.
3. A queue in the order of inclusion under one hash chain, with an index that is no part of the state.

**Choice.** The third. An id takes 20 bytes and a 5-byte slot of the index. Undoing a block moves the two ends of the
queue. The whole ledger takes 0.029 to 0.035 cores at the lower rate and 0.48 at the higher, in the `speed` example.

**What it costs.** An id is kept for 65 s from its inclusion even if its window closes sooner. A snapshot's pieces must be
taken in order, since each stretch of the chain is checked against its successor.

**Wrong guesses.**

- That 1,024 equal shards would spread the index's growth. They all outgrow their tables at about the same moment: the
  slowest proposal at 300,000 a second took 83 to 118 ms in four runs. With shares that vary by a factor of two it took 29
  to 41 ms in four runs, against a mean of 10 to 15 ms. Other changes were made at the same time.
- That hashing the account trees would dominate. In a profile of the example, BLAKE3 compressions made one at a time took
  22% and all those made many at once 10%. Ids and short contents are now padded to one block, so they go many at once.

**Names lapse by the asker's id.** If a name lapsed by block time, a rerun that was told `Duplicate` just before the
seventh day ended could be ordered again just after, and pay twice. The time in the rerun's id decides instead, so
the same bytes never go from `Duplicate` to `Included`.
