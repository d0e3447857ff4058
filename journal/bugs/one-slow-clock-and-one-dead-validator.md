# One slow clock and one dead validator keep overdue holds open

**Found by** a model that tried to break [the fix for wrong clocks after an outage](one-slow-clock-revived-a-hold.md) on real validators. Release 0.7.0 has the bug too. The first form of that fix cured it, and the second brought it back.

**How it showed.** Four validators lost power for a day, while a hold of ten minutes was open. One stayed down, and another came back with the time at which it had stopped. The hold stayed open for as long as nobody paid, and `status` wrongly said that the clocks had leapt ahead.
That happened under `panel` and `hotstuff`, and not when the fourth validator started too. The first payment frees the money and settles, where release 0.7.0 refused it.

**Cause.** In `Clock::update`, a minority's earlier time lapsed only once most members' clocks agreed with the median. That took three of four, and only two right clocks were running.

**Fix.** Half of the members are enough, which is the same rule as [for a payer's clock](a-fast-minority-and-one-fast-payer.md). If fewer than half of the clocks are wrong, any half has a right one.

**Test.** `one_slow_clock_and_one_dead_validator_keep_no_overdue_hold_open` failed without the fix. The finder's script passes on real validators, and this test has replaced it.

**Cost.** Two fast clocks of four, beside one right one and a dead validator, look exactly the same. They now carry block time ahead 15 s after their start, which before took a fast payer too.
Most of that quorum's clocks are wrong, so the case is outside the conditions of promise 4. Nothing changes among an odd number of members.
