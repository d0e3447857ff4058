# Containing panics in reads

**The problem.** All validators run the same code, so one request that panics one of them [stops the network](../bugs/one-read-stopped-every-validator.md).
Mending the one index would leave the next.

**Options.** Only the last was built.

- *Unwind everywhere.* A dead worker would hang its validator, and one that had half changed the ledger would go on voting.
- *Serve reads in another process.* It would also survive an overflow of the stack or a failed allocation. It needs the ledger across processes, which is a new product.
- *Unwind, with a hook that aborts unless the thread is within a read.* A flag of the thread marks each poll of a call, a stream's producer or a peer's
  question, and each job on the ledger's and the disk's threads. Two steps within calls change shared state, and clear the flag again: the
  admission of a submission, and the storing of an approved decision.

**After a panic** the caches of blocks and rows are emptied, `switchyard_read_panics_total` rises, and an alert fires. A job's failure is `busy`. A call's is
`INTERNAL` without a cause, since `busy` promises that nothing has happened, and `Witness` may have submitted already.

The first plan also emptied the set of recent ids. That would have been a bug: a read updates it and then asks it, and an empty set in between makes a
settled submission look pending. It is consistent after each of its own steps, as the index of accounts is, so both stay.

**What is not contained.** The checking of submissions, the code of TLS and HTTP/2, overflows of the stack and failed allocations still end the process.
So does a panic in the adapter. Checks for overflow stay off in release builds, because a stored block that wraps would stop every start.

**Cost.** Release builds carry the code to unwind. A program that embeds the node must call `abort_unless_contained`, or build with `panic = "abort"`.
