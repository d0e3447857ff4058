# A liar left out certificates, and thousands of blocks were stored as one commit

**Found by** a model that tested the core, with one patched peer among real processes.

**How it showed.** One bit rotted in an old block. The liar that was asked for it sent true history, with no certificate for 6,500 proposals. That passed as one
commit, and hid the sound ones in the log for good. A receipt grew from 1.4 kB to over 2 MB, followers got 2 blocks in 10 s, and a statement took 350 s, not 3.
No answer was wrong.

**Cause.** A commit reaches to the next certificate that its sender cares to show. Every block carries the later headers of its commit as proof. Gaps had the same
fault. So did catching up, as far as the window of 4,096 proposals: in the simulator a laggard stored 1,571 as one commit.

**Fix.** No fixed limit will do, since an honest commit can fill the window. So the peers compete.

- In mending, a peer that sends 64 steps or 2 MiB without a certificate loses its turn (`mend/lengths.rs`). The allowance doubles once more than f peers have overrun
  it, or all that hold the history. It is lifted for a peer if all others lack the history, or have left it to that peer for two minutes.
- In catching up, a commit of more than one and a half stretches of proposals, or 14 MiB of batches, waits a second. Meanwhile every peer that is ahead is asked
  for a stretch, whose certificate divides the commit.

**What a liar can still do.** It can store commits of 64 steps in a patch, or of twice what an honest peer holds. A laggard takes about half as much again as an honest
stretch. A liar gets more only while no honest holder answers. Patches that hold long commits already stay as they are.

**Tests.** `a_liar_that_leaves_out_certificates_gets_no_long_commit_stored` and `a_laggard_stores_no_overlong_commit_from_a_liar_that_leaves_out_certificates` fail without
the fix. `a_long_commit_is_taken_if_no_peer_has_shorter_ones` and `peers_that_stay_silent_do_not_keep_a_long_commit_out_for_ever` guard against too strict a fix.

**Wrong guesses.** Ending a patch where the validator's own history is sound does nothing for gaps. My first version excused a silent peer after 30 s, for each hole. Holes
and peers both take turns, and fell into step, so that one hole was never offered to the silent peers and never mended. The last of those tests found it.

**A second hole**, from a model's lead. The two minutes were counted as six repeated overruns, between which the liar was shunned for ever longer. But a peer that proves a commit is forgiven, and the count
was carried on to the next commit. A liar that sent one short commit after each overrun thus had no limit after some 15 s, while the honest peers were still shunned for their silence.
`a_liar_cannot_hurry_the_wait_for_silent_peers` stored 146 steps as one commit. The wait is now two minutes by the clock, for one commit, and the silent peers then get a last turn however they have failed.
On processes, with the honest peers frozen for 70 s, a receipt then had 961 kB without this fix and 1.5 kB with it. A review also doubted that peers which lack one commit stay excused for the next. That gives a liar nothing: it could have sent its long
commit at the first.

**A forgotten answer.** A peer that lacked a commit was excused only if another had overrun first. Otherwise the only holder waited for its next turn, through doubling pauses.
`a_long_commit_is_taken_if_no_peer_has_shorter_ones` showed it once a start began to read the oldest block, which changed who is asked first: 38 s, where 30 are allowed. Every such answer now counts.

**Cost.** History that every peer holds in long commits is sent several times over before it is kept. If at most f peers hold it and others are down, each hole waits
from three minutes up. A commit that really is overlong, as after a long spell without seals, comes up to 1.25 s later.
