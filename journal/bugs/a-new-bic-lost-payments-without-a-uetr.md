# A new BIC lost the payments without a UETR

**Found by** a model that tried the adapter's fixes on real processes.

**How it shows.** A bank that names itself by its BIC gets a new one. Its earlier payments cannot be returned or asked about, and their `TxId` pays again under the new BIC. Release 0.7.0 does the same.

**Cause.** The key of such a payment includes the BIC, and the adapter tied former BICs only to clearing ids.

**Fix.** `directory.db` notes which BIC has replaced which, by [the rule](../decisions/what-identifies-an-iso-payment.md). Look-ups try the former BICs, and a message that names one is the same bank's.

**Test.** `payments_without_a_uetr_follow_their_bank_through_new_bics` failed before the fix. An adapter that never had the old directory [asks the others](a-new-adapter-did-not-know-the-old-bic.md).

**Cost.** A new bank that gets a leaver's account in one change of the directory is taken for the leaver, and gets `AM05` for a `TxId` that the leaver has used.

**Why that stays.** The two directories and the messages are then the same as when a bank gets a new BIC, where the `TxId` must not pay again. No rule can answer both rightly, and a false `AM05` loses no money.
`a_new_bank_with_a_leavers_account_has_transaction_ids_of_its_own` is the expected failure. The guide says how to give a leaver's account away in two steps.
