# An acceptance cites its hold

**Result.** A submission of the night takes 117 bytes in a parcel, where it took 150 and we had called 145 the floor. With its pieces' labels, covers and spares it takes 134.

## The problem

[The roofline](../measurements/the-nights-roofline.md) counted each submission's random bytes by itself. But a third of the night's submissions accept a hold, and the ledger has such a line
repeat the hold's accounts, amount, tag and digest. It also names the hold by a hash of the hold's own submission. Every validator was dealt all that a quarter of a second before.

| Bytes | Signature | Own id | Key's slot; stencil | Digest | Tag | Hold's id | Accounts | Amounts; expiry | Citation | In all |
|---|---|---|---|---|---|---|---|---|---|---|
| A payment | 64 | 11 | 3 | 32 | 16 | | 8 | 2 | | 136 |
| A hold | 64 | 11 | 3 | 32 | 16 | | 8 | 4 | | 138 |
| An acceptance, before | 64 | 11 | 3 | 32 | 16 | 32 | 8 | 4 | | 170 |
| An acceptance, now | 64 | 11 | 3 | | | | | | 8 | 86 |

These are by arithmetic, and give a mean of 120 against 148. `routing/tests/holds.rs` counts 117 against 150 for batches of 384, in which Zstandard shortens the citations.
The rest cannot be left out. Half of each signature could be aggregated away, but a batch's id, its receipts and its audit all need the signatures as they were made.

## The options

| Where the holds come from | Verdict |
|---|---|
| The same author's earlier parcels | Not built. It is the simplest, and suits `bench`, whose payees are mostly the payer's own member's. Real payees are at other banks. |
| The proposals that a validator has checked | Not built. A machine whose checks lag by a tenth of a second could read no parcel, and would fetch everything. Those are the machines that must cost nothing. |
| Any parcel that the author has seen | Not built. A liar could deal a hold to one busy origin alone, and have it accepted there. Nobody else could read that origin's batch. |
| **Validators keep the holds of the parcels that they rebuild, and of any other batch that they fetch or commit, and an author cites only those that have committed** | Kept. A parcel depends only on the same stream's past, and only on what everybody must get anyway. |

A validator that has missed one parcel cannot read those that cite it, nor those that cite them. So an unread parcel waits, and is rebuilt once more when the batches that it lacks have come.
It gets only one more try, or a liar could have it rebuilt for ever.

## What failed

Both faults showed only in small nights of 19 real validators.

- **Keeping only the holds of parcels and of fetched batches.** An origin never fetches its own small batches, so after one unread parcel it could read none that cited them. The two busy origins fetched 500 batches a second for the rest of the run.
- **Taking the holds' room from all authors.** A leader's own parcels fill 12 of its 16 MiB, so it dropped every piece and key of the other busy origin's, and got those batches 400 ms late. The p99 was 696 ms, against 383 without the change.

With both mended, one small night of 25,000 writes a second had a p50 / p99 of 210 / 329 ms and 270 bytes a line, and nothing was fetched. The build from before the covers had 268 / 383 and 323.
That shows little of the gain. The machine was crowded, most of its parcels are too small for covers, and both builds dealt flat for half of the run or more. We have not traced why.

## What it costs

- Up to 5.25 MiB of the room for pieces, taken from the leader's part. That is a second of the night's holds, and an author cites the newest two thirds of them.
- Every validator decodes each hold once more and works out its id, on the coder's thread.
- A hold that is accepted later than that, or more than 3 s later, is repeated in full. So a night that falls a second behind sends up to a quarter more bytes, as every night did before.
- One missed parcel holds up the following ones until its batches are fetched. A validator could not have executed those any sooner, but it could have checked their signatures.
- Only a submission with one line has its hold kept, and only an acceptance of the whole amount cites it.
