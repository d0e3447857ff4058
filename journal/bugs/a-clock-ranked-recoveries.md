# The drafter's clock ranked recoveries

> Superseded by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** two models, one testing recoveries and one checking clients' histories.

**How it showed.** A decision was drafted on a slow clock, or the one before it on a fast clock. Clients and validators then took the later recovery for the earlier.
`credits` kept undone credits, and a validator with given-up blocks never halted.

**Cause.** A decision's round was the time on the machine that ran `recover propose`.

**Fix.** A decision has a rank, above that of every recovery that a validator holds or remembers beside its mark, or that the drafter's checkpoint pins. Validators refuse
one that is not, and so does `show`. Any two decisions share a sealer, which remembers unless it has lost its whole machine. Ranks lie above all the rounds of older releases, whatever their clocks said.

A clock is left in one place. If every mark is lost as well, nothing can prove that an earlier recovery happened. So the rank is also at least the median of the validators'
times. The drafter's clock has no part.

**Tests.** `a_recovery_outranks_one_from_the_future_that_only_the_validators_remember`,
`the_later_of_two_recoveries_stands_and_every_rank_is_later_than_an_older_releases`.

**Cost.** A decision's file has `rank` in place of `time`.
