# After a half-sealed loss that kept an order, validators refused every next decision

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** The first lost block held a freeze, and one validator had sealed the first decision. Each later `recover submit` ended in `unknown`.

**Cause.** The next base was one block higher, so the drafter no longer took the freeze for lost. Validators demanded that both decisions keep exactly the same.

**Fix.** The drafter keeps every order beyond the certified chain, since applying one twice does no harm. A decision may keep more than the one that it builds on.

**Test.** `a_freeze_is_kept_although_a_block_of_its_height_is_sealed` and `a_loss_covers_only_a_salvage_that_the_members_have_approved`.

**What is left.** If very few have sealed the first decision, one that keeps less is still refused, since a liar may have made the first up.

The same comparison of heights dropped a freeze in the certified rival of a base that was only sealed. The first test shows that case too.
