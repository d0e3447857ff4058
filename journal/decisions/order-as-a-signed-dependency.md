# Order as a signed dependency

**The problem.** A stream's order rested on unsigned ranks of batches. It [broke](../bugs/a-stream-out-of-order.md) five times, two ways to break it were still
known, and no rule could hold it against a liar. Version 3 lets a submission sign `after`, and a job's cuts have their offsets. What remained was
to keep a pipeline quick when its batches arrive in the wrong order.

**What went.** A leader no longer waits for a missing batch. With that went the release of waiting batches, ripeness, the fifth rule of reports, and the
door's holding of a stream behind a suspect or an order. A batch keeps its number, as a hint for sorting. The engine's mempool and `flow/own.rs`
went from 2,612 lines to 2,502, without `tests.rs` and with the new rules for junk. The gateway's `waiting.rs` adds 159.

**Who tries again.** These were weighed on paper, and the last was built.

- The client could. That costs a round trip more, and every program would need the code.
- The ledger could keep what came too soon. That is state that anyone can fill, under the state root.
- The origin could batch it again at once. A lying leader could then have an honest origin fill the log, by holding back one batch.
- The origin's gateway keeps it until what it needs has been committed. Taken literally, a reversed pipeline of n submissions would then take n commits.
  So whatever goes back takes along all that wait only for it, and one more commit is enough.

**Junk.** `OutOfOrder` and `Overtaken` are never charged, since a leader can cause both. The ledger checks authority first, so whoever can have them
ordered could have had a payment included instead, in the same turns. `OtherGeneration` needs no authority, and is charged unless the generation has
just changed. `Fenced` and a passed deadline are charged once every door must have known. `HistoryUnknown` always is, since a door foresees it.

**What it costs.** After a lost batch, its origin's dependent submissions are ordered and stored twice. That can last while the pipeline stays full,
because each newcomer follows one that is on its second way. Holding the stream would end that, but would also hold up the unrelated payments that
share it, and perhaps the missing one. In return, submissions that depend on nothing no longer wait for a lost batch. Neither effect has been timed.

**Tests.** The simulator's `order.rs` keeps its faults, timing and limits, with payments that sign `after`. Its two expected failures now pass.
The simulator has a small door of its own, so the gateway's `order.rs` plays a lying leader against the real one.
