# A checkpoint hid a carried motion

**Found by** a model that tested the operator's tools.

**How it showed.** In a folder with a checkpoint, a second member submitted an operator motion that had been carried. The command said that the blocks were pruned, though every validator held them.

**Cause.** Blocks with older keys than a checkpoint's [count as `pruned`](../../crates/types/README.md#checkpoints), and only the error's detail tells the two apart. The search for the motion dropped that detail.

**Fix.** The message gives the reason. The code is still `pruned`, and the motion's result is found only without that checkpoint.

**Test.** `a_motion_from_before_the_checkpoint_is_refused_for_that_reason_and_found_without_it`, which fails on the build before.
