# A fast minority and one fast payer expire holds early

**Found by** a model that tried to break [the fix for wrong clocks after an outage](one-slow-clock-revived-a-hold.md) on real validators. Release 0.7.0 has the bug too.

**How it showed.** Seven validators lost power while a hold of an hour was open. Three came back a day fast, and started with two whose clocks were right. Before the last two started, somebody paid from a fast machine.
Block time leapt by a day, and the hold expired before its deadline. That happened in both runs, and not in a third whose payer had the right time.

**Cause.** `Clock::hear_payers` let a payer carry block time to the median of the clocks heard so far, even while most members' clocks did not agree with that median. The three fast clocks were most of the first five.

The same mistake had two more forms. The three clocks could leap while the network ran, and three slow ones let a payee accept an overdue hold before the last two validators started.

**Fix.** While a hold or deal is open, a median counts only once half of all members agree with it. Until then no payer bears out a leap, no voter allows one, and a validator that is starting gives no submission a block or a vote.
A member agrees by its wall clock or by its trusted time. So does one whose clock is behind the newest block, since that clock is wrong in any case.

**Tests.** In the simulator's `deadlines.rs`, `a_fast_minority_and_one_fast_payer_expire_no_hold`, `nor_do_they_if_the_clocks_leap_while_the_others_are_down` and `a_slow_minority_revives_no_hold_before_the_others_start` failed without the fix.
The finder's script passes on real validators, and these tests have replaced it.

**Cost.** Suppose that two of seven stay down after an outage, and two more start with the time at which they stopped. Payments now wait until a sixth validator starts or a clock is set, although promise 4 says that they go on.
`known_bug_payments_wait_while_no_time_has_half_of_the_members_clocks` shows that.

No rule can avoid both faults. In that case and in this bug's, the validators hear the same: three clocks and a payer say Tuesday, two say Monday, and two are silent. The payment can settle only in a block of Tuesday, which ends the hold.
That is right if it is Tuesday and wrong if it is Monday. A wait can be ended, and an expiry cannot be undone, so the validators wait.
