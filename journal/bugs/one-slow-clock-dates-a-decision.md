# One slow clock dated a decision

> Superseded by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** a model that tested the check of a decision's rank.

**How it showed.** Four validators restarted on backups, one with a clock 55 s slow. The honest decision was ranked that early, and an undone payment settled twice. After a second loss, with three files `epochs` gone,
the later recovery ranked below the earlier. One new machine then copied the given-up chain, and the only holders of a confirmed payment halted.

**Cause.** The rank was the median of the validators' block times. But a validator that has just started holds to the earliest clock that its newest block does not refute, and a backup refutes nothing.
`show` judged the rank by the same time, so it agreed.

**What can rest on proof.** A rank follows every recovery that is proved. It cannot follow one of which no trace is left, since the validators' answers are the same whether or not that happened. Nor does any proof say when a payer signed.
Both need a clock. So the aim is that every clock which looks at a decision must be wrong in the same way before it is misdated.

**Fix.** The rank is a date between the last start that the decision names and the present (`recover/ranks.rs`).

| Who | Does | By which clock |
|---|---|---|
| `propose` | Sets the date, and says if the clocks disagree | The median of the validators' wall clocks, which no hold affects |
| `show`, `submit` | Refuse a date in the future, or before a named start | Both that median and their own machine's. A start is dated from the validator's uptime. |
| `approve` | Refuses a date in the future | Its own. It is offline, so it knows of no start. |
| A named validator | Refuses a date before its start | The median |

The block of an accepted loss now has that date. Before, the ledger dropped the outdating of ids if the next block was over 5 s earlier than the rank, and a slow clock could date it so.

A recovery that an earlier release ranked in the future must still be outranked. One bit says that such a rank is no date. It moves no block time, and the file holds the handoffs by which `approve` checks it.

**Weighed.** The drafter's clock as the date is [the bug before this one](a-clock-ranked-recoveries.md). The later of it and the median would let one fast drafter waste a round of approvals.
A field for the date would change the bytes that approvals in the files `epochs` have signed.

**Tests.** The four in `operating/dates.rs`, which recover real processes under wrong clocks, and `no_slow_clock_brings_back_what_a_dated_loss_has_ended`.

**What it broke.** [A loss while block time was ahead](a-loss-while-block-time-is-ahead.md) outdated no id.

**Cost.** Wire version 6, since older peers would seal another block. Where the members' clocks and the validators' differ by more than the validators have run, the recovery waits until they are set right.
A liar that claims to have just started must be named in `--without` at `submit` too. Nothing on the path of a transfer.
