# A fast minority and one fast payer expire holds early

This bug is open, and no fix has been attempted yet.

**Found by** a model that tried to break [the fix for wrong clocks after an outage](one-slow-clock-revived-a-hold.md) on real validators. Release 0.7.0 has the bug too.

**How it showed.** Seven validators lost power while a hold of an hour was open. Three came back a day fast, and started with two whose clocks were right. Before the last two started, somebody paid from a fast machine.
Block time leapt by a day, and the hold expired before its deadline. That happened in both runs, and not in a third whose payer had the right time.

**Cause**, by reading alone. `Clock::hear_payers` lets a payer carry block time to the median of the clocks heard so far, even while most members' clocks do not agree with that median. The three fast clocks were most of the first five.

**Test.** `scripts/known-issues/open/fast_minority_and_one_fast_payer_expire_holds.py` shows it.
