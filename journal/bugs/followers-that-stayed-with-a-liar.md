# Followers stayed with a liar

**Found by** a model that tested the clients behind a lying proxy.

**How it showed.** A liar sent one true block every 0.7 s, and followers of both clients had 100 of 1,054 credits after 70 s, with no error.
After a rolling restart, Python's follower asked only the liar, which said that there was no new block.

**Cause.** A stream was kept as long as each block came within a second. Python drew its next validator among those that had never failed, and nothing cleared the others.

**Fix.** A stream of old blocks has a turn: 2 s of waiting that a slow line does not explain, or 30 s of any waiting. The next is drawn among all validators.
A liar's quiet stream also no longer hides that the next block is pruned.

**Tests.** `a_follower_leaves_a_validator_that_drips_true_blocks` in both clients, and `test_a_follower_asks_those_again_that_have_failed_once`.

**Not taken.** A plain limit of 2 s would throw away the bytes in flight on a slow line again and again. Comparing with the chain's height
does not tell a liar from a slow line either.

**Cost.** A follower that catches up opens a new stream every 30 s of waiting. A liar that keeps its line full can still delay one by that much each time it is drawn.
