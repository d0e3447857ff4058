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
