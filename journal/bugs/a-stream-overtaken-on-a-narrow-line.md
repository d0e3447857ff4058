# A stream overtaken on a narrow line

> Superseded by [Order as a signed dependency](../decisions/order-as-a-signed-dependency.md).

**Found by** a model that checked a record of clients against the promises.

**How it showed.** One of four validators had a line of 30 kB/s, and nobody lied. Up to 9 of 252 streams were ordered out of turn, once by 45 blocks. That was the fourth time that streams broke.

**Cause.** A leader released a batch once it had been available for a round trip, unless it was [searching](a-stream-overtaken-behind-a-slow-holder.md) for an earlier one. A build that logged each proposal of a batch without its predecessor
counted 131 in two runs. In all of them the origin was in quarantine, where a batch may be proposed or fetched only once it is available. The earlier batch was not: in 129 nobody reported it. In 55 the leader even held it, and passed it over.
The rule rested on a batch becoming available no sooner than the one before it. That is false at a single validator, which hears only some heartbeats, and which remembers for good that a batch was available.

**Fix.** No timer ends the wait, and the searches' bookkeeping is gone. A validator calls a batch available only if the same list, or the same manifest's holdings, says so of the one before it, or if it knows that one to be committed.
A leader stops waiting only when somebody calls the batch available without its predecessor, or when the ranks' numbers do not rise.

- Where nobody lies, that shows that the predecessor is committed or that its origin has given it up. Lost and late messages cannot make such a list.
- A leader owes a batch only when more than f honest validators call it available. If one of them leaves out the predecessor that the leader was told of, the batch is released. If none does, the leader fetches that one as if it owed it too.
  So a lying origin still cannot have an honest leader replaced.

Three things follow from a wait that may last for ever. A leader looks past any number of waiting batches for an available one. An available batch displaces waiting ones from a full share. And the status does not count a waiting batch as work.
Also, a leader no longer queues a fetched batch that comes without a rank. That is a late answer to a proposal's request, from a validator that never heard the rank. My first version still took such an answer from a validator that reports the batch,
and the reproducing script failed two of three runs. Without that exception it passed nine of ten. In the tenth, 2 of 348 streams were still out of order, and that run kept no log to say why.

**What was weighed.** The predecessor could be in the batch's hash, for voters or the ledger to check. But the ledger does not know which batches are in the chain, so a validator that has restarted could not tell, and that would need new state.
It would not stop a liar either, which can [put the same submissions in a batch of its own](a-stream-out-of-order.md). So one validator's word is enough to release a batch. Asking for f + 1 would let a lying origin split the honest ones.

**Tests.** `batches_keep_their_order_when_each_line_of_their_origins_loses_most` in the simulator fails without the fix. Six in `mempool/tests.rs` cover the rule and the liars' ways round it.

**A second cause, which is open.** It was found by reading, and is the likely cause of that last failure. A batch is named by its bytes alone, and clients send copies to several validators, so two origins can make the same batch.
If that is ordered for one of them, it frees its successor at the other, ahead of all that came before it there. `a_batch_that_two_origins_make_does_not_let_the_next_one_pass` shows it, and is expected to fail.
Counting a batch only under its own origin would let a liar that copies batches hold an honest origin to one for each commit. The likely cure is a few bytes after a batch's last submission that make it its origin's own.
That changes what is stored, and has each copy executed as a duplicate. It was not built, for lack of time to test it.

**A third, which is gone.** An origin that withdrew doubted submissions gave the next batch a new predecessor, which a leader could miss. [Withdrawals are undone](a-withdrawal-reordered-a-stream.md).

A liar can still reorder a stream too, now also by a heartbeat.

**Cost.** A lost batch holds up its origin's later ones until it is fetched or sent again. If the origin has died, they are dropped and their clients send them again. Nothing changes on the wire or on disk.
The script also misses the checker's limits on time, both before and after the fix. A validator's longest wait for a receipt was 6 to 20 s after it, and 10 to 12 s in two runs before, on a loaded machine.
