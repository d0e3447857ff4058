# After a loss, a cancelled deal settled beside the one that replaced it

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A loss undid a deal's cancellation. A `deal join` that had waited through the outage settled it before anybody could cancel again.

**Cause.** Only the pause after a loss gives parties time to cancel, and a currency without an issuer is not paused. A join that met a recovery was also signed anew without another look at the deal.

**Fix.** A client does not join a deal that a party had joined before an accepted loss, unless one of its currencies has an issuer. A join is signed only for the generation in which the deal was read.

**Test.** `a_deal_whose_cancellation_a_loss_has_undone_takes_no_further_join_if_nothing_pauses_it`. It was seen to fail with the program of 0.7.0.

**Cost.** Such a deal must be cancelled and made anew, even if nobody had cancelled it.

**The second fix.** Raw lines and clients of 0.7.0 could still join, and so could anyone once an issuer had resumed. In version 4 each epoch records the height of the last loss, and the ledger refuses a join of an older deal as `lapsed`. The client's rule lost its exception for paused currencies, so it also covers version 3, where raw lines can still join.
`the_ledger_takes_no_join_of_a_deal_whose_cancellation_a_loss_has_undone` and `a_deal_whose_cancellation_a_loss_has_undone_takes_no_join_once_its_currency_is_resumed` were expected failures until then. A deal whose settlement was undone must now be made anew too.

**Why every open deal ends.** A loss that undoes a cancellation leaves the same chain as one that undoes none, and the lost blocks may be on no disk. So any rule that lets the second deal be joined lets the first one too.
The parties that have joined would have to sign once more, which is what a new deal has them do. `a_deal_that_nobody_has_cancelled_can_be_joined_after_a_loss` is expected to fail.
