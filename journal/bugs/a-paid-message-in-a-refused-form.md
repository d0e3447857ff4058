# A message that release 0.7.0 has paid can get `RJCT` after the upgrade

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** It declares an encoding that is now refused, and is sent again.

**Cause.** A message is refused for its form before any look-up.

**Fix.** A refused message is read again by the rules of 0.7.0, only to look its transactions up. Those that have been paid get their status, and the others the refusal. Paying such forms again would bring back garbled texts and forged currencies.

**Test.** `a_paid_message_in_a_form_that_is_no_longer_taken_is_not_called_rejected` was an expected failure, and now has five forms. `scripts/known-issues/mended/iso_rejects_or_pays_again_what_0_7_has_paid.py` has the real 0.7.0 pay four of them.

**Cost.** Such a refusal now needs the network. Long refused messages share one thread, since the old rules do not keep reading quick.
