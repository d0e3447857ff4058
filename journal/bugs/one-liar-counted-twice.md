# One liar counted twice

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** the model that found that [withdrawals deposed honest leaders](withdrawals-deposed-honest-leaders.md). No release had it.

**How it showed.** With round trips of 600 ms, five of six good named payments got `unknown` with a false reason, and then settled.

**Cause.** An origin withdrew a submission once its doubters outnumbered the voters that a quorum could spare. A liar doubted, and then said that it did not vote, so it counted on both sides.

**Fix.** The withdrawal is undone, so no peer's word makes an origin give up a payment. The message that carried a doubt is gone, and with it `a_liars_doubt_withdraws_nothing`.

**Test.** The simulator's `the_payments_around_a_doubted_name_keep_their_order` has all peers doubt a payment for six seconds, and its batch must then settle. It fails with withdrawals.
