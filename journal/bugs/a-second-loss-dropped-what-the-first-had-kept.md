# A second loss dropped what the first had kept

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** One validator's proof had carried a freeze and a new key through a loss. After a second loss to the same backups, the frozen account and the replaced key paid.

**Cause.** The first loss had given the orders' blocks up, so their proofs no longer held. The other validators had never noted the orders, since a recovery's block lists no entries.

**Fix.** Every validator stores the proposal of a loss that keeps something in its file `orders`. The loss's handoff names that proposal, so one copy proves it. The drafter applies it between the orders of the two generations.

**Test.** `a_second_loss_keeps_what_the_first_has_kept`, which failed before the fix.

**Cost.** The file holds up to 16 such proposals, of at most 33 KiB each.
