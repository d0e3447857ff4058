# A second drafter could not build on a half-sealed loss

**Found by** a model that tested [the fix for a liar's decision](a-liars-decision-under-the-base.md) on real processes. That fix caused it, and no release had it.

**How it showed.** Only the first drafter knew of an undone admission, and its decision was half sealed. Another member's next decision ended in `unknown`, and no log said why.

**Cause.** Validators build on a loss only for a decision that takes back as much, and the draft took nothing from its base.

**Fix.** A draft covers each loss that more validators than can lie have sealed. Taking one sealer's word would bring the liar's decision back. With fewer sealers, validators log their objection, and the first drafter must propose.

**Test.** `a_draft_covers_a_half_sealed_loss_unless_liars_alone_may_have_sealed_it`. It failed with the fix taken out. No test covers the line in the log.

**What is left.** Sealers that run release 0.7.0 do not show their loss, so they do not count.
