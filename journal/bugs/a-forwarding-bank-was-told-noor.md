# A bank was told `NOOR` of a payment that it had passed on

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** Its pacs.028 named the true `DbtrAgt` and no `InstgAgt`.

**Cause.** The adapter took that for a payee's enquiry, and did not look at what it had sent.

**Fix.** It looks there too, and asks for `InstgAgt`.

**Test.** `a_bank_is_not_told_that_a_payment_which_it_has_passed_on_is_unknown`. It was seen to fail with the program from before the fix.

**Cost.** None.

**What is left.** By the code, such an enquiry still gets `NOOR` while the payment is on its way to a block.
