# A feed gave up before its timeout

**Found by** a model testing an unreleased fix on real processes.

**How it showed.** A member's feed with a timeout of 40 s ended in a stall of 34 s. An account's feed through an observer ended after 5 s of any stall, as it did in 0.7.0.

**Cause.** The timeout counted from the last [proof of idleness](a-cut-off-validator-passed-for-idle.md), which can be a quarter of the timeout old. An account's feed also did not try again after `behind`.

**Fix.** Both kinds of feed count from the first request that failed, and both try again after `behind`.

**Test.** `a_quiet_feed_outlasts_a_stall_that_is_shorter_than_its_timeout`. It was seen to fail without the fix.

**Cost.** A feed whose source is cut off can take a quarter of its timeout longer to say so.

**What is left.** A feed still stops if no more validators tell it of a stall than can lie. It hears the same if it is cut off with those, and waiting on would [hide that cut](a-cut-off-validator-passed-for-idle.md). `known_bug_a_feed_stops_in_a_stall_of_which_few_can_tell` shows it.
