# Getting back to voting sooner

**Problem.** In `full/switches-16-down`, 16 of 49 validators return together after about 16 s and six switches. They took
9.2 to 30 s to vote again, against a limit of 10.

**Where the time went** on one of them: 46% of its processor time on clients' signatures, 32% on the consensus thread and
14% on execution. Each epoch also began with a round trip to a random peer for its proposals and another for its batches,
and the first request waited 250 ms.

All runs are of that drill's seed 4283066217, on one machine that other work shared. Other changes, such as fewer packets
for votes, landed between them, so the rows do not isolate the choice.

| Build | Slowest return | Longest gap in receipts |
|---|---|---|
| e4ec2eb, beside builds | 13.7 s | 480 ms |
| A certificate stands in for clients' signatures (ce5f4f2) | 7.2 s | 378 ms |
| **Every signature checked; near peers; no first wait** (d719219), two runs | 5.8 s; 6.7 s | 359 ms; 313 ms |

Skipping the signatures is safe unless a whole quorum lies, but every validator is to check every signature, so it was removed.

In virtual time, where processors are free, the same change took 16 validators that had been down for 15 s from 835 to 540 ms,
and across a switch from 1,065 to 465 ms (`wan pbft kill third --seconds 15 --back`, and with `--from hotstuff`).

**A mistake.** At first a request to a near peer moved the rotation of all peers. A laggard could then ask the same two for
ever, and never learn that enough had pruned to need a snapshot. The simulator stalled in 2 of 12,000 seeds. df1118a mends it.

**A start** after a crash is nearly all execution: 3.0 s for a snapshot of 2 million accounts and the 2,574 blocks after it,
about as many as can follow one at 20,000 transfers/s. A third of that is the ledger's hashing. So the aim of 3 s is
missed when a crash comes just before a snapshot. A validator that was killed during each of its turns never finished a
snapshot and replayed ever more, so a replay now takes the one that was missed.

In `full/disks`, a validator voted 2.9 s after its disk had been full and at most 2.7 s after a harmed one, but the chain was
under a minute old. On four validators with a minute of history at 20,000 transfers/s, a harmed disk took at most 3.9 s.

**Starved of the processor**, beside runs of 49 validators with a higher priority, the same drills fail on time.
`small/pruning` broke `progress` twice in that way and passed with the machine to itself. In `small/history` a snapshot
download failed six times in a row, and the validator took 88 s to vote.

## A replay that starved its own download

**Problem.** `small/history` (seed 62061240, ea00012, everything on one machine of four cores) broke `recovery`: a wiped validator
voted after 60.6 s. Two downloads from honest peers failed and a third took 15 s. The snapshot was then 30 s older, and catching
up from it took another 30 s, during which the validator also mended 3,900 old blocks.

**Cause.** The validator went on replaying from the genesis while it downloaded. A peer serves one request of each asker at a time,
in order. On busy processors the replay's requests for batches time out and are repeated, until that queue is full. In a trace,
257 pieces came in the first 0.6 s, at a median of 17 ms. Then pieces took 300 to 700 ms, 11 to 31 came a second, and the peers
dropped up to 1,169 requests a second. A transfer fails below 12 pieces a second.

**Wrong guesses.** The peers' rate limit (48 MiB/s for each of four) was never near, and their disks took about 0.1 ms a request.
The failed run's logs show no peer mending at the time. The first download took the newest offer.

| Option | Why not, or what it costs |
|---|---|
| A queue of its own for pieces | Needs upgraded peers, and the useless replay still takes the processor. |
| No replay while a snapshot is wanted | A quiet network may have no snapshot that is ahead. |
| **No replay while true pieces come, for 30 s at most** | Liars can delay a replay by those 30 s, once each time that the validator falls behind. |
| **No mending while behind** | A validator that never catches up never mends. |

Both runs below are one `wipe` after 45 s at 20,000 transfers/s, with four cores cut to two at 40 s. The first had tracing compiled in,
and the second's snapshot happened to be fresher, so the downloads compare better than the totals.

| Build | Download | Back to voting |
|---|---|---|
| ea00012 | 4.1 s | 18.7 s |
| With both choices | 0.36 s | 5.8 s |

A run on two cores throughout made too few blocks to want a snapshot. `small/history` with the failed seed then passed, in one run on
four cores of a larger machine: the wiped validator voted within 8.1 s, and the slowest return, after a flipped bit, took 10.1 s.

**Left.** A replay by itself can still overfill a slow peer's queue with repeats. A download that takes over 30 s meets the replay again.

## A search for each fetched batch

**Problem.** `small/raft-loss` (seed 4049943084), on four cores beside four spinning processes, broke `recovery` and `complete`. The wiped
validator replayed more slowly than the chain grew, and voted after 77 s, once the load had ended. No answer was wrong.

**Cause.** Since 9ad699e, each fetched batch made the validator search all the proposals that it was gathering, for an origin to name as
a withholder. A laggard names nobody, but its proposals named up to 9,000 batches, and a search took 105 to 160 µs on average. The transport reads
bulk frames for 300 µs in each turn of the consensus thread, so a turn took in about three batches, and at worst one. A starved thread had as
few as ten turns a second. The backlog then grew, and each search with it.

**Wrong guesses.** In a trace of a slow run, hundreds of proposals were nearly always at hand, so stretches were not the limit. Few batches
waited for the verifier, so neither was its niceness. One answer's batches came in a few at a time for seconds, which a lost packet does not explain.

| Option | Why not, or what it costs |
|---|---|
| A longer slice for bulk frames | Changes every validator's turn, and the search still takes the processor. |
| An index from batch to origin | More state on the path of every proposal. |
| **No search when nobody could be named** | Nothing: the validator sends the same messages. |

One traced build ran the confined drill with and without the search, two runs at a time on separate cores. Builds and tests shared those cores at times.

| | Back to voting, s | Broke `recovery` and `complete` |
|---|---|---|
| With the search | 6.4, 75.6, 73.5, 88.0 | The last three |
| Without it | 8.8, 6.7, 7.8, 16.8 | None |

Release builds then gave these times in seconds, with any promise that was broken. The last three of each ran side by side.

| With the search | 11.5 | 83.3, `recovery`, `complete` | 21.1 | 19.0 | 8.0 | 14.7, `progress` | 12.7 |
|---|---|---|---|---|---|---|---|
| Without it | 10.1 | 13.3, `progress` | 13.2, `progress` | 15.2, `progress` | 11.3 | 11.4 | 25.6 |

So the confined drill can still break `progress`. In the three such runs without the search, 171 to 689 transfers waited too long, and those that the reports
list had been due around the kill of all validators, before the wipe. The whole network was slow in those runs and in the one with the search, with a median
wait of 0.9 to 1.8 s. It probably lacked processor time, but that was not traced.

**Left.** Under `raft` the limit is now the check of clients' signatures, [until the pilot ends](../measurements/what-a-return-costs.md). A validator within 200 blocks of its peers still searches while the leader
carries batches. Each turn still makes a few passes over the backlog.
