# A late validator refused a client that had been posted again

**Found by** a model that tested [the fix for withdrawn clients](a-loss-let-withdrawn-clients-back-in.md) on real processes. That fix caused it, and no release had it.

**How it showed.** After a loss, a member posted a withdrawn client again. A validator that returned later refused that client for good.

**Cause.** The validator compared the members' lists twice a second, and caught up past the recovery and the posts between two looks.

**Fix.** While it remembers an undone withdrawal, it reads each new block that changes a member's record, and heeds the posts in it.

**Test.** The second half of `a_withdrawn_client_stays_out_after_a_loss`. It failed with the fix taken out.

**Cost.** Such a validator reads each new header once more. One that skips blocks by a snapshot cannot know the posts, so it goes by the chain, as a new machine does.

**What is left.** A validator that is killed within half a second of such a post can miss it, until the member changes its record once more.
