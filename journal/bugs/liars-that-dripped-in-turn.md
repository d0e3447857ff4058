# Each dripping liar got twice the time of the last

**Found by** a model that tried downloads of snapshots.

**How it showed.** By reading: the time allowed for a download doubled with each one that was cut off as too slow, so 16 liars in turn could hold a new validator for months.

**Cause.** The doubling is for a slow line, but liars alone could bring it about.

**Fix.** It doubles only once more offerers than can lie have been too slow, or no other is left to try.

**Test.** `liars_that_drip_in_turn_earn_no_more_time_but_a_slow_line_does` tests the new rule alone, so it could not be run without the fix.

**Cost.** A slow line may take more attempts to earn its time. Each liar can still hold a download of the largest size for 200 s.
`known_bug_a_dripping_liar_holds_a_download_that_an_honest_peer_would_serve_at_once` shows a small case, which takes 23 s where the honest peer alone needs under 5.

**A later attempt.** A transfer was judged after 3 s in place of 20, with 6 s in place of 40 as its least allowance. The small case then passed. But `a_wiped_validator_on_a_slow_line_catches_up_by_one_download_while_its_peers_prune` failed, since an honest slow line looks just like the liar. It was not kept.

No rule for giving up can remove the delay. A liar can serve a snapshot at full speed and withhold only its end, which costs one whole download. Taking only a snapshot that more peers offer than can lie does not help either, since validators take theirs in four groups, each smaller than that.
A cure would fetch two snapshots at once, or use one's pieces for another. Neither was built.
