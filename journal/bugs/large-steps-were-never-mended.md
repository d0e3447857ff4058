# Large steps were never mended

**Found by** a model that played a lying leader among 49 validators.

**How it showed.** The leader made two valid proposals of 2 MiB in a row. When one bit of the first rotted on another validator, that one stood still for as long as it was watched.

**Cause.** Two limits disagreed. A peer reads a whole step anew for each part of 127 KiB, and it read the next step too. It charges the asker for that, which came to 1.1 s a part. The mender allowed 1.0 s, and then began again with another peer.

**Fix.** A full page reads no further step. And the mender adds to its patience what an honest peer's ration can cost, by the same function that the peer charges with. So the two agree at every size.

**What was weighed.** Keeping each asker's page takes 2.5 MB for each peer, and a smaller cache can be emptied by liars. Time for each answer, not each byte, would pay a liar for sending crumbs.

**Test.** `steps_of_several_parts_are_mended_at_the_pace_at_which_a_large_network_serves_them`, among 1,000 validators.

**Cost.** Among 49, a peer that trickles can keep its turn 1.7 times as long, and is put off for that much longer.

**One full step was too long.** A commit with such a step counted as [too long](../../crates/settlement/replica/src/mend/lengths.rs) until 17 peers had each sent it, which the model that found it put at 160 s. The first allowance was smaller than one step can be.
It now holds one, beside 64 small ones. In `a_commit_with_one_full_proposal_is_fetched_only_once`, peers sent it 18 times before. A commit with two full steps before its last is still sent by 17 peers first.
`known_bug_a_commit_with_two_full_proposals_is_fetched_again_and_again` is expected to fail. A larger first allowance would only move the limit to three, and let a liar have more stored as one commit.
