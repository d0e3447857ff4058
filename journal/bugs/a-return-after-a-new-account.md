# A due return is refused once the payer has another account

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** The pacs.004 gets `RJCT` with `NOOR`.

**Cause.** The original is looked for only between the banks' present accounts.

**Fix.** The original is found by the banks in its message, as [one rule](../decisions/what-identifies-an-iso-payment.md) has it, and the return goes between their present accounts. A pacs.004 that has no original between its own two accounts counts against every payment with its tag, unless [its message names another](one-banks-return-used-up-anothers.md).

**Test.** `a_payment_can_be_returned_after_its_payer_has_got_another_account` was an expected failure. `the_returns_between_all_accounts_of_two_banks_stay_within_the_original` checks the sum.
