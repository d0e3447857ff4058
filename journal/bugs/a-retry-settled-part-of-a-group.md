# `--only-refused` settled a part of a linked group

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** One of three linked lines was refused, and its row was deleted from the results. The other two settled.

**Cause.** The command only asked whether a linked line was now alone.

**Fix.** It holds each linked line against the first try's receipt, and demands that its neighbours there are in its group.

**Test.** `a_retry_settles_no_part_of_a_linked_group`. It was seen to fail with the program of 0.7.0.

**Cost.** One read for each submission with refused groups.

**The same mistake elsewhere.** A model that tested this fix settled one leg of a swap with `transfer --retry`, since only the command for files had the check. It now stands in the client, before any retry begins, at the cost of one read of a receipt. `a_single_retry_settles_no_line_of_a_group_with_several_payers` shows it. That test also covers the advice, which told users of `--all-or-nothing` to give that option.

**After pruning,** the outcomes under the name must show that no `linked_failed` neighbour is left out, and that each such line is still grouped with a cause. `outcomes_alone_show_that_a_group_lacks_a_line` tests that.

**With several payers,** that is not enough, since a name shows only its own payer's lines. So from version 4 on, the ledger [notes](../decisions/the-ledgers-notes.md) which lines of a named submission were refused and linked to the next.
A retry reads that note in place of the receipt. `a_retry_keeps_a_pruned_group_of_several_payers_whole` failed without it. It also retries with one validator down, since a tester suspected that a retry would then wait for a pruned receipt.

**What is left.** For a pruned try from before version 4, no fix is possible. A line that failed alone leaves the same record at its payer as one that took another payer's line with it.
That other payer's record can be found only by reading the name at every account, and it has no mark of the group either. Refusing every such retry would refuse nearly all of them wrongly.
`a_retry_keeps_a_pruned_group_from_before_version_4_whole` and `outcomes_alone_show_that_a_group_lacks_another_payers_line` are expected to fail.
