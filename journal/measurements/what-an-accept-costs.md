# What an accept costs

The aim is that a hold or its accept costs the ledger at most twice a plain line. **In lists, accepts still miss it.**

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
