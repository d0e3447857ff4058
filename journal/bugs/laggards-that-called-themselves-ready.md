# Laggards that called themselves ready

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** Under `raft`, two of five validators returned 17,000 blocks behind as two others died. They said `ready`, loaded no snapshot, and all payments waited 20 s for their replay.

**Cause.** The network's height was the one that more peers claim than can lie, in a crash epoch too. There a majority leaves only one live holder of the newest block.

**Fix.** In a crash epoch the highest claim counts, for that height and for wanting a snapshot. A snapshot of a crash epoch is taken on one peer's word.

**What remains.** A laggard whose own epoch is still Byzantine believes one peer only once it has replayed up to the switch.

**Test.** `in_a_crash_epoch_one_peer_shows_laggards_that_they_are_behind_and_gives_them_its_snapshot`.

**Cost.** After a switch out of `raft`, a liar can make a validator that missed the switch say that it is behind, which it is.
