# Processor time beside the consensus thread

**The problem.** 49 validators and `bench` at 20,000 transfers/s nearly fill 32 cores. We read each thread's time and turns
from the scheduler, without added delay, and profiled with `perf`. The sums are over all validators.

| Threads | Cores before, two runs | After | Turns a second, before | After |
|---|---|---|---|---|
| consensus, not changed here | 12.2, 13.6 | 12.0 | 66,000 | 75,000 |
| verifiers | 7.6, 8.0 | 7.3 | 30,000 | 17,000 |
| executor | 2.5, 2.7 | 2.1 | 24,000 | 9,000 |
| log | 1.7, 1.8 | 1.7 | 43,000 | 28,000 |
| gateway and intake | 1.6, 1.8 | 1.7 | 24,000 | 25,000 |
| `bench` | 0.6, 0.6 | 0.6 | 5,000 | 6,000 |

**Two changes.** The workers' channels yielded several times before they parked; the standard library's park at once.
And BLAKE3 compressions made one at a time were 18% of the executor, so a block's entries and its tree now share the
SIMD lanes, which gives the same hashes.

**What they did not buy.** The p99 was 87 and 88 ms before, and 89 ms after. We had expected the gateway, the client and
each proposal's fixed costs to matter. The gateway and the client are 9% of the whole, and no function of the gateway's
is above 8% of its thread. Three quarters of the verifiers' time is curve arithmetic, which only larger batches would cut.

## Twenty million accounts

Four validators on one machine and one disk, at 20,000/s for 70 s:

| | |
|---|---|
| p50; p99; longest | 5; 93; 214 ms |
| Resident memory | 1,287 MB at the start, 1,450 MB at most; 1,518 MB after a restart |
| Writing the network and starting it | 6.8 s |
| Back to voting after a crash, under load | 3.5 s |
| A snapshot | 911 MB, written over 10 s in every 40 |
| Longest turn of the consensus thread | 14 ms |

The p99 of single seconds is 7 to 20 ms at best, and about 100 ms for ten seconds at a time, while a snapshot is written
to the disk that all four share. With the data in RAM, a run of 40 s had a p99 of 9 ms and no second above 18, so the
wait is the disk's and not the ledger's. Validators with disks of their own are not measured at this size.
An earlier run, while tests and a network of 49 used the same disk and cores, had a p99 of 4.2 s and took 16 s to come
back.

**Left as it is.** Four fifths of a snapshot are keys, which hardly change, so at this size snapshots write six times as
much as the log. Sharing unchanged pages between snapshots would need a new format. A longer period would lengthen the
replay after a crash.
