# The night with credit and stages

## The question

Credit, the new client, the executor's pipeline, the new path for data and the rules for changing leaders were each judged in the simulator or on one shared machine.
That machine carries about a fifth of the night among 19 validators, whose processors, disk and clock are common. The faults that [the last table](where-the-nights-time-goes.md) showed were slow machines, full tunnels and the busy members' queues, and none of those appears there.
So we ask what these changes give together at full size beside 0.8.0, on calm and troubled nights, and where the time goes now. That takes the night's own 49 validators and five clients.

## The result

**The night is not yet steady, and the latest build was the worst of three.** The best calm run had a p99 of 266 ms and served every read, against a target of 230. But calm runs ranged up to 9,634 ms, and 0.8.0 had 4,997 on the same machines.
Every later build served at least 91% of the reads, where 0.8.0 served 57% on a calm night and 9% among liars. No checked answer was wrong.

## The method

It is that of the last table: 49 validators and five clients with eight AMD EPYC cores each, the round trips of `wan5.toml`, and packets of 1,500 bytes. Each row is one run of 20 s, in the order in which they ran, and none is left out.
The restarts ran for 90 s, with sixteen validators killed after 62. The first four rows are of one set of machines, and the rest of another. `bench` fell behind its schedule in all runs but the fourth, and the waits include that.

| Build | What it adds |
|---|---|
| 86decbca | Credit, the dispatcher, reads without a pace, the executor's stages and deltas |
| 76ab734b | The rules for changing views, reserves and flat dealing, and the coder's thread |
| 18d1c585 | Leases of three times the size, 120 MiB for clients, and a first rule against false flat pieces, which has since been replaced |

| Build | Case | p50; p99 in ms | Writes; reads a second, in thousands | Bytes a line; spare pieces among them | View changes a minute | Cores stolen: median; worst |
|---|---|---|---|---|---|---|
| 86decbca | Calm, but a failed profiler ended one busy client | 171; 858 | 58; 115 | 248; 44 | 3 | 0.3; 3.7 |
| 86decbca | Sixteen liars | 793; 5,259 | 89; 190 | 247; 45 | 15 | 0.4; 3.8 |
| 86decbca | Sixteen restart | 208; 2,130 | 100; 199 | 235; 42 | 2 | 0.8; 2.6 |
| 86decbca | Calm | 184; **266** | 100; 200 | 227; 41 | 0 | 0.6; 3.2 |
| 76ab734b | Calm | 224; 318 | 100; 200 | 223; 33 | 0 | 0.6; 5.2 |
| 76ab734b | Sixteen liars | 434; 1,642 | 89; 183 | 311; 110 | 6 | 0.6; 3.3 |
| 0.8.0 | Calm | 281; 4,997 | 100; 114 | 264 | 0 | 0.6; 3.3 |
| 86decbca | Calm | 212; 1,042 | 100; 196 | 232; 43 | 0 | 0.4; 2.6 |
| 76ab734b | Calm | 316; 3,416 | 98; 186 | 239; 32 | 3 | 0.4; 2.9 |
| 0.8.0 | Sixteen liars | 3,842; 14,615 | 68; 19 | 278 | 22 | 0.3; 2.8 |
| 18d1c585 | Calm | 250; 456 | 101; 201 | 271; 81 | 0 | 0.6; 3.7 |
| 18d1c585 | Sixteen liars | 3,998; 13,107 | 72; 182 | 325; 49 | 27 | 0.7; 2.9 |
| 18d1c585 | Calm | 2,515; **9,634** | 93; 200 | 315; 70 | 6 | 0.7; 3.5 |
| 18d1c585 | Calm | 307; 2,441 | 95; 199 | 269; 57 | 3 | 0.6; 3.7 |
| 18d1c585 | Sixteen restart | 282; 6,504 | 97; 200 | 348; 103 | 6 | 0.4; 3.8 |

The liars' own members send nothing, so less than the whole load is offered in those rows. Under 86decbca all sixteen restarted validators were ready after 1.6 to 3.0 s. Under 18d1c585 eleven took under 5 s, three took 6 to 18 s, and two had not returned when the run ended 28 s later.

## Where the time goes

These are the means of the median machine, in ms, and the share of a core that each thread ran.

| | 0.8.0, in the last table | The best night, of 86decbca | The worst night, of 18d1c585 |
|---|---|---|---|
| Waiting for credit; at the door | No timer | 0; 6 | 95; 15 |
| `intake` | 14 to 26 | 0.6 | 2.2 |
| `proposal` | 121 to 220 | 84 | 324 |
| `certificate` | 182 to 240 | 103 | 161 |
| `execute` | 40 to 72 | 7 | 24 |
| `fsync` | 7 to 9 | 4 | 6 |
| The executor's thread | 0.67 | 0.20 | 0.21 |
| The consensus thread | 0.57 | 0.49 | 0.41 |
| MB/s that a typical validator sends | 28 to 34 | 23 | 30 |

The executor and the reads are no longer the limit. In the bad runs the processors are nearly half idle, and the time is in `proposal`. Both slow nights of 18d1c585 had a stalled panel, and in the worst the busy origins' pools were full for half of the time.
Validators then send 30 to 38 MB/s, which is about what these tunnels carry, and the leader carries 8 to 29 bytes for each line again. So the lines are the likely limit, but that is inferred.

## The next question

Two changes could feed those lines. Larger leases let more into a network that is already late. And spare pieces rose from 33 to between 57 and 81 bytes a line on calm nights, so slow machines seem to make origins deal flat although nobody lies.
Both were judged only in the simulator, whose lines and machines are even. `the-night-with-credit-and-stages.patch` has a switch for each, so that the same machines can tell them apart.

## The switches

**Neither switch cures the night.** These runs are of d948c5c4 with that patch, on the second set of machines, in this order.

| Leases | Flat dealing | Case | p50; p99 in ms | Bytes a line; spare pieces | Narrow quorums a second, of about 76 | Cores stolen: median; worst |
|---|---|---|---|---|---|---|
| Small | On | Calm | 240; 423 | 254; 63 | 61 | 0.5; 4.5 |
| Small | Off | Calm | 265; 909 | 235; 38 | 5 | 0.7; 4.6 |
| Small | On | Sixteen liars | 362; 8,913 | 317; 101 | 2 | 0.5; 4.3 |
| Large | On | Calm | 247; 1,679 | 250; 58 | 45 | 0.6; 3.9 |
| Small | On | Calm | 273; 2,736 | 250; 55 | 32 | 0.5; 3.6 |
| Small | Off | Calm | 261; 868 | 226; 34 | 19 | 0.4; 4.2 |

Calm nights do deal flat, at a cost of about 20 bytes a line. But the panel did worse without it. No calm run here changed the view or was held at a limit for more than 4% of its time.
Both with a p99 over 1.5 s had a client that lost over two cores, and `bench` fell behind its schedule in every calm run. So a slow machine at a busy member, whether its client or its validator, is the next suspect. Six single runs settle little.
