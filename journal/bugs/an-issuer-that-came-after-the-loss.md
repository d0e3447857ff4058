# A cancelled deal settled once its money had got an issuer

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A loss undid a cancellation, the members then named an issuer, and a join settled the deal.

**Cause.** The client took any present issuer for proof that the loss had paused the currency.

**Fix.** Only a founding issuer counts, or one whose account is from before the loss.

**Test.** `an_issuer_that_comes_after_the_loss_lets_nobody_join_a_reopened_deal`. It was seen to fail with the fix taken out.

**Cost.** If an issuer that a motion has named is replaced after a loss, such deals must be made anew.
