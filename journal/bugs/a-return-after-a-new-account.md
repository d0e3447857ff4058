# A due return is refused once the payer has another account

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** The pacs.004 gets `RJCT` with `NOOR`.

**Cause.** The original is looked for only between the banks' present accounts.

**It is open.** No fix has been tried. One must count the returns to all of the accounts together.

**Test.** The expected failure `a_payment_can_be_returned_after_its_payer_has_got_another_account`.
