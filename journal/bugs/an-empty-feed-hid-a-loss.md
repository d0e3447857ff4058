# A feed with nothing to read hid a loss

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** After a loss, `credits` up to the newest block succeeded, and handed back an undone block as `last_block`.

**Cause.** A feed that began beyond its end returned before it had looked at its bookmark.

**Fix.** Such a feed first checks its bookmark under a proof of the latest block. A quiet feed uses the same check.

**Test.** `a_feed_with_nothing_to_read_still_says_that_its_last_block_was_given_up`. It was seen to fail without the fix.

**Cost.** An empty poll makes one proved read, and fails while no quorum is live.
