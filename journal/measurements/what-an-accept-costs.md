# What an accept costs

The aim is that a hold or its accept costs the ledger at most twice a plain line. **It is met, with almost no margin.** In lists an accept costs 1.89 to 1.99 times a plain line,
where it cost 3.1 to 3.3. [The last section](#under-2) says how, and the first two record the attempts that failed.

## The first attempt

These are multiples of a plain line of about 0.28 microseconds, in lists of 100, from three alternating runs of the ledger's `speed` example on a shared machine.
The ledger also forgets each hold 65 s after its deadline. In the benchmark, that work happens to fall in the accepts' proposals.

| Build | A hold | An accept |
|---|---|---|
| As it is | 1.68, 1.66, 1.72 | 3.36, 3.35, 3.44 |
| A record is read by hand, and fetched a few lines ahead of its use (7c26e228) | 1.80, 1.78, 1.84 | 2.98, 2.98, 3.04 |
| The same, with the forgetting moved into the holds' proposals | 2.40, 2.55, 2.28 | 2.24, 2.43, 2.15 |

The change saves about 5% of a hold's whole life, and needs a second reader of the state's bytes, so it was reverted. By its profile, an accept and the forgetting
add about 0.14 microseconds of hashing and 0.17 for two misses in the index. Those alone double a plain line. A hold's id would have to name its cell to avoid the index,
but a payer could then no longer work out that id from its submission.

## The floor

An experiment (58869388, reverted) left out parts of the work, and so gave wrong states. These are three runs of each on a shared machine, in lists of 100.

| What is done | A hold | An accept |
|---|---|---|
| Only the money moves, and no record is kept | 0.95, 0.93, 0.92 | 1.00, 0.99, 0.97 |
| Each also writes a cell of 96 bytes in a ring, which is hashed and can be undone | 1.16, 1.14, 1.17 | 1.26, 1.28, 1.29 |
| The same, but an accept writes only 8 bytes | 1.15, 1.13, 1.15 | 1.16, 1.08, 1.11 |
| Everything | 1.60, 1.54, 1.58 | 3.10, 3.16, 3.20 |

**So the floor is about 1.3, and we were wrong to blame hashing.** A smaller record would gain under 0.2. The other 1.9 go on the index, the queues of deadlines, reading and
writing the record's fields, and forgetting it. In the profile, no function among those takes more than 4%.

To get under 2, most of those must go at once. Records would have fields at fixed places, and lie in segments by deadline, each with its own index, so that a whole segment is forgotten
in one step. That changes the state's format and the proofs of holds, and it has not been built.

## Under 2

Segments were not built in the end. An accept does not carry its hold's deadline, so it would have to search every segment. The benchmark is unchanged, so an accept's figure still includes forgetting a hold.

Each row adds to the kept ones above it, in lists of 100. These are single runs on a busy machine, mostly under a profiler, and they vary by about 0.1.

| Change | A hold | An accept | Kept |
|---|---|---|---|
| None | 1.67 | 3.31 | |
| Each line fetches the memory of a later one (4499a520) | 1.78 | 3.32 | No |
| The queues of deadlines gather their changes, and search their trees once for 64 cells | 1.80 | 3.27 | Yes |
| A block's departed records are listed without decoding them, and sorted by radix | 1.71 | 2.91 | Yes |
| The derived decoder gets a reader that cannot fail (4499a520) | 1.73 | 2.83 | No |
| A record is read by hand. A test compares that with the derived decoder. | 1.56 | 2.54 | Yes |
| The index has buckets of one line of memory | 1.70 | 2.49 | Yes |
| Memory is fetched for 24 lines at a time, and the index is emptier | 1.54 | 2.20 | Yes |
| Records are written in place, and lines are decoded with fewer copies | 1.58 | 2.17 to 2.30 | Yes, though the gain is within the noise |
| Forgotten records leave the index a shard at a time (9ac359b7) | 1.62 | 2.22 to 2.31 | No |
| A list's holds share half of their ids, and so one shard of the index | 1.50 | 2.03 to 2.17 | Yes |
| Neighbours that are forgotten together cost one write | 1.57 | 1.87 to 2.01 | Yes |
| The same without the shared ids | 1.61 | 2.03 to 2.11 | No |
| Departed records are sorted only when a read needs them | 1.58 | 1.89 to 1.99 | Yes |

The first and the last build then ran in turn, on one core.

| | Before | After |
|---|---|---|
| A hold in a list | 1.69, 1.70, 1.61 | 1.62, 1.56, 1.54, 1.60 |
| An accept in a list | 3.28, 3.24, 3.11 | 1.96, 1.89, 1.92, 1.99 |
| A single hold | 1.58, 1.62, 1.65 | **1.71, 1.83, 1.78, 1.79** |
| A single accept | 2.05, 2.06, 2.06 | 1.83, 1.90, 1.90, 1.88 |

The rest was measured one change earlier. A linked line costs 1.05. A hold that expires costs 2.8 to 3.0 together with its release. With both builds sharing one core, plain lines were 1 to 12% faster in seven
pairs of runs. Runs in turn varied by more than that, and the one such pair in bulk favoured the old build.

**What it costs.** Single holds are dearer beside a plain line. The emptier indexes take about 80 MB more at night, and 190 MB more at 300,000 single transfers a second. Anyone who sees the ids of two holds can tell whether they came in one list.
The single write helps only lists whose cells are not used again in the same block, so it gains the night nothing. The ids and the state's root changed, so the vectors and the stored network of 0.7.0 were made anew.

**Wrong guesses.** Fetching ahead line by line was expected to hide the wait for memory. But each fetch itself stalled, probably while the processor looked up the page, and only fetches in a row overlapped.
The shared half of the ids came first at the start. A release's id is taken from the start of its hold's, so a list's releases had equal ids, and no test of the ledger noticed. One now does.
The replay of `bench` derives the ids by itself, and was overlooked at first. It called 12 million answers wrong in a run on separate machines, which is therefore unchecked.
