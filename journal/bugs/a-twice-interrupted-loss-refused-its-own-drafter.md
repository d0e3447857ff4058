# After two interrupted tries at a loss, validators refused even its own drafter

**Found by** a model that tested losses on real processes, with hanging disks.

**How it showed.** A second decision got a half-sealed loss certified, and went on to end the next epoch with the same loss. Only one validator sealed that block. Every further decision ended in `unknown`, until the members went `--without` that validator.

**Cause.** A draft builds on the highest seal, and validators take a sealed loss only under a decision that covers it. One validator's word did not make the drafter repeat that loss, and the certified chain left nothing to undo.

**What failed.** Commit 54262c61 had a draft repeat a certified loss's generations, numbers, version and orders if the base was a decision's block just after it. That ended the stall, unless the loss had kept members' keys.
A model that tried it showed a worse bug. The repeated orders and the later ones were fitted into the decision together, which takes members in turns. If an account had changed hands, its replaced key came last, and the account got it back unfrozen.
Sorting the repeated orders first would not cure the case in which only the old key fits. We undid the fix, since the stall has a way out and loses nothing.

**It is open.** The manual gives the way out. The expected failures are `known_bug_no_draft_covers_the_follow_up_of_a_certified_loss_that_one_validator_has_sealed` and `known_bug_no_draft_covers_the_follow_up_of_a_loss_that_has_kept_a_members_key`.
A draft without `--accept-loss` can also pass `propose` on such a block, and validators then refuse it. That has an expected failure too, and we had no time to try a cure.
