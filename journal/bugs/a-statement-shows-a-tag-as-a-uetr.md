# Without the message, a statement shows a tag as a UETR

**Found by** a model that read the code.

**Cause.** The tag that stands for a `TxId` is a UUID of version 4, like any UETR.

**It is open.** A line does not show which of the two it has, and other tags would have release 0.7.0 pay messages again. Leaving the element out would take the true UETRs from every statement of a standby.

**Test.** The expected failure `a_statement_without_the_message_gives_no_uetr_that_the_payment_never_had`.
