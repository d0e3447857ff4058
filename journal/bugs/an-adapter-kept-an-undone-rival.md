# An adapter called the payment of an undone rival block settled

## The problem

A model that tested release 0.7.0 found it on real processes. A recovery built on a block that one validator had sealed, and gave up its certified rival. The adapter said for good that the rival's payment had settled.

It dropped only the blocks after the recovery's base, and so kept the rival's lines at the base's own height. It also lacked the lines of the sealed block, whose keys it would have paid again.

## The fix

Whenever the follower starts, it reads the blocks before each recovery again, back to one that the protocol has certified, and replaces their lines. That also mends the databases of 0.7.0. When the client reports a loss, the adapter compares its own blocks with the standing chain, so that a cautious `kept_height` drops no more than it must.

If the block that stands is pruned, the recovery's header still has its hash. An index with lines at that height and another hash for it retires all blocks up to there, and counts that block as unread.
The rival's keys then get `history_missing`. Dropping only its lines was rejected, since the block that stands may have the same payments, whose keys would pay twice.

Going back to the last matching block at each start was rejected, since a quiet member's may be weeks old or pruned.

## The test

`after_a_loss_a_rejection_stands_and_the_line_of_an_undone_rival_does_not` in `crates/cli/tests/operating/adapter.rs` plants the line that 0.7.0 would have kept. It failed with the fix taken out.

## What it costs, and what is left

Each start reads at least one block for each recovery within the index. An index that has retired a rival pays no new key until five days after the recovery, unless a source gives it the block. It also no longer has the earlier lines.

`the_line_of_an_undone_rival_goes_although_the_block_that_stands_is_pruned` was an expected failure. Two cases remain, and removing `index.db` cures both. Their expected failures plant the line too.

| Case | Why it remains | Expected failure |
|---|---|---|
| The recovery built on several sealed blocks, all are pruned, and the index has lines only in an earlier one's rival. | Nothing gives that block's hash any more. Retiring the index at every pruned recovery would stop banks that have no rival. | `the_line_of_an_earlier_undone_rival_goes_although_the_block_that_stands_is_pruned` |
| A second loss has given up the recovery, and kept its base. | Nothing marks that height any more. Comparing every block of the index with the chain would take as long as a new index. | `the_line_of_an_undone_rival_goes_although_no_recovery_that_stands_follows_it` |
