# A reader got no statement up to now on an idle network

**Found by** the model that [added the role of readers](../decisions/whom-the-api-trusts.md).

**Cause.** Only a later block closes a period, and neither a reader nor an observer may have one made.

Version 3 lets a block have its parent's time, so a lying leader can date the next payment like the newest block, however long the network has been idle. No change to the client alone could mend that.

**Fix.** From version 4 on, the ledger dates each proposal's first block at least a microsecond after its parent. If no block comes within a few seconds, a statement up to now ends just after the newest block, which is proved fresh.
If it was to begin later than that, it begins there too, and is empty. A later start would claim an opening balance that a block in flight could still change.

A model that read this fix saw that a liar could show the first block of a proposal that became final during the read, and so hide the others, which have its time. The client therefore reads the latest header once more. `a_statement_on_an_idle_network_has_every_block_of_the_last_proposal` plays that liar.

**Rejected.** Letting readers ask for an empty block would weaken the promise that a reader changes nothing, since blocks bring a pending switch nearer.

**Test.** `a_client_that_reaches_only_an_observer_gets_a_statement_on_an_idle_network` was the expected failure. `a_proposal_is_later_than_the_block_before_it_whatever_its_leader_says` shows both versions. It and the test of the liar were seen to fail without their fixes.

**Cost.** Such a statement takes a few seconds. One with a given end after the newest block still needs a validator.
