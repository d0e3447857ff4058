# A wiped validator gave a receipt of 61 KB

**Found by** a model that [ran the checker](../checks/the-checker-learns-version-4.md) on real processes, once.

**How it showed.** A validator had caught up on an empty disk during a recovery, and had stored 252 blocks as one commit. A renewed receipt for one of them had 61 KB.

**Cause.** A laggard asked for [certificates within a stretch](receipts-swelled-after-a-catch-up.md) only if it had taken that stretch's own certificate. After a change of keys it takes none until present members have borne it out.
But it may already hold the certificate of the epoch's handoff, which makes the last stretch final by its hashes. That stretch then became one commit.
The simulator showed this for every seed tried, once the peers were 20 ms away: 179 to 187 blocks in one commit. With near peers the members' word mostly comes first, which would explain why twenty further catch-ups on one machine did not repeat it.
The original run's logs are gone, so nothing proves that it had this cause.

Reading the code showed two more ways to a long commit. The laggard gave up after three peers had each been silent for about 100 ms, and dropped their late answers. It also gave up at once in any moment at which no peer counted as live, or as a guide.

**Fix.** The laggard asks for those certificates whenever a stretch is final, whatever has made it so. It waits up to 2 s for late answers once nobody is left to ask, and it can always ask the stretch's sender.

**Tests.** `a_new_machine_keeps_a_certificate_for_every_few_blocks_of_replaced_keys` stored 187 blocks as one commit without the fix. `a_laggard_keeps_a_certificate_for_every_few_blocks_although_its_requests_take_longer_than_its_pings` stored 44.
Meanwhile a model that tested the core found the second way on real processes, with receipts of 50 to 160 KB from peers with slow disks. Its script failed three runs of three before the fix. After the fix it passed three of three, with receipts under 3 KB.
The case without a live peer has no test of its own.

**Cost.** If three peers in a row stay silent, a catch-up pauses for 2 s. They are asked last from then on.

**What is left.** The commits stay long if those three are slower still, lie, or run 0.7.0, since catching up matters more than short receipts. `known_bug_a_laggard_stores_long_commits_if_no_peer_gives_it_further_certificates` shows that. Commits that are stored already stay as they are.

**A stop during the catch-up (open).** A model that tried the fix on real processes stopped a wiped validator while it caught up on an epoch whose keys had been replaced. Its receipts then had 33 to 120 KB, against about 2 KB at its healthy peers.
That showed in 3 of 13 catch-ups with a kill, in 7 of 21 with a failed write, and in none of 21 without a stop.
The log then holds all of the stretch's proposals, but only the first of its commits. A restart restores those proposals, and the handoff's certificate makes them final. A laggard asks for further certificates only after it has fetched a stretch, and here it fetches none.

`known_bug_a_stop_during_a_catch_up_on_replaced_keys_leaves_a_long_commit` shows this with a disk that fills among the commits. Our first tries killed the machine between two events, or failed a whole write. Neither showed it, since the simulated validator wrote the waiting proposals and their commits together.

The likely cure is to ask for certificates whenever the next commit would be long, wherever its proposals came from. We did not try it. It adds a wait to every validator's way to a commit, and nobody could have tested that before the release.
