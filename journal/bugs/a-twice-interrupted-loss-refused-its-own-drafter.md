# After two interrupted tries at a loss, validators refused even its own drafter

**Found by** a model that tested losses on real processes, with hanging disks.

**How it showed.** A second decision got a half-sealed loss certified, and went on to end the next epoch with the same loss. Only one validator sealed that block. Every further decision ended in `unknown`, until the members went `--without` that validator.

**Cause.** A draft builds on the highest seal, and validators take a sealed loss only under a decision that covers it. One validator's word did not make the drafter repeat that loss, and the certified chain left nothing to undo.

**Fix.** If the base is a decision's block just after a certified loss, a draft repeats that loss's generations, numbers, version and orders. They come from the certified handoff and its proposal, so the sealer's word adds nothing to them. The test is `a_draft_covers_the_follow_up_of_a_certified_loss_that_one_validator_has_sealed`, which failed without the fix.

**What is left.** Members' keys are not repeated, since the drafter counts a validator with a kept key as one that cannot vote yet. `known_bug_no_draft_covers_the_follow_up_of_a_loss_that_has_kept_a_members_key` is the expected failure.
A draft without `--accept-loss` can also pass `propose` on such a block, and validators then refuse it. That has an expected failure too, and we had no time to try a cure. The manual gives the way out of both.

**Cost.** Such a decision lists orders as `kept` that are already in force.
