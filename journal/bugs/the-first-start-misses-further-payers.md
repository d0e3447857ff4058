# The first start misses further payers

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that upgraded networks from 0.5.0 as an operator would.

**How it showed.** A further payer's name paid twice, although nothing had been pruned before the upgrade. Once the operators had turned pruning on in the same stop. Once a byte of that block had rotted, and the validator mended it afterwards.

**Cause.** A start prunes before it copies names. And a pass that could not read a block was not made again until the next start.

**Fix.** A start prunes nothing while its newest snapshot is an earlier release's, so the copy comes first, also that of version 1. The next snapshot prunes as usual. A pass that has missed a block now counts as a lack,
so the validator [asks its peers](further-payers-of-earlier-releases.md). A peer from which it could mend the block has the names too, so no second pass is needed.

**What is left.** A disk that is too full to start on is still pruned first. The validator then has the names only from its peers.

**Tests.** `the_first_start_copies_the_names_before_it_prunes` and `a_name_whose_block_is_damaged_at_the_first_start_is_learnt_from_a_peer`.

**Cost.** After an upgrade, pruning begins at the first new snapshot.

**A new disk.** The same model had a new disk pay the name 19 s after it was ready. It copied names only once it had mended all its history, at 640 commits a second. It now asks its peers as soon as it has its snapshot,
and goes on asking while it reads the blocks. The test is `peers_are_asked_while_a_long_pass_is_under_way`.
