# A decision on a half-sealed loss counted on a validator whose key that loss took away

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** Two of four validators sealed a loss that kept the new key of a third, and the fourth died. The next decision ended in `unknown`, and nobody voted.

**Cause.** The next decision must first get the half-sealed block certified, and then end the epoch that it begins. The first takes the third validator's old key, and the second its new one. The commands did not look at that block's keys.
By reading, a leaver that the first loss kept could take the quorum away in the same manner, since the lists of two losses were joined.

**Fix.** A loss now replaces the list of leavers, and its drafter carries over those that the quorum can spare. For keys, `propose` and `show` say that it takes two steps. `submit` finishes the first loss, and at once names the validators that must start with their new keys. One more decision then readmits them.

**Why not in one step.** The dead validator may have sealed the first loss too, so it may be final, and its block fixes the next keys. A process has one key, and a decision binds only the processes that it names.
We weighed two ways round that. If validators could drop their seals for a decision that supersedes the first, two certificates could exist without any lost disk. If new keys took effect an epoch later, the recovery's checkpoint would trust the leaked ones.

**Tests.** `a_half_sealed_loss_is_finished_with_the_old_key_and_followed_up_with_the_new_one` on real processes, and `a_later_loss_leaves_a_leaver_its_seat_unless_it_names_it_too`.

**Cost.** In that case the members approve one more decision than release 0.7.0 needed, which brought the old key back instead.
