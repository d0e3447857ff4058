# A fast minority and one fast payer expired holds early

**Found by** a model that tried to break [the fix for wrong clocks after an outage](one-slow-clock-revived-a-hold.md) on real validators. Release 0.7.0 has the bug too.

**How it showed.** Seven validators lost power while a hold of an hour was open. Three came back a day fast, and started with two whose clocks were right. Before the last two started, somebody paid from a fast machine.
Block time leapt by a day, and the hold expired before its deadline.

**Cause.** Block time followed the median of the clocks that had been heard, which can be a minority's. A payer could carry it there. So could a start by itself, if the other clocks were under 45 s earlier, or were earlier than the newest block.

**Fix.** Each validator keeps the time that half of all members' clocks have reached. Only the clocks at or past a time count for it, so fast ones never hold it back. It runs on by the monotonic clock when validators go down,
and peers pass it on as their trusted time. While no deadline is open, it follows the blocks.

If the median is over 10 s past that time, and the first deadline is near, the validator holds to that time as leader and as voter. A deadline is near if block time could creep past it after a leap, before the real time had caught up.
Such a wait makes 20 empty proposals a second at most, and `status` and `/readyz` name it.

**Test.** `a_fast_minority_and_one_fast_payer_expire_no_hold` and the tests after it in the simulator's `deadlines.rs`. On real processes, `scripts/known-issues/mended/fast_minority_and_one_fast_payer_expire_holds.py`.

**What failed.** Commit d80ff5ed counted the clocks that agreed with the median, and waited while any hold was open. Two fast clocks then stalled a quorum of five, and a slow clock counted for a fast median. It was undone.
The first form of this fix stalled when two slow validators and then a right one restarted, since a starting validator told nobody the time that its peers had vouched for. It now does.

**Cost, and why no rule avoids it.** After an outage of seven, three clocks and a payer say Tuesday, two say Monday, and two are silent. A hold ends on Monday night. The payment can settle only in a block of Tuesday, which ends the hold.
The validators hear the same whichever day it is. So either promise 4 is broken on Tuesday, or S3 on Monday. We chose the wait, which one more right clock ends. Release 0.7.0 paid.
`known_bug_payments_wait_while_only_a_minority_of_clocks_is_past_a_deadline` shows it. Among four validators it cannot happen while most of a quorum's clocks are right. Among 49 it takes over 24 validators that are down or slow.

**Bugs of this fix.** A model found [two needless stalls, a silent one and another early expiry](deadlines-were-judged-by-the-wrong-time.md).

## What remains

Release 0.9.0 has ended the three cases below, since [holds now wait for half of the clocks](../decisions/holds-wait-for-half-of-the-clocks.md).

A minority can move block time by the 10 s within which clocks count as agreeing. A model showed the next two cases on real validators, and release 0.7.0 has both.

**A late accept.** After an outage of seven, three clocks and the payee say Monday, two say Tuesday, and two are silent. A hold ends on Monday night. The accept settles in a block of Monday, although it is Tuesday.
The validators hear the same if it is Monday and two clocks are fast. Most of the quorum's clocks are then right, so promise 4 has the accept settle, and S3 forbids a block of Tuesday. A rule that waits here breaks promise 4 on Monday.
Commit d80ff5ed tried that, and was undone for it. The expected failure is `known_bug_slow_clocks_that_are_most_of_a_bare_quorum_let_a_hold_be_accepted_late`.

**A hold that is placed after the leap.** No hold is open. Three clocks are 40 s ahead of two, and two are silent. If the three are right, promise 4 has their payers' payments settle, so block time must follow them.
A payer whose clock agrees with the two then places a hold until 60 s from its own time, which is 20 s of block time. If the three are fast, the hold must last for 60 s.
If they are right, every payment after 20 s needs a block that ends it. The validators hear the same in both cases, so one of promise 4 and S3 must break.
Here we chose to pay. Waiting is what let one new hold stop a paying network, and it would only halve the error, since block time creeps on.
The expected failure is `known_bug_a_fast_minority_cuts_short_a_hold_that_is_placed_while_it_dates_the_blocks`.

**A restart after the leap.** Block time may follow a fast minority while every deadline is far off. If the validators then restart, they count the open deadlines from the newest block, and those end early unless more right clocks return.
They hear the same as after an outage from which two return with slow clocks, which the newest block refutes. Only a stored record of the earlier time could tell the two apart, and we have not added one.
The expected failure is `known_bug_a_restart_forgets_that_a_fast_minority_has_dated_the_blocks`.
