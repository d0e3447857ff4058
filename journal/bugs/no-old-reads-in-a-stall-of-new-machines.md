# Old blocks cannot be read in a stall of new machines

**Found by** the model that made the closing check of 0.8.0. Release 0.7.0 has it too. It is open.

**How it showed.** Two of four validators lost `mark` and `epochs` as well as `data/`. All four ran, but `block` and `receipt` exited with 3 until the members had recovered. The runbook says that a running quorum is enough.

**Cause.** A read of the past needs a quorum's word that no recovery has undone it. A validator that has lost `epochs` may have forgotten a recovery, so it gives no such word.

**Why it stays.** If those two gave their word, two old machines and two new ones could pass an undone block off as standing. We know of no way to answer that does not risk this.

**Test.** `scripts/known-issues/open/no_old_reads_in_a_stall_of_new_machines.py` is expected to fail.
