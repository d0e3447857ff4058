# A wide line was treated as narrow for seconds

**How it showed.** `after_lines_were_narrow_under_hotstuff` failed on one seed of four. Waits must be normal 3 s after the lines have widened.

**A wrong guess.** [The first look](../checks/the-simulator-after-the-last-speed-changes.md) blamed the client, which moved a backlog. The client was right, since its validator had committed nothing for 2 s.

**Causes.** Traces showed three, one after the other. Each row includes those above it, and the first includes [the changes for laggards](../decisions/what-bounds-a-laggard.md).

| Cause | Fix | Seeds that pass |
|---|---|---|
| The delay of a full line fades over seconds, and a validator waited that long before it fetched a batch, and longer before it asked again. | Fetching leaves out the part of that delay that has gone. | 6 of 8 |
| A tight line sends a batch each 100 ms. Each such burst in flight looked like a backlog, which kept the line tight. | A backlog counts only if frames are unsent or late. | 10 of 12 |
| Batches whose pieces had been dropped were fetched from their origin at a fifth of its narrow rate. | That share widens as soon as the line is clear. | 16 of 16 |

Sparing busy peers in every fetch, and not only in a backlog, mended one seed and broke another. It is `P` in the patch of that entry.

The test is unchanged. Under a steady leader commits still stop while the lines are narrow, which stays a known issue.

**The first dip of a wide line** is open too. Its expected failure runs six seeds, and fails if any of them has a payment wait 10 s. The first two no longer do, and the other four wait 14 to 16 s.
