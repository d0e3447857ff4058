# One transaction rejected its whole message

A tester, a model, found this in 0.9.0. One creditor had only an LEI, as the schema allows. The whole message got `RJCT`, although it repeated a settled transaction. A transaction with neither a UETR nor a `TxId` did the same.

The decoder failed on both. They are now faults in the terms of that one transaction. A payee's adapter still refuses such a delivery, since no release has paid one.

The same tester found that a rejection with the code 650 was refused, so that the money stayed held. Only `Prtry` was filtered to what the chain has room for. Both forms are now, and give `MS03` otherwise.

Tests: `a_transaction_without_a_bank_or_a_key_spoils_no_other` and `a_rejection_counts_whatever_its_code`, in `iso20022/src/terms_tests.rs`. The first replaces a row of `a_faulty_message_gets_its_reason_code`, and demands the same code.
