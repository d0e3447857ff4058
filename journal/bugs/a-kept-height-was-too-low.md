# `given_up` named a height far below the true one

**Found by** a model that [checked recorded runs](../checks/the-first-fixes-after-0-7.md) on real processes.

**How it showed.** After a loss, `kept_height` lay some hundred blocks too low. A follower that read on from there still ended with the right books.

**Cause.** A follower must undo the blocks that only the recovery has made final, since it may have read their rivals. It took every block for such a one that its source proved by the recovery's certificate.
A validator that has caught up can hold hundreds of blocks in that one commit. We found this by reading, and did not repeat the recorded run.

**Fix.** For such a block, the client asks all validators for a certificate of the protocol's own, and one is enough.

**Test.** `a_source_that_has_caught_up_by_one_long_commit_does_not_lower_the_kept_height` failed before the fix.

**Cost.** Each such block takes one question to every validator, and a silent one adds 2 s once. A client that can ask only a validator which has caught up still gets the cautious height, since that validator cannot prove a better one.

**What is left.** Blocks that truly were only sealed still count as undone, even where the follower has read those very blocks and no rivals.
