# `recover` took a chain of replaced keys for the true one

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A liar showed a longer chain that old keys had made. Despite a checkpoint, `propose` built on it, and told the honest members to put the leaked keys back.

**Cause.** Only the last era of a chain was compared with the checkpoint, and one with a higher number passed as lying ahead.

**Fix.** `EpochChain::last_kept_by` compares the headers of all handoffs. A chain that has left the checkpoint without a recovery is set aside, and has no say in what a loss undoes. Without a checkpoint, two such chains are disputed.

**Test.** `a_longer_chain_of_replaced_keys_is_disputed_and_under_a_checkpoint_counts_for_nothing` and `one_liars_forged_recovery_has_no_say_in_what_a_loss_undoes`. A run without the fix failed.

**What is left.** If every disk is older than the checkpoint's keys, a forgery that ends below the pinned handoff looks like a newer backup. The blocks that would prove ancestry are lost.
Counting holders does not help, since honest backups copy from the liar before the draft. Such a decision always accepts a loss, and says that the old keys are back in force.
