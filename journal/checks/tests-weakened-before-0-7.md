# Tests that were weakened before release 0.7.0

A model that had made none of these changes compared each with its original, and ran the original on today's code where it could.

| Change | Commits | The original today | Verdict |
|---|---|---|---|
| Receipts on slow lines may time out. | 61f74c83, d01e7599 | It fails on a line of 24 kbit/s. | The command's strict form is back as `open/receipt_times_out_while_its_bytes_arrive.py`, with a known issue. |
| Tests of starved machines were held back. | a6006498, 6c2d6f19, 71d2b2df | The busy member's passes. | It is back as an ordinary test. The leader's two halves together assert all that it did, and one is an expected failure. The followers' test only lost its `should_panic`, which made it stricter. |
| A change of members ran among 13 at 200 a second, and ten seeds went. | c1c531b5 | It passes among 16 at 500, and so do all 40 seeds. | Both are restored. |
| Its run among 49 was deleted. | c1c531b5 | **Unknown.** No protocol finished within 15 minutes in the tests' profile, on a crowded machine. | It cannot run in CI. `MEMBERS=49 RATE=2000` and `PROTOCOL` give the same run by hand. |
| The stand-in need not deal. | c7b3795d | It fails: 121 batches are dealt and 173 carried. The limit on waits is kept. | It is restored as an expected failure, with a known issue. A long wait still breaks it. |
| The busy origin sent a third as much, in larger payments. | c7b3795d | It passes. | It is restored. |
| The censor sends one batch a step in place of three. | 7d1fdd8e | It fails its own premise: the censor loses its place, and the queue has settled before it is measured. | The change hid the bug that the test is for. With a lease that ends as soon as it is not earned, the slower test still passes, since the queue arrives before the room is gone. The burst had failed its premise because the others took none of the leader's batches. It is back with all its assertions, after the leader has earned room too, and it fails with that planted bug. |
| An origin's outage became a leader's short deafness. | e6e50bbc | It fails: the batches take 810 ms, against a limit of 500. | It is restored as an expected failure, with a known issue. They must still settle within 2 s under the same leader. |
| The test of a leader without a panel was replaced. | e6e50bbc | It fails its own premise: the leader seats a new panel. | The replacement tests the same patience. The old steps are back beside it, and demand that new panel. |
| Reads without proofs lost the liar that replays. | 47bbbb84 | It fails, but with five liars of seven, who are a quorum. | The original was wrong. A new test puts two such liars in every pair of places. |
| The simulator's witness takes a logged handoff before it checks a start. | 3714c2dd | Read only | It is sound. The handoff passes the same checks of its certificate, durability and chain as any commit. |
| The drill excuses `unauthorised` after an undone fence. | 2d92e43b | Read only | It is sound. The replay must show the lower fence, only progress is excused, and a test plants the false case. |
| The drill judges no banking answer that a loss may have undone. | | Read only | The gap remains. The checker replays only the standing chain, so it has nothing to judge those answers by. |
| The script for a late `expired` was deleted. | 0ecbbb83, a318571c, bdfc63ba | It passed its one run. | It is back as `scripts/known-issues/expired_after_a_recovery.py`. It takes over two minutes and times real processes, so CI does not run it. |
| A named payment in a stall got 5 s in place of 2 s. This came after the release. | 76cf2ff4 | It passes. | It is restored. |

## Other findings

The simulator let a new link come up between machines that lost all of each other's frames, and its handshake could tell them of a change of members. It no longer does, and every quick scenario still passes.

`the_lead_seldom_moves_while_all_machines_are_noisy` was an expected failure, and began to pass before any of this work. It passes with each of twelve seeds, and with a genesis of version 3, so it is now an ordinary test. It has since passed with 32 more seeds. What had changed the view in that one run was never traced.
Which change made it pass was not traced.
