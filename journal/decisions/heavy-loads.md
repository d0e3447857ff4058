# Heavy loads and narrow lines

**Result.** On 49 machines with 1,500-byte packets, the p99 at 100,000 transfers/s fell from over 2,400 ms to 241. Behind a bottleneck of
twice the load, with 1% loss, nothing used to commit, and the p99 is now 195. Bursts of ten times the rate still take about 500, and a
line that is narrower than the traffic still stops the chain. The final figures are in [runs-of-0-5.md](../measurements/runs-of-0-5.md).

## The problem

A survey of ff7bf5c on 49 four-core machines, one run for each row, found three failures. Times are p50 / p99 in ms.

| Case | ff7bf5c | Release 0.4.0 |
|---|---|---|
| Calm | 142 / 191; 147 / 188 | 141 / 182 |
| 1% loss; 5% loss | 151 / 212; 158 / 204 | |
| 60,000/s | 177 / 236 | |
| **100,000/s** | 772 / 2,417; 700 / 3,138, with changes of view | 295 / 930 |
| 100,000/s from members of equal size | 233 / 521 | |
| **45 Mbit/s between sites, or for each machine, with 1% loss** | Nothing committed | Nothing committed |
| The same between sites, at 10,000/s | 144 / 181 | |
| **Bursts of ten times the rate** | p99 547 | |
| Slowest transfer: leader killed; frozen; frozen with 1% loss; frozen at 100,000/s | 365; 682; 715; 1,245 | |
| Slowest transfer: three of the leader's neighbours frozen; its region | 827; 1,163 | |
| p99: leader stutters; three neighbours stutter; 16 silent | 223; 201; 241 and 242 | |
| p99 of `pbft`; `hotstuff`; `raft` | 232; 324; 189 | |

At 100,000/s the busiest origins sent 42 MB/s, since each spread 48 copies of all its batches. To see why a narrow line was fatal, 25
validators ran in network namespaces of one machine behind `tc` queues, with a count of bytes for each kind of message. Once
commits were late, the traffic grew. Every heartbeat held the whole list of overdue batches, which among 49 validators comes to about 7 MB/s
from each. Every member of a circle asked the leader for the same lost pieces. And every late origin showed its batches to everybody.

## The changes

| | Change | Gain by itself |
|---|---|---|
| A | An origin spreads only as many bytes as it receives, and the leader carries the rest | The busiest machine sends 23 MB/s, not 42. A share of 0.4 was worse, and 1.5 no better |
| B | An origin that gets its share of a heavy load shows no batch for 3 s | 4,112 / 9,175 without it, and 261 / 528 with it |
| C | Proposals are further apart in proportion to a heavy load | 261 / 528 to 187 / 241, and 2.84 cores to 2.35 |
| D | Batches and parcels are compressed with zstd, and a parcel leaves out the ids of its batches | 3.61 to 3.08 MB/s received by each of 25 validators. LZ4 left 0.92 of single transfers and 0.41 of a file, and zstd 0.85 and 0.24 |
| E | Lists of overdue batches have a budget of 400 KB/s | Removes the largest traffic of a stall. Not timed alone |
| F | One member of a circle asks the leader for lost pieces, and passes them on | A tenth of the leader's mending, by arithmetic. Not timed alone |
| G | A certificate stands for the check of its batches' signatures | A machine that is behind saves 0.7 cores at 100,000/s, by the profile. Not timed alone |

Changes D to F together are what passes the bottleneck. The bench's ids were serial in these runs, which flattered D a little.

## Tuning runs

One set of 49 four-core machines, 1,500-byte packets, one run of 8 to 12 s each. All have A, B and D to G unless they say otherwise.
No answer was wrong. In the runs marked * the validators were stopped before the check had ended.

| Case | Variant | p50 / p99 | Cores, median machine | Changes of view a second |
|---|---|---|---|---|
| 100,000/s | | 261 / 528 | 2.84 | 0 |
| | Without B | 4,112 / 9,175 | 2.32 | 0.5 |
| | A share of 0.4 | 1,466 / 5,734 | 2.43 | 0.2 |
| | Proposals always 20 ms apart | 195 / 259 | 2.32 | 0 |
| | **C: 21 ms by the load** | **187 / 241** | 2.35 | 0 |
| | 27 ms by the load, and a share of 1.5 | 196 / 250 | 2.11 | 0 |
| 150,000/s | C, and a share of 1.5 | Seconds, and unfinished* | 2.35 | 0.4 |
| Bursts | | 197 / 516 | 1.74 | 0 |
| | Dealing at up to 40 MB/s, not 18 | 196 / 505 | 1.76 | 0 |
| | Never spreading; always spreading | 227 / 561; 203 / 501 | 1.73; 1.87 | 0 |
| | C and spreading from 28,000/s, dealing at 30 MB/s | 203 / 503 | 1.70 | 0 |
| 45 Mbit/s between sites, 1% loss | | **151 / 195*** | 1.57 | 0 |
| | With the throttle | 153 / 204* | 1.62 | 0 |

In these runs B applied at any load. It was then limited to heavy loads, since a lying leader could otherwise have kept a busy member waiting
for 3 s at the reference load.

## What failed, and wrong guesses

- **Suspecting a panel whose members have fallen silent**, as a frozen leader is suspected. In the simulator the slowest transfer with three members frozen went from 478
  to 472 ms, and with three neighbours frozen from 431 to 427. It was [taken up again later](../checks/what-the-large-drills-found.md#three-frozen-neighbours).
- **A throttle.** The leader cut its dealing whenever heartbeats queued on the way to more than *f* peers. It needed excuses in the leader's deadline
  too. Behind a line that was narrower than the traffic it did not prevent the collapse: at best 3,000 of 10,000 transfers/s
  committed, since origins resend their backlog at each change of leader. Behind a wider one it gained nothing. It is in the commits "Throttle dealing when heartbeats queue" and the next.
- **"There is no one thing left to cut."** [dealing-pieces.md](dealing-pieces.md) said so of 100,000/s, from a flat profile. But a fifth of the processor time was the
  fixed cost of rounds and small batches, spread over many functions. Strain should have slowed the pace, and hardly did. Probably timers stay punctual on a
  full machine, since the consensus thread is short and wakes first.
