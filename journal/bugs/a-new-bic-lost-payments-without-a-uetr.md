# A new BIC lost the payments without a UETR

**Found by** a model that tried the adapter's fixes on real processes.

**How it shows.** A bank that names itself by its BIC gets a new one. Its earlier payments cannot be returned or asked about, and their `TxId` pays again under the new BIC. Release 0.7.0 does the same.

**Cause.** The key of such a payment includes the BIC, and the adapter tied former BICs only to clearing ids.

**Fix.** `directory.db` notes which BIC has replaced which, by [the rule](../decisions/what-identifies-an-iso-payment.md). Look-ups try the former BICs, and a message that names one is the same bank's.

**Test.** `payments_without_a_uetr_follow_their_bank_through_new_bics` failed before the fix. `a_transaction_id_pays_nothing_under_a_new_bic_at_a_new_adapter` is expected to fail. Such an adapter could ask the payee, as for a clearing id, but then every bank's payments without a UETR would wait for a payee that is down.

**Cost.** A new bank that gets a leaver's account in one change of the directory is taken for the leaver, and gets `AM05` for a `TxId` that the leaver has used.
