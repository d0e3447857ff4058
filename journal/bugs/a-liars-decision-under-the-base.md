# A liar slipped its own decision under the members'

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** One liar sealed a decision that nobody had approved, whose loss activated version 200 or used up all members' numbers. `propose` kept that as the highest seal, and honest validators certified it.

**Cause.** The base of a decision may be an earlier, half-sealed decision. Validators let any such proposal in, and believed the loss in its memo.

**Fix.** A loss under the base is taken only if the approved decision retires, supersedes and activates at least as much. Demanding the earlier decision's own approvals would fail once the disks that held them were lost.

**Test.** `a_loss_under_the_base_of_a_decision_counts_only_as_far_as_that_decision_approves_it`. A run without the fix failed.

**What is left.** Like any liar that names a block which nobody can fetch, it makes `submit` end in `unknown`, until the members go `--without` it.
