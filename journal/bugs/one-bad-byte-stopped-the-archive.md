# One bad byte in an archiver stopped the archive

**Found by** a model that tested the newest code on real processes. Release 0.7.0 has it too.

**How it showed.** An archiver had a damaged old block that its sources had pruned. It never archived any later block.

**Cause.** It passed over pruned blocks, but waited for ever for damage to be mended.

**Fix.** Mending notes which peers lack a damaged commit. Once all do, the archiver leaves a gap up to the next commit that it can read. The filling of gaps passes over damage in the same way.

**Test.** `an_archiver_leaves_a_gap_for_a_damaged_block_that_no_source_holds` failed before the fix.
