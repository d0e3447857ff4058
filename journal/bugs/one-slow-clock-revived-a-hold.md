# One slow clock revived a hold after an outage

**Found by** a model that stepped the clocks of real validators.

**How it showed.** All four validators started a day after a power cut, one with yesterday's time. All adopted it, and a payee accepted a hold a day after its deadline. If the payer came first, it was refused for want of the held money.

**Cause.** Any one peer's earlier time became the trusted one after 15 s. A median of too few clocks did too, which reading showed. And a block releases overdue holds only after its lines.

**Fix.** A minority's earlier time gets no submission a block or a vote, and lapses once most members' clocks have agreed with the median for 15 s. A start lasts until a quorum's clocks have been heard, and takes the median again as more are heard. After a pause of 30 s, leaders propose empty blocks for up to a second while a deadline is overdue.

One running peer that has seen the others' clocks leap cannot be told from one liar after an outage. It is still believed if no hold or deal is open, and otherwise the majority wins.

**A wrong guess.** At first a validator did not vote before it had heard a quorum's clocks. That needlessly delayed every start, and four simulated scenarios in `ambition.rs` and `late_machines.rs` turned out otherwise.

**Two bugs of the first fix**, which a model found on real validators. The dissent lapsed by the median of those heard, so three fast clocks in a first quorum of five of seven expired every hold, and three slow ones still revived one.
And a pause was any gap of a second, so on slow disks holds that kept falling due emptied every proposal. The tests of these were written with their fixes.

**Test.** The first four tests of outages in `deadlines.rs` of the simulator. All failed without the fix.

**Cost.** If most validators start together with fast clocks, payments can wait for 15 s, and block time can then leap. While neither time has most members' clocks, no hold expires until a payer sides with the median. [A later fix](a-fast-minority-and-one-fast-payer.md) limits what that payer can do.

**A backlog.** A payment was still refused while its payer's hold waited in a backlog of releases, since a proposal looked only at those that it released itself. In a backlog, version 4 now counts all that the payer has held as overdue. So a payment that its open holds would fund is `full` until the backlog has gone, even if those holds are not overdue. `a_payment_waits_for_a_release_that_stands_in_a_backlog` was the expected failure.

**The lying leader.** From [version 4](../decisions/what-version-4-must-change.md) on, a submission is left out as `full` if a line lacks only funds that its proposal's releases bring. The expected failure became
`a_lying_leader_cannot_have_a_payment_refused_before_the_release_of_its_payers_overdue_hold`. A proposal now lists its overdue holds twice.
