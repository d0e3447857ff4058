# A liar's old snapshots were all kept

**Found by** a model that tested the core, with one patched peer among real processes.

**How it showed.** A validator had a gap that its honest peers had pruned. A liar offered it another true old snapshot every 96 s, and it kept each for good.

**Cause.** A fetched snapshot is never thinned out, and the surveys go on while history does not reach the genesis.

**Fix.** One that this process has fetched stays only while it is some peer's last chosen offer, or the first that accounts are read from.

**What was weighed.** Keeping only one would let a liar displace an honest peer's while its blocks are being fetched. Keeping all that blocks follow would cost a liar only one commit for each.

**Test.** `a_liar_that_offers_one_old_snapshot_after_another_has_only_its_last_kept`.

**What remains.** A start does not know which snapshots were fetched so. Each liar can therefore leave one for each restart.
