# A loss while block time is ahead

> Superseded by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** a model that tested [the date of a decision](one-slow-clock-dates-a-decision.md). **It is fixed in part.**

**How it showed.** Fast clocks on all validators had put block time an hour ahead. A payment without a name was undone and made anew, and its old bytes settled too.

**Cause.** Clients date an id by the newest block if that is ahead. A decision is dated by clocks that are right, so it lies before such ids. The rank used to be the validators' block time, which covered
them if the clocks were still fast or the backup was recent.

**What can be known.** An old id and a new one differ only in their time, unless they are tied. So the ledger must move block time past the last lost block, and needs a bound on that.
Block time that is ahead gains half of the real time that passes, or three quarters under lying leaders, and at most a second a block. But nothing kept says when the kept block was really made, or how many followed it.
Nor need it show the fast clocks at all. Take two histories with one backup, and let the clocks be fast by any amount in the lost span of one, and right again before the restore. Disks, clocks and answers are then the same in both.
So is the decision, and whatever time it picks, one such history has a later id. No rule of the ledger ends every untied id.

**Fix.** Each side uses what it knows.

| Who | Knows | Does | Covers |
|---|---|---|---|
| Both client libraries | The id is over 5 s ahead of their own clock | Tie a payment without a name to the era | Every payer with a right clock, whatever the backup's age or the decision's date |
| The ledger | The kept block is later than the decision's date | Dates the recovery's block an hour after it, and outdates ids from there | Every payer, if the lost span was under two hours of creeping, or one of fast clocks |

The rank is as before, so one slow clock still dates nothing. Earlier releases gave a decision's proposal no time, and such blocks execute as they did.
The bound is rounded down to the millisecond, or an id that is dated by the recovery's own block would be late.

**Tests.** In `operating/dates.rs`, `a_loss_outdates_ids_while_block_time_is_ahead` has an untied id, and `a_loss_ends_the_ids_of_a_payer_with_a_right_clock_...` a backup from before the fast clocks.
The ledger has `a_loss_after_a_block_from_the_future_leaps_past_the_undone_ids`, and Python `test_an_unnamed_id_that_is_dated_ahead_...`.

**What is left.** An untied id beyond the leap, or with no leap: `known_bug_a_loss_ends_no_untied_id_that_is_dated_after_its_block`. Such an id is early, and becomes valid when block time reaches it.
If the clocks are right again, that is the case above, which no decision can mend. If they are still fast at the first draft, they are a bound, and the old rank used it. The date cannot, since
offline approvers must refuse a future one, and a second field would change the bytes that stored approvals have signed. That was not tried. Neither was keeping the highest block time in the file `epochs`, which may be lost too.

A decision without a date still outdates nothing if its rank is ahead. Its proposal cannot be told from an earlier release's, and no field holds the present. The commands now say so in an `ids` line.

**Cost.** After such a loss, block time is another hour ahead, and statements date payments by it. While block time is ahead of a payer's clock, a new key or fault model makes its unnamed payments in flight `expired`.
A tied id has 32 free bits, so each process counts on from a random number. Two that pay from one account in one millisecond of block time meet once in 2^32 pairs.
