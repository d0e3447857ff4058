# An adapter called the payment of an undone rival block settled

## The problem

A model that tested release 0.7.0 found it on real processes. A recovery built on a block that one validator had sealed, and gave up its certified rival. The adapter said for good that the rival's payment had settled.

It dropped only the blocks after the recovery's base, and so kept the rival's lines at the base's own height. It also lacked the lines of the sealed block, whose keys it would have paid again.

## The fix

Whenever the follower starts, it reads the blocks before each recovery again, back to one that the protocol has certified, and replaces their lines. That also mends the databases of 0.7.0. When the client reports a loss, the adapter compares its own blocks with the standing chain, so that a cautious `kept_height` drops no more than it must.

Going back to the last matching block at each start was rejected, since a quiet member's may be weeks old or pruned.

## The test

`after_a_loss_a_rejection_stands_and_the_line_of_an_undone_rival_does_not` in `crates/cli/tests/operating/adapter.rs` plants the line that 0.7.0 would have kept. It failed with the fix taken out.

## What it costs, and what is left

Each start reads at least one block for each recovery within the index. A rival's lines that 0.7.0 has kept stay if the standing blocks have been pruned everywhere, or if a second loss has given up that recovery itself. Removing `index.db` cures both.

We weighed dropping every line just before a recovery whose block cannot be read again. That would also drop the lines that stand, and their keys would pay twice.
`the_line_of_an_undone_rival_goes_although_the_block_that_stands_is_pruned` is the expected failure. It plants the line too, and the case of a second loss has no test.
