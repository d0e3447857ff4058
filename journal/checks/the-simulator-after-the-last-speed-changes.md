# The simulator and the gateway's tests after the last changes for speed

A model that wrote none of those changes ran the whole simulator suite on their merge. Three scenarios failed, and two tests of the gateway had failed once on a crowded machine.
No limit, workload or seed of a scenario was changed.

## A backlog was moved between two lumps of receipts

In `after_lines_were_narrow_under_hotstuff`, a busy member's home had no receipt for 1.4 s while its dropped pieces were sent again. A single copy won at an idle rival, so the client moved all 387 open submissions.
The stand-in's line was as narrow, and the copies kept the network late for seconds after the lines were wide again. The first guess was that the home still had recent receipts. It had none, and a rule for that case changed nothing.

| Rule | Seeds of four that pass | Bytes for a line, against calm |
|---|---|---|
| As it was | 2 | 1.07 to 1.35 |
| **Once a home has been seen working through a heavy backlog, only that backlog's age counts** | 3 | 1.07 to 1.17 |
| The same, and the age may grow for 4 s in place of 2 | 4 | 1.07 to 1.09 |
| A loaded home is never left for being late | 4 | 1.08 to 1.11 |

We took the second, since the last two let a liar hold a payment for longer than before. It has a cost too: a home that first falls behind and then orders nothing is left after about 2 s, where it was left at the next test.
**Seed 2 still fails.** The client moves its new load after 2 s, and waits are not normal 3 s after the lines have widened. The causes were [in the engine](../bugs/a-wide-line-that-stayed-narrow.md).

## Four flooded validators each got a head start

A rush was more than four heavy origins, which a network of four cannot have. So each of them opened its window, and together they held over 3 MiB. A rush now also begins when most of a small network is heavy.

## A laggard stayed off the stream although the quorum needed it

It was to return once commits had stopped for 150 ms. But it votes on what it fetches, so commits can crawl without stopping. It now also returns when the others on the stream make no quorum.

An earlier test of this laggard had been rewritten after it failed. Its first form is back beside the new one: six of ten seconds within 100 blocks, and a return to the stream once the line is wide.

## Two tests of the gateway depended on the machine's speed

Both failed at once when their process was let run for only a tenth of the time.

- **Long replies** are made one at a time, and the last of a connection's 64 reads was refused after 5 s although the queue was moving. That broke what the API says of those reads. They now wait as long as the queue moves, and the test is unchanged.
- **A backlog of full batches** was sent without credit, and the door rightly refuses what has waited for 400 ms on such a stream. The test now sends the same bytes on credit, with the same assertions.
