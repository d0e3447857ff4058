# A late validator refused a client that had been posted again

**Found by** a model that tested [the fix for withdrawn clients](a-loss-let-withdrawn-clients-back-in.md) on real processes. That fix caused it, and no release had it.

**How it showed.** After a loss, a member posted a withdrawn client again. A validator that returned later refused that client for good.

**Cause.** The validator compared the members' lists twice a second, and caught up past the recovery and the posts between two looks.

**Fix.** While it remembers an undone withdrawal, it reads each new block that changes a member's record, and heeds the posts in it.

**Test.** The second half of `a_withdrawn_client_stays_out_after_a_loss`. It failed with the fix taken out.

**Cost.** Such a validator reads each new header once more. One that skips blocks by a snapshot cannot know the posts, so it goes by the chain, as a new machine does.

**A second case.** A validator that was killed within half a second of such a post missed it. The file now holds the member's list as it was last seen, so the change shows at the next start. `a_post_that_comes_just_before_a_kill_admits_the_client_again` failed before that.

**A third case.** The stored list shows nothing if the post leaves the list as it was, or if the kill comes before the first look after the loss. So the first look after a start now reads the posts in the newest 10,000 blocks, if the validator remembers an undone withdrawal.
`a_post_that_leaves_the_list_as_it_was_admits_the_client_again_after_a_kill` tests that.
