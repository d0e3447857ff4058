# An enquiry overtook its payment

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A pacs.028 got `NOOR` two seconds after a message of 2,000 transactions was sent to a paused adapter. The payment then settled.

**Cause.** The enquiry waited only for the key's claim, which a message takes after it has arrived, has been decoded and has been stored.

**Fix.** A request is registered as soon as its head has come, and [one verdict](../decisions/one-verdict-says-that-nothing-was-paid.md) waits for those that may have its key. So does a look-up in JSON.

**Test.** `a_question_waits_for_the_requests_that_are_still_arriving` in `paying/adapter/verdicts.rs`.
