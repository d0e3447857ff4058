# A bank was told `NOOR` of a payment that it had passed on

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Its pacs.028 named the true `DbtrAgt` and no `InstgAgt`.

**Cause.** The adapter took that for a payee's enquiry, and did not look at what it had sent.

**Fix.** It looks there too, and asks for `InstgAgt`.

**Test.** `a_bank_is_not_told_that_a_payment_which_it_has_passed_on_is_unknown`. It was seen to fail with the program from before the fix.

**Cost.** None.

**A second fix.** Such an enquiry still got `NOOR` while the payment could be on its way. It now waits for that, as a payer's does. `a_superseded_adapter_tells_no_forwarding_bank_that_nothing_is_on_its_way` shows it.
