# The ledger alone

These figures stood in the ledger's README until release 0.9.0.

`cargo run --release -p switchyard-ledger --example speed [ACCOUNTS [KEYS [PART [THREADS]]]]` runs the ledger alone, by default on one thread, without
signatures or a disk. `LEDGER_VERSION=4` picks the earlier rules. These figures are from one core of a 32-core AMD EPYC with AVX-512 that was busy with other work:
the worst of three runs with 2 million accounts, and one run with 300 million.

| | 2 million accounts, each with its own key | 300 million under 1,000 keys |
|---|---|---|
| Setting the accounts up; resident memory then | 0.6 s; 285 MB | 19 s; 6,155 MB |
| 20,000 transfers/s in 80 blocks a second | 0.033 cores; 309 MB | 0.038 cores; 6,283 MB |
| 300,000/s, one to a submission | 0.40 cores; 1,195 MB | 0.72 cores; 7,176 MB |
| Highest rate, 100 to a submission | 2,330,000/s | 1,080,000/s |
| 100,000 tagged payments, holds and accepts a second | 0.30 cores | 0.43 cores; 7,083 MB |
| A read with its proof, by the clock: newest height; 12 s back | 50 µs; 3.1 ms | 8 µs; 0.4 ms |
| A snapshot's size before it is compressed; making, checking and restoring it, by the clock | 155 MB; 3 s | 4,897 MB; 13 s |

The runs with 2 million accounts shared their cores with other programs, which lengthened their times by the clock.

Memory grows with the rate, because ids and ended holds are kept for 65 s. A linked line costs about as much as a plain one. A hold
costs 1.8 times as much, and an accept 1.9 times, which includes forgetting the hold later. In lists of 100 lines those figures are 1.6 and
just under 2. A release costs about 1 µs.

## Memory at full size

The ledger takes 7.2 GB with 300 million accounts under 1,000 keys, at a steady 100,000 submissions a second. A third of those are holds with deadlines of 25 s, and
a third accept them. The totals are measured, and the parts are computed from the numbers of cells. The indexes have since grown by about 0.1 GB.

| Part | GB |
|---|---|
| Balances and holders | 4.80 |
| Their trees | 0.80 |
| The allocator's rounding, and the program | 0.56 |
| **At the start** | **6.16** |
| 3 million holds and remembered ends, with their trees | 0.32 |
| 6.5 million ids | 0.13 |
| The indexes of both | 0.14 |
| Undo records | 0.27 |
| The queues of deadlines, and rounding | 0.17 |
| **Under load** | **7.19** |

Those figures are from version 4. In version 5 the labels of each open hold add about 110 bytes, which is 2.6 GB if all 24 million holds are open.

A validator adds [its buffers and its cache of blocks](../../docs/operations/running.md#memory), and about 0.1 GB while it writes a snapshot. Counting names takes up to 3 GB more,
if accounts all over that range use names.

## What its rules allow

A backlog of overdue holds shrinks by 10,000 a second on an idle network, and by up to 50,000 on a busy one. With deadlines 35 s away, two keys can each place 28,000 holds a second without end, beside 14,000 a second from the other members.
Admitting a named submission looks up at most 14 keys for an actor, however many cuts its job has.

`cargo run --release -p switchyard-replica --example start` times a start with and without deltas.
