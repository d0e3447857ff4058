# A withdrawal reordered a stream

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** the model that found that [withdrawals deposed honest leaders](withdrawals-deposed-honest-leaders.md), on honest validators. No release had it.

**How it showed.** The payments that shared a batch with a withdrawn one settled after later ones. With the leader restarted, that befell 9 of 30 streams under `pbft` and 11 of 15 under `hotstuff`.

**Cause.** It was not traced. A withdrawal made a new batch of the rest and gave the next batch a new rank, so a leader that had released that one, or missed the news, proposed it first.
The tested build also still ended the wait for a predecessor [by a timer](a-stream-overtaken-on-a-narrow-line.md).

**Fix.** The withdrawal is undone. A batch keeps its bytes and its place until it is committed or expires.

**Tests.** In the simulator, `the_payments_around_a_doubted_name_keep_their_order` fails with withdrawals. `no_payment_passes_a_doubted_batch_while_leaders_restart` follows the reproducing steps, but it passed with withdrawals too,
once the timer was gone. The expected failure for a leader that misses a new rank went with the code that made such ranks.

**Cost.** The later payments [wait](what-the-withheld-votes-left.md) instead.

**On release builds.** The reproducing script expects a withdrawal, so a variant has the peers set `accept_lost_names` three seconds into each stream. All 16 streams kept their order, under `pbft` and `hotstuff`, through restarts of the leader.
