# A fast minority and one fast payer expire holds early

This bug is open. One fix was tried and undone.

**Found by** a model that tried to break [the fix for wrong clocks after an outage](one-slow-clock-revived-a-hold.md) on real validators. Release 0.7.0 has the bug too.

**How it showed.** Seven validators lost power while a hold of an hour was open. Three came back a day fast, and started with two whose clocks were right. Before the last two started, somebody paid from a fast machine.
Block time leapt by a day, and the hold expired before its deadline. That happened in both runs, and not in a third whose payer had the right time.

**Cause**, by reading alone. `Clock::hear_payers` lets a payer carry block time to the median of the clocks heard so far, even while most members' clocks do not agree with that median. The three fast clocks were most of the first five.

**Test.** `scripts/known-issues/open/fast_minority_and_one_fast_payer_expire_holds.py` shows it.

**What failed.** Commit d80ff5ed counted a median only once half of all members agreed with it, while a hold or deal was open. That passed the script, but a model that tested it found two worse faults. Payments stalled with two of seven validators down and two a minute fast, against promise 4. And a hold expired early with no payer at all, since a slow clock counted as agreeing with a fast median.

**What a fix must weigh.** Three clocks and a payer say Tuesday, two say Monday, and two are silent. The payment can settle only in a block of Tuesday, which ends the hold. No rule can both pay and keep the hold there. The next attempt should wait only where some clock that was heard is past an open deadline.
