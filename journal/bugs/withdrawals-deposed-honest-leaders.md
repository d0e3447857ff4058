# Withdrawals deposed honest leaders

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that tested [the withdrawal of doubted submissions](what-the-withheld-votes-left.md), with one patched liar among four validators. No release had it.

**How it showed.** On a new network the lead changed about once a second, until the liar had it.

**Cause.** The liar showed a batch to all but the leader, which then owed it. When the leader asked for it, the liar sent it first, so the honest answers were ignored. It then withdrew the batch before the leader's next tick had marked it available.
A withdrawal also freed the liar's share of the pool at once, so by a reading of the code it could have had signatures checked without limit.

**Fix.** The withdrawal is undone, and its message is gone. Keeping what the reports vouch for would have closed this race, but not the freed share or the two other finds.

**Test.** The message can no longer be written, so no test repeats the lie. `tests/wire.rs` pins the messages that remain, and the simulator's `the_payments_around_a_doubted_name_keep_their_order` fails if an origin withdraws.

**Cost.** The wait of about 70 s behind a doubted payment is back. Wire version 6 has two messages fewer.
