# A reader gets no statement up to now on an idle network

**Found by** the model that [added the role of readers](../decisions/whom-the-api-trusts.md).

**Cause.** Only a later block closes a period, and neither a reader nor an observer may have one made.

**It is open.** No change to the client alone can mend it. The ledger lets a block have its parent's time, so a lying leader can date the next payment like the newest block, however long the network has been idle.
A period that includes the newest block could thus gain a row after its statement. The next statement would not have that row either.

**Rejected.** Letting readers ask for an empty block would weaken the promise that a reader changes nothing, since blocks bring a pending switch nearer.

**What is left to try.** A new version of the ledger could date each proposal's first block at least a microsecond after its parent, as honest leaders [nearly always do](two-blocks-at-one-time.md).
A proof of freshness would then close the period just after the newest block. Nobody has built that.

**Test.** The expected failure `a_client_that_reaches_only_an_observer_gets_a_statement_on_an_idle_network`.
