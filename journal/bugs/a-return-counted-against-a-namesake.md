# A return was counted against a namesake

A tester, a model, found this in 0.9.0. A bank had used one `TxId` for a pacs.008 without a UETR and for a pacs.009 with one. The payee returned the pacs.009 by its `MsgId` and `TxId`, and later repeated that with the UETR added. Both got `ACSC`, so 200.00 went back for 100.00.

A return was matched only by its tag and its `EndToEndId`, and with a UETR by nothing else. A pacs.002 had its own, stricter code.

The decoder now reads a return's `Orgnl…` elements as the same `Mention` that an answer has, and the adapter compares both by the same functions. The search for a namesake moved to `iso/namesakes.rs`, and serves both.
That search rests on the inbox's index of `TxId`s, which had only holds. It now has every payment with both ids, and each start adds those that 0.9.0 has stored meanwhile.

The rule applies only to a return that has not been paid. One that has been paid is found by its digest first, and still counts against the original that it was paid against.

A second tester broke this after the payee had lost its inbox, since both checks took a missing message for agreement. A return by `TxId` and `OrgnlMsgId` now waits while its original's message is still to be sent again. I first had every return by `TxId` wait, and an older test showed that a new adapter could then return nothing while the payer's was down. And a return with a UETR is refused if the chain has the same `RtrId` under the bare `TxId`, which needs no inbox.

One history remains, with an expected failure. The inbox lacks the messages of the two payments, and a return that was paid with its UETR is sent again without it. Refusing every return by `TxId` whose message is lost would end that, but would leave instant payments, whose messages nobody sends again, with no way back. An index of the outbox's returns by `RtrId` is the fix left to try.

My first version made its table for the index's progress after the database had been opened. The table then had no triggers for the seal, and the next start called the database torn. The unit test showed that before it was merged.

Tests: `iso_mentions::a_return_counts_only_against_the_payment_that_agrees_with_all_of_it`, and `a_transfer_that_release_0_9_0_has_stored_is_found_by_its_tx_id` in `iso/inbox.rs`.
