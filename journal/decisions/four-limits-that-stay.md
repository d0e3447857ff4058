# Four limits that stay

## A witness's long answer

A validator that carries answers keeps about 300 KiB for each peer that liars cannot take. To keep 1 MiB for an honest peer beside 16 liars takes 17 MiB, which is more than the test's whole room. Taking room back from the largest borrower would let liars take it from the honest peer too.

So we shrank the long answer that only witnesses can give. A page of a member's accounts listed the bounds of runs, at up to five bytes each, which came to 1.3 MB where accounts alternate. It now lists their lengths, and has at most 256 KiB.
Blocks, receipts and large reads of accounts can still be longer. They carry proofs, so a client needs another validator for them only if its own does not serve them. Peers have since come to [take turns at that room](../bugs/liars-kept-the-room-for-long-answers.md).

## Unfinished requests

These are the MiB by which resident memory grew in the two tests of unfinished requests, with a room of 21. The weights are in commit 8e9bf995.

| A request counts | With huge pages | Without |
|---|---|---|
| Once, as now | 38 and 42 | 24 and 26 |
| Twice | 30 and 32 | 19 and 20 |
| Four times | 12 and 20 | |

Calls without any request took 40 too. So most of the excess is the allocator's huge pages, and not a buffer that goes uncounted. Passing the test takes either three quarters of honest clients' room for long requests, or half of it and all huge pages.
Neither is worth 20 MiB.

## A liar that attests a given-up chain

We read [the earlier attempts](../bugs/a-copy-of-a-given-up-chain.md) against version 3, and built nothing. Generations do not help: a new machine knows only the genesis, and both attesters name the same generation. The test still gives the engine what another test gives it, and demands the opposite.

## A network that went back an epoch under 0.4.0

Its files are those of a network whose backups were all put back, and version 3 cannot add to files that 0.4.0 wrote. If the one voted, the other would undo receipts. We built nothing.
