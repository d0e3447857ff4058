# A quoted payment was paid

A tester, a model, found this in 0.9.0. A camt.027 quoted a pacs.009 in its `SplmtryData`, and 700.00 moved. A camt.056 that quoted its payment got `ACSC`, and was never delivered. By the same cause, a quoted pacs.002 would have accepted a hold.

The decoder took a known root at any depth, so every other message counted as an envelope.

`iso20022/src/envelope.rs` now tells an envelope from a message. A root is quoted if it lies in `SplmtryData`, in an `AppHdr`, in another `Document`'s root, or in an element of another ISO message.

A payment that is only quoted is still decoded, with terms that refuse it. So the repeat of one that 0.9.0 has paid keeps its true status. Refusing it in the decoder would have rejected that repeat.

My first version took a quotation within a known message for mere data, and paid that message. A second tester showed that an adapter of 0.9.0 then never takes its delivery, and rejects its repeat after a step back. Such a message is refused again, as it was.

Tests: `a_payment_pays_in_any_envelope_and_not_as_a_quotation` and `a_message_that_quotes_a_payment_is_not_taken_for_that_payment`, in `iso20022/src/terms_tests.rs`.
