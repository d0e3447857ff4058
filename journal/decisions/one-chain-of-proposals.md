# Every protocol orders one hash chain of proposals

**Problem.** Three protocols must share one narrow interface, one certificate and one catch-up path. On paper they order
different things: PBFT slots, HotStuff blocks, Raft entries.

**Options.**

1. Modules order opaque values and tell the core each decision. The core then cannot execute before the decision,
   because it does not know what a value will follow. That forces a separate seal round, whose floor on the reference
   network is 228 ms at p99 against 179 ms.
2. The core owns the proposal, with a parent hash, a sequence and a round, and a module picks one chain of them.

**Choice.** The second. It was made on paper, before any code, so it has no measurement of its own. What followed:

- The core can execute a proposal as soon as its data is there, and undo it if another fork wins.
- A PBFT view change carries one certificate, since a vote for a proposal covers its ancestors.
- Catch-up is the ordinary fetch. A certificate marks a proposal and its ancestors as wanted and final; their batches come
  through the same pool and the same signature checks as live ones. There is no second execution path.
- A module's whole durable state is one small checkpoint, which the core saves after any step that signs. A module cannot
  forget to write before it sends.

**Cost.** A checkpoint holds a whole quorum (2.2 KB at 49 validators) and is written about twice a proposal. A protocol
that orders a graph rather than a chain would not fit the interface.

**Also decided here.** Votes are verified on the consensus thread, in one batch when a quorum is complete, rather than
on workers. That takes about a quarter of a millisecond and saves two thread hand-offs on the critical path; the
alternative was not built. It is safe against floods because a vote is only taken from its signer's own connection, and
all other evidence is charged to a per-peer allowance before it is checked.
