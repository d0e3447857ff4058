# Validators pruned behind a false object

**Found by** a model that tested the newest code on real processes. Release 0.7.0 has it too.

**How it showed.** Somebody without a key added an object in which the header of an empty block stood under the proposal before its own. Validators read it back and pruned, and no audit or statement could execute that stretch.

**Cause.** The proof of a range never compared a header's sequence with its proposal's, as mending does.

**Fix.** It now does.

**Test.** `a_block_under_another_proposal_than_its_own_lets_nothing_be_pruned` failed before the fix.
