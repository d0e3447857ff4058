# One slow clock dates a decision

**Found by** a model that tested the check of a decision's rank. **It is open, and no cure has been tried.**

**How it showed.** Four validators restarted on backups, one with a clock 55 s slow. The honest decision was ranked that early, and an undone payment settled twice. After a second loss, with three files `epochs` gone,
the later recovery ranked below the earlier. One new machine then copied the given-up chain, and the only holders of a confirmed payment halted.

**Cause.** The rank is the median of the validators' network times. But a validator that has just started holds to the earliest clock that its newest block does not refute, and a backup refutes nothing.

**To try.** Rank by the median of the clocks themselves, or refuse to draft while validators hold their time back.

**Test.** `known_bug_one_slow_clock_sets_the_time_by_which_a_decision_is_ranked` shows the cause, and not the recovery.
