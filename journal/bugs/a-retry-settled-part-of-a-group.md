# `--only-refused` settled a part of a linked group

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** One of three linked lines was refused, and its row was deleted from the results. The other two settled.

**Cause.** The command only asked whether a linked line was now alone.

**Fix.** It holds each linked line against the first try's receipt, and demands that its neighbours there are in its group.

**Test.** `a_retry_settles_no_part_of_a_linked_group`. It was seen to fail with the program of 0.7.0.

**Cost.** One read for each submission with refused groups.

**The same mistake elsewhere.** A model that tested this fix settled one leg of a swap with `transfer --retry`, since only the command for files had the check. It now stands in the client, before any retry begins, at the cost of one read of a receipt. `a_single_retry_settles_no_line_of_a_group_with_several_payers` shows it. That test also covers the advice, which told users of `--all-or-nothing` to give that option.

**After pruning,** the outcomes under the name must show that no `linked_failed` neighbour is left out, and that each such line is still grouped with a cause. `outcomes_alone_show_that_a_group_lacks_a_line` tests that.

**What is left.** A name shows only its own payer's lines, and not a submission's length. So a further payer whose lines are all left out cannot be seen once the block is pruned. `outcomes_alone_show_that_a_group_lacks_another_payers_line` is expected to fail.
