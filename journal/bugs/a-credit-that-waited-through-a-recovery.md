# A credit waited through a recovery

> Superseded by [A feed needs no lease](../decisions/a-feed-needs-no-lease.md).

**Found by** a model whose checker followed a member's credits during faults. There was no liar.

**How it showed.** Python's follower had checked a block, waited through an outage to learn a payee's member, and then handed out a credit that the recovery had undone.

**Cause.** A block was asked about once, when it arrived. By reading, the `credits` command had the same flaw, and so had a Python caller that was slow over one block's credits.

**Fix.** Both ask again just before credits are handed out. Python hands out a block's credits for a second at most on one answer.

**Tests.** `test_the_rest_of_a_blocks_credits_are_not_handed_out_on_an_old_word` and `a_follower_that_has_waited_learns_that_its_last_block_was_given_up`.
The question is shared, so the fix costs nothing unless the follower has waited.
