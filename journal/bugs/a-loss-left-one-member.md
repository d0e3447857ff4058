# A loss left a network of one member

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** Three of four founders had been replaced since the backups. The loss undid the admissions and kept the retirements, and a network of one member cannot grow.

**Cause.** The drafter kept retirements down to the last seat, and said nothing of the size that was left.

**Fix.** Two seats stay. The commands print how many are left, and how many of those may lie.

**Not chosen.** Keeping the old size would give seats back to members that were expelled.

**Test.** `a_loss_leaves_enough_members_to_admit_another`.
