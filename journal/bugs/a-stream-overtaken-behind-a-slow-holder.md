# A stream overtaken behind a slow holder

> Superseded by [Order as a signed dependency](../decisions/order-as-a-signed-dependency.md).

**Found by** a model that checked a record of clients against the promises.

**How it showed.** The stream's validator had no link to the leader, and a third validator paused for 0.4 s now and then. Of 1,000 payments that each needed the one before, two were overtaken, and the rest failed for good. Nobody lied.

**Cause.** The leader fetches such batches from holders that it picks by their hashes, and under `raft` from one. [The first fix](a-stream-out-of-order.md) let a batch wait only a round trip for the one before it,
since a lying origin can name one that never comes. A slow holder took longer.

**Fix.** The leader notes each batch that it has asked of more validators than can lie. An honest one holds it, so it will come. A batch is not released while one of its origin's that was sought by the time it became available is still out.

**What was weighed.** Waiting for any reported predecessor lets a liar have an honest leader deposed: the leader asks only three holders of a batch that is not yet available, and none in quarantine.
Starting the round trip anew when the predecessor arrives gives a liar a further round trip of the leader's deadline. Looking only at the direct predecessor lets a later batch release an earlier one that still waits.

**Tests.** `batches_keep_their_order_when_the_holders_that_the_leader_asks_are_slow`. The reproducing script, which failed 4 of 5 runs, passed 3 of 3.

A leader's own report can make a batch available one holder sooner than its predecessor. So it asks that many holders as soon as only its own report is missing.

**A lead.** By reading, a leader does not fetch a predecessor that is in quarantine and one report short. That takes exactly a quorum up, and a link that loses one batch and not the next. It was not run.

**Cost.** A slow holder now delays its origin's later batches too. Nothing changes while the leader gets every batch from its origin.

**A bug in the fix.** I reckoned that an answer takes a round trip, but that is the trip to a quorum. A model had two liars of seven give their batches to one far validator alone, and the honest leader was deposed.
Where validators can lie, a leader now waits only for a batch that is available or one report short. `a_leader_waits_for_no_batch_that_only_liars_and_one_other_hold` shows it.
A second reader showed that this is only part of a cure. Among four validators every vouched batch is one report short, and in larger networks the holders asked can still be the liars and one far validator. [Both were then shown and mended](a-far-holder-cost-the-leader-its-place.md).

**Since replaced** by [a rule without a timer](a-stream-overtaken-on-a-narrow-line.md).
