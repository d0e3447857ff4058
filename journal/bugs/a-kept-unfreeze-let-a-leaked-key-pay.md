# A loss kept an unfreeze without the new key before it

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** 540 accounts were frozen in the backups, and later got new keys and were unfrozen. After a loss, 56 of them paid with their leaked keys.

**Cause.** The file `orders` and the decision are both bounded, and dropped the keys before the unfreezes.

**Fix.** A loss keeps no unfreeze, which only cancels a lost freeze.

**Test.** `stale_orders_kept_by_a_loss.py`, which was seen to fail.

**Cost.** An account that is frozen in the backups must be unfrozen again, as in 0.7.0.
