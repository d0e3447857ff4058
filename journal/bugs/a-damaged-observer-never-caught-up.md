# A damaged observer never caught up

**Found by** a model that tested the newest code on real processes. Release 0.7.0 has it too.

**How it showed.** An observer with one bad byte since its last snapshot stayed at the block before it for good, once its sources had pruned that block.

**Cause.** An observer whose replay met a hole did not run its follower, and only the follower asks for a snapshot.

**Fix.** The follower now runs then too, but executes nothing. It asks for a snapshot by its usual rules.

**Test.** `an_observer_whose_replay_meets_damage_goes_on_although_its_sources_have_pruned_that_block` failed before the fix.

**Cost.** The observer needs a live source for this, and does not mend that block from an archive.
