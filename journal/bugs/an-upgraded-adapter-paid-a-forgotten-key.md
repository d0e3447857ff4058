# An upgraded adapter paid a key that 0.7.0 had forgotten

**Found by** a model that compared the promises with those of release 0.7.0. [The fix for a stop at the upgrade](an-upgraded-adapter-stopped-paying.md) had left it, and promise S11 had got an exception for it.

**How it showed.** An adapter of 0.7.0 paid a key and 600 others, and had forgotten them 42 days later. The new release started on its folder, and paid the key again after 0.34 s.

**Cause.** The adapter read the forgotten keys in the background, and did not wait for them however few they were.

It did wait for the last five days, which 0.7.0 drops only under fast clocks. But reading that code showed a hole. If the last dropped block was pruned, the adapter assumed that 0.7.0 had kept five days by the clock, unless a line was dated over five days ahead.
So an index that had no lines left, or whose clocks had been less fast, passed for a whole one.

**Fix.** Before its first tenure, the adapter waits while the pace so far would end the reading within five seconds. It takes one second to judge that pace.
A pruned base is now dated only by what no clock can falsify. It is no later than the oldest line, and over five days before the newest block. The exception is gone from S11, and the guide gives a standby as the way to upgrade that neither stops nor pays twice, if some source has all blocks.

**Tests.** `payments_wait_only_for_a_reading_that_ends_soon` runs on a paused clock. `an_index_that_fast_clocks_may_have_emptied_does_not_pass_for_one_with_five_days` fails with the old rule.
`an_upgraded_adapter_knows_a_recent_key_that_0_7_0_has_dropped_under_fast_clocks` passed before too, and now guards the five days. With the real 0.7.0 and release builds, the case above paid twice before the fix, and once after it.
A standby on a new folder paid it once too, and the old adapter paid on until the standby took over.

**Cost.** Each start takes from one to five seconds longer while forgotten keys are unread. An index of 0.7.0 that cannot show its five days, since block time is days ahead and its base is pruned, gets `history_missing`.

**What is left.** On a longer chain, an upgrade in place still pays a key again that is over five days old and unread. [No adapter can avoid both that and a stop](an-upgraded-adapter-stopped-paying.md), once its predecessor has gone.
A longer wait was rejected, since an instant payment that arrives during it has only ten seconds. `a_key_that_0_7_0_has_forgotten_pays_nothing_while_old_keys_are_read` is expected to fail.
