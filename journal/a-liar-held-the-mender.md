# A liar held the mender

**Found by** a model that tested the core, with one patched peer among real processes.

**How it showed.** A validator that keeps all history got a new disk, beside honest peers that prune. A liar served it the oldest history at one commit a second, or named an old place and served nothing.
The blocks that the honest peers held never came, nor was a rotten bit mended. Once those peers had pruned them, no honest validator held them.

**Cause.** There is one patch at a time, and its turn went round the peers. The liar chose where it stood. Honest peers lacked that place, were shunned for it, and were never asked for anything else.

**Fix.** A peer that lacks the place of a patch which was begun for another is not blamed. The patch ends, and that peer begins one at the next hole of its own turns. A failed seek no longer hands its gap to the next peer either.

**Tests.** `a_liar_that_drips_the_oldest_history_keeps_no_other_hole_open` and `a_liar_that_names_a_place_which_nobody_serves_keeps_no_gap_open`.

**What remains.** By reading, a liar can split history that only it holds into many gaps. Each costs an honest peer a turn, and a pause of up to 64 s.

**Cost.** Patches are smaller where some peers hold a gap and others lack it.
