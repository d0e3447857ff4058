# A liar still had thousands of blocks stored as one commit

**Found by** a model that tested the core, with one patched peer among real processes. It is a way round [the first fix](a-liar-left-out-certificates.md).

**How it showed.** The liar named a place a little older than a new disk keeps history for, and sent 5,000 proposals from there with one certificate. A receipt took 1.6 MB, and followers stalled.

**Cause.** A peer that had nothing of use at the liar's place was excused, although it held all that followed. With every rival excused the liar had no limit. Nothing ended its commit where the hole ended.

**Fix.** Within a gap, a peer is excused only once [its own lead](a-liar-held-the-mender.md) has shown that it holds nothing more of that gap. So the honest peers first fill what they hold.
A commit that has passed the first allowance of 64 steps or 2.75 MiB then ends at the next certificate that the validator holds itself.

**Tests.** `a_liar_gets_no_long_commit_stored_from_a_place_too_old_to_keep` and `a_long_commit_that_only_a_liar_holds_hides_nothing_that_others_hold` fail without the fix.
`a_liar_gets_no_long_commit_stored_from_a_place_that_is_too_old` was written apart, for a fix that only stopped excusing a peer whose commit was too old.

Two older tests required a commit of over 200 steps in a hole of a few, which is the hiding of sound history. They are `a_long_commit_is_taken_if_no_peer_has_shorter_ones` and
`peers_that_stay_silent_do_not_keep_a_long_commit_out_for_ever`. With the same peers and times, they now require that length in a hole that is as long, and 64 to 66 steps in the short hole.

**A wrong guess.** At first the validator's own certificate was tried before the allowance was checked. A liar then got 64 steps stored while an honest peer held shorter commits, which an older test caught.

**What a liar can still do.** History that no honest peer offers can come as one commit. A peer that lacks one damaged commit is excused for the damage that directly follows it.
The two minutes' wait for rivals also runs while they await their leads, so a dozen liars that each use all of theirs outlast it.
Both are expected failures: `known_bug_a_liar_fills_damage_with_one_commit_if_the_others_lack_its_start` stores 381 steps as one commit, and `known_bug_sixteen_liars_outlast_the_wait_for_honest_peers_with_shorter_commits` 242.
Liars that only send the long commit, or that take 0.9 s a page, lose their turns too soon. No fix was tried. The first needs a seek within damage, as there is within a gap, and the second a wait that counts leads.

**Cost.** The only holder of a long commit in a gap waits until each other peer has had a lead, which can take a minute.
