# Deadlines were judged by the wrong time

**Found by** a model that tried to break [the fix for a fast minority](a-fast-minority-and-one-fast-payer.md) on real validators. That fix caused the first three cases. Release 0.7.0 has the fourth too.

**How it showed.** Each case has seven validators, of which two are down.

1. Two came back from an outage an hour slow, while a hold of 30 days was open. Payments settled until somebody placed a hold of three hours, and then all stopped.
2. Two came back a day slow from an outage of a second, while a hold of a day was open. All payments stopped.
3. All five came back ten minutes slow, and three were then set right. Payments waited for a fourth clock, but `status` said that the network was idle, and exited with 0.
4. Three fast clocks had moved block time while no hold was open. All seven then ran, and block time crept. Somebody placed a hold of 40 s, two right validators died, and the hold expired at once.

**Cause.** One time served for all deadlines: that which half of all clocks had reached. It followed the blocks only while no hold was open, not at a start, and never downwards.
So it could be far behind the block from which a deadline had been counted, or far ahead of it. In the third case, the report of the wait compared block time with the trusted time, which was as slow.

**Fix.** A deadline is judged from the block that set it, or from the newest block at a start, unless half of the clocks have reached a later time. That time runs on by the monotonic clock, and falls back with block time while that creeps.
A wait is reported whenever it keeps block time behind the median. Nothing that is stored or sent has changed its form.

**A cure that we did not take.** The tester suggested a floor at the newest block's timestamp, which does not run on. We reasoned that it has two faults, and wrote a test for each.
On an idle network the median leaves such a floor behind, so payments would stop before each deadline. On a busy one it follows a fast minority's blocks, so older holds would end early.

**Test.** These tests in the simulator's `deadlines.rs` failed without the fix, in the order of the cases:

- `nor_does_one_that_is_placed_beside_an_older_hold_and_ends_on_an_idle_network`
- `nor_do_slow_clocks_that_the_newest_block_refutes`
- `a_wait_is_also_shown_if_the_clocks_were_set_after_the_start`
- `a_fast_minority_that_has_moved_block_time_before_cuts_no_later_hold_short`

`blocks_that_a_fast_minority_has_dated_cut_no_older_hold_short` guards the older holds, and passed before too.

**Cost.** In the third case payments still wait, where release 0.7.0 paid. The validators hear the same if three right clocks leap ahead, and following those brings holds to an early end.
The validators cannot tell which it is, so `status` and `/readyz` report the wait in both cases, even though payers with the earlier time are served.

A header gives only the first deadline, so a hold that ends after an older one is judged like that one, and payments can wait near its end.

Trusting the newest block at a start reopens [one way to an early expiry](a-fast-minority-and-one-fast-payer.md#what-remains), which the earlier rule had closed by the second case's stall.
We kept the fix, since that stall was worse. It stopped all payments after two dead batteries, while the expiry needs a fast minority that is most of those running both before a restart and at the deadline.
Likewise, a hold that is placed after a leap is no longer guarded by an older one.
