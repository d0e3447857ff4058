# A payer's enquiry about a pacs.008 was compared with too little

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** An enquiry with a rejected message's `TxId` got `ACSC`, and an exact one with a further `CdtrAgt` got `AM05`.

**Cause.** The payer kept no copy of a pacs.008 that has a UETR.

**Fix.** It keeps a copy of every message.

**Test.** `a_payers_enquiry_is_compared_with_all_of_its_instant_payment`. It was seen to fail with the program from before the fix.

**Cost.** Each pacs.008 waits for a synced write, and its text stays on the payer's disk for six days. That was not timed.

**A second fix.** A standby lacked the copies. It now asks the payee's adapter for one, and gives no status if it cannot compare an id. `a_standby_confirms_no_enquiry_with_another_transaction_id` and `a_standby_compares_with_the_payees_copy` show it. While the payee is down, that enquiry waits five seconds.
