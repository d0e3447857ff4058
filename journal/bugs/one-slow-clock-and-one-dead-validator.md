# One slow clock and one dead validator keep overdue holds open

This bug is open, and no rule can mend it without ending other holds early.

**Found by** a model that tried to break [the fix for wrong clocks after an outage](one-slow-clock-revived-a-hold.md) on real validators. Release 0.7.0 has the bug too. The first form of that fix cured it, and the second brought it back.

**How it showed.** Four validators lost power for a day, while a hold of ten minutes was open. One stayed down, and another came back with the time at which it had stopped. The hold stayed open for as long as nobody paid, and `status` wrongly said that the clocks had leapt ahead.
That happened under `panel` and `hotstuff`, and not when the fourth validator started too. The first payment frees the money and settles, where release 0.7.0 refused it.

**Cause.** In `Clock::update`, a minority's earlier time lapses only once most members' clocks agree with the median. That takes three of four, and only two right clocks are running.

**Test.** `scripts/known-issues/open/one_slow_clock_and_one_dead_validator_keep_holds_open.py` shows it.

**What failed.** Commit d80ff5ed let half of the members decide. Two fast clocks of four, beside a right one and a dead validator, look exactly the same, and they then expired a hold that 0.7.0 keeps. It was undone.

**Why no fix is possible.** The validators hear two clocks of Tuesday, one of Monday that no block refutes, and nothing else. If it is Tuesday, the hold is overdue. If it is Monday, two clocks are fast and the hold must stay.
Nothing that they hear later differs, until a payer or the fourth validator speaks. Keeping the hold costs only time, and the first payment frees the money before it is judged.

The delay is bounded, since the slow clock runs on. `an_overdue_hold_expires_at_the_latest_when_the_slow_clock_passes_its_deadline` checks that. `status` now says that the clocks may differ.
