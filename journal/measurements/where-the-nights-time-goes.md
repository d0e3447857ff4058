# Where the night's time goes

**Result.** On 49 machines, release 0.8.0 had a p99 of 1,749, 1,819 and 8,339 ms in three nights, against a limit of 140. That is 12 to 60 times the limit.
It served 15% to 52% of the reads. No checked answer was wrong. The machines were a third idle, and a busy member's transfer spent most of a slow wait before its validator had even batched it.
Two things set the rest. The one thread that executes is two thirds full on a typical machine and full on the slow ones. And a machine that falls behind stops relaying, fetches thousands of batches a second, and stays behind.

## The question

Before any speed work, we want to know where a transfer's wait goes at full size: in which phase, on which machines, and whether those
machines compute, send, write or wait. One machine of 32 cores carries about a tenth of the night among 49 validators, and all of them
then share its processors, disk and clock. So it can show neither the spread between machines nor the slowest ones. The smallest set
that answers the question is the night's own: 49 validators and five clients, with eight cores each.

## The method

Each machine was a virtual one with 8 cores of an AMD EPYC with AVX-512 IFMA. The round trips were those of `wan5.toml`, and packets had 1,500 bytes. Traffic went through tunnels that use the machines' own cores.
The build was 87d85ec5 with the release profile. Each run had a new seed, 5 s of warm-up and 20 s of measurement, and none was dropped.

```sh
scripts/machines/run.py ... --repeat 3 old:night,lead=42,seconds=20,tail=42
scripts/machines/report.py results --builds bin --phases
```

These machines were noisy. Other tenants took about 1.1 cores from the median validator, and about four from the worst. **So these figures compare only with another build that is timed on the same machines.**

## The time, beside the limit

| | Limit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Median wait, in ms | 110 | 383 | 381 | 1,006 |
| **p99** | **140** | **1,749** | **1,819** | **8,339** |
| The two busy members' medians | | 355; 447 | 417; 399 | 1,782; 975 |
| Their p99s | | 1,159; 2,040 | 1,917; 1,851 | 9,044; 4,522 |
| Median and p99 of light members on a busy member's client | | 346; 1,118 | 335; 1,257 | 513; 8,782 |
| The same for the other light members | | 335; 641 | 313; 551 | 442; 1,311 |
| Writes a second, of 100,000 | | 100,625 | 99,470 | 99,338 |
| Reads a second, of 200,000 | | 73,894 | 104,029 | 30,411 |
| `busy` a second at the two busy members' validators | 0 | 124 | 496 | 28,266 |
| Changes of leader | 0 | 1 | 1 | 4 |
| Proposals whose first quorum was the panel's | All | 60% | 30% | 27% |
| Cores stolen from the median validator; from the worst | | 1.1; 3.8 | 1.2; 4.1 | 1.0; 4.6 |

The limit counts the round trips alone, on the best path that the protocol allows: from the origin to a leader in Chicago, to a panel in New York and Chicago, one round of its votes, and 33 seals back to the origin.
That takes 94 to 140 ms by region, and 110 for the median one. Without the panel, it is 153 and 192. The work fits far below this hardware's limits: [its floor](the-nights-roofline.md) is 1.1 of the 8 cores, 14.5 MB/s on the line, and under a millisecond for each sync.

## The phases

A transfer passes `intake`, `proposal`, `certificate` and `receipt` in turn, at its own validator. The other three stages lie within those, and include the wait for their thread.
The first three columns rank the machines by their mean. The last two pool all machines' batches, so a light member's batch counts as much as a busy one's. A validator that had no batch of its own committed is missing from the first four rows.

Run 1:

| Stage, in ms | Half of the machines | 90% | The last | Which | Median batch | Slowest 1% |
|---|---|---|---|---|---|---|
| intake | 13.7 | 20.9 | 154.9 | 14 | 12.8 | 72 |
| proposal | 168.1 | 245.8 | 3100.4 | 24 | 144.8 | 410 |
| certificate | 186.0 | 248.1 | 421.0 | 14 | 204.8 | 344 |
| receipt | 0.5 | 1.6 | 3.8 | 0 | 0.2 | 5 |
| check | 5.9 | 12.6 | 14.2 | 0 | 5.4 | 30 |
| execute | 40.3 | 391.2 | 717.3 | 7 | 30.4 | 974 |
| fsync | 9.2 | 32.5 | 48.8 | 9 | 6.4 | 72 |

Run 2:

| Stage, in ms | Half of the machines | 90% | The last | Which | Median batch | Slowest 1% |
|---|---|---|---|---|---|---|
| intake | 15.1 | 21.0 | 41.9 | 46 | 12.8 | 122 |
| proposal | 120.9 | 194.1 | 2211.3 | 34 | 121.8 | 344 |
| certificate | 181.7 | 203.9 | 306.1 | 34 | 204.8 | 344 |
| receipt | 0.5 | 1.4 | 1.8 | 24 | 0.2 | 5 |
| check | 6.1 | 10.8 | 13.8 | 21 | 5.4 | 30 |
| execute | 43.1 | 433.5 | 575.6 | 21 | 25.6 | 974 |
| fsync | 7.1 | 29.8 | 41.6 | 7 | 5.4 | 61 |

Run 3:

| Stage, in ms | Half of the machines | 90% | The last | Which | Median batch | Slowest 1% |
|---|---|---|---|---|---|---|
| intake | 26.0 | 39.1 | 106.2 | 46 | 15.2 | 344 |
| proposal | 220.1 | 390.0 | 2504.8 | 7 | 172.2 | 1159 |
| certificate | 239.8 | 276.0 | 469.9 | 7 | 243.5 | 819 |
| receipt | 0.6 | 1.3 | 3.1 | 24 | 0.2 | 5 |
| check | 5.8 | 9.1 | 11.4 | 24 | 5.4 | 26 |
| execute | 71.5 | 467.7 | 610.4 | 26 | 72.4 | 974 |
| fsync | 6.7 | 28.2 | 70.4 | 42 | 5.4 | 61 |

The long tail, from 90% of the machines to the last, is 2.0 to 2.9 s in `proposal`. It is 0.1 to 0.2 s in `certificate`.

## What the machines did

These are shares of all eight cores, by the kernel's counters. *Kernel* is mostly sending and receiving, the tunnels included, and *disk* is idle time with a write outstanding.
A thread's cell has the share of the time in which it ran, and then that in which it waited for a core. Validators are ranked by their batches' mean time in ordering.

Run 1, in which clients 0 and 4 had the busy members:

| Machines | Computing | Kernel | Disk | Stolen | Idle | consensus | executor | log | MB/s sent | Batches fetched a second |
|---|---|---|---|---|---|---|---|---|---|---|
| The quickest 43 validators | 31% | 19% | 2% | 15% | 33% | 57% + 9% | 67% + 5% | 16% + 5% | 28 | 27 |
| Validator 9, at 640 ms | 16% | 15% | 1% | 48% | 21% | 40% + 9% | 69% + 3% | 16% + 4% | 1 | 1981 |
| Validator 0, at 790 ms | 24% | 17% | 2% | 42% | 15% | 51% + 15% | 74% + 7% | 17% + 9% | 1 | 1003 |
| Validator 14, at 1704 ms | 22% | 18% | 1% | 14% | 45% | 46% + 5% | 92% + 0% | 14% + 2% | 6 | 2436 |
| Validator 24, at 3275 ms | 21% | 17% | 2% | 35% | 26% | 48% + 10% | 79% + 4% | 17% + 5% | 1 | 1813 |
| Client 0 | 33% | 21% | 0% | 6% | 40% | | | | | |
| Client 1 | 7% | 7% | 0% | 1% | 85% | | | | | |
| Client 2 | 8% | 10% | 0% | 9% | 73% | | | | | |
| Client 3 | 8% | 7% | 0% | 1% | 84% | | | | | |
| Client 4 | 21% | 12% | 0% | 54% | 13% | | | | | |

Run 2, with clients 0 and 1:

| Machines | Computing | Kernel | Disk | Stolen | Idle | consensus | executor | log | MB/s sent | Batches fetched a second |
|---|---|---|---|---|---|---|---|---|---|---|
| The quickest 42 validators | 33% | 18% | 2% | 14% | 33% | 57% + 10% | 66% + 5% | 14% + 5% | 28 | 51 |
| Validator 18, at 359 ms | 32% | 18% | 2% | 27% | 22% | 58% + 13% | 71% + 6% | 15% + 7% | 18 | 0 |
| Validator 21, at 389 ms | 29% | 16% | 2% | 39% | 14% | 58% + 15% | 76% + 8% | 15% + 8% | 2 | 293 |
| Validator 24, at 412 ms | 25% | 17% | 2% | 35% | 22% | 53% + 12% | 72% + 4% | 14% + 6% | 2 | 764 |
| Validator 34, at 2532 ms | 15% | 15% | 1% | 29% | 40% | 41% + 6% | 68% + 1% | 11% + 1% | 1 | 3269 |
| Client 0 | 32% | 20% | 0% | 2% | 46% | | | | | |
| Client 1 | 34% | 21% | 0% | 12% | 33% | | | | | |
| Client 2 | 7% | 9% | 0% | 6% | 78% | | | | | |
| Client 3 | 6% | 7% | 0% | 0% | 86% | | | | | |
| Client 4 | 8% | 7% | 0% | 0% | 85% | | | | | |

Run 3, with clients 1 and 2:

| Machines | Computing | Kernel | Disk | Stolen | Idle | consensus | executor | log | MB/s sent | Batches fetched a second |
|---|---|---|---|---|---|---|---|---|---|---|
| The quickest 42 validators | 31% | 18% | 1% | 13% | 37% | 58% + 8% | 68% + 3% | 12% + 4% | 34 | 147 |
| Validator 24, at 668 ms | 19% | 16% | 1% | 37% | 28% | 45% + 8% | 79% + 2% | 12% + 3% | 1 | 1556 |
| Validator 45, at 690 ms | 36% | 18% | 2% | 21% | 23% | 67% + 12% | 92% + 3% | 17% + 7% | 5 | 15 |
| Validator 11, at 771 ms | 18% | 15% | 1% | 37% | 29% | 47% + 7% | 68% + 2% | 11% + 4% | 3 | 1433 |
| Validator 7, at 2842 ms | 21% | 17% | 1% | 20% | 41% | 51% + 5% | 94% + 0% | 17% + 1% | 1 | 1771 |
| Client 0 | 8% | 12% | 0% | 25% | 55% | | | | | |
| Client 1 | 30% | 19% | 0% | 23% | 27% | | | | | |
| Client 2 | 30% | 19% | 0% | 6% | 44% | | | | | |
| Client 3 | 6% | 6% | 0% | 0% | 88% | | | | | |
| Client 4 | 8% | 8% | 0% | 1% | 84% | | | | | |

## Why the last ones were last

1. **The slowest transfers waited outside the validators' stages.** In run 3, member 46's batches took 0.7 s on average from intake to receipt, while its transfers' median was 1.8 s and their p99 9 s. Its validator answered `busy` 13,000 times a second.
   So those transfers waited in the client and at the door, for others. Light members that shared that client had a p99 of 8.8 s, against 1.3 s for the rest. We have no timer for that phase, and infer it from the difference.
2. **The slowest validators were slower machines, whose executor could not keep up.** The third of the machines that lost the least time to other tenants took 21, 22 and 46 ms for `execute`, at the median. The third that lost the most took 282, 143 and 281.
   In each run, 11 to 19 validators took over 100 ms, and a quorum can spare only 16. The last ones had no more work than the others.
3. **A validator that has fallen behind then waits for others.** Nine of the twelve last ones sent 6 MB/s or less, where the others sent about 30, and fetched 750 to 3,300 batches a second. Their `proposal` stage then takes seconds, with up to 45% of their cores idle.
4. **Even the typical transfer takes 3.5 times the limit.** `proposal` takes 120 to 220 ms on the median machine, where one way to the leader and back is at most about 100. `certificate` takes 180 to 240. The panel gave the first quorum for well under two thirds of the proposals.

No fault was injected, and the disk is no limit: a sync takes 5 to 6 ms at the median, and disk waits are 2% of the time.

## What follows

| Finding | Kind | So |
|---|---|---|
| The busy members' tail is made before intake, with idle cores. | They mostly waited. | Change how client and validator coordinate: credit in place of `busy`, and a queue for each validator. |
| The executor runs 66% to 68% of the time on a typical machine, and the consensus thread 57%. | Two threads were busy. | Give each less to do. A machine that loses a third of its time must still keep up. |
| Laggards fetch thousands of batches a second, and stay behind. | It is the tail. | Keep them in the live stream, and fetch by bandwidth times delay. |
| Reads fail in the client, whose pace refuses them. | They waited. | Limit the reads in flight, and not their rate. |

A timer for the wait before `intake`, in the client and at the door, is the first thing that the next table needs.
