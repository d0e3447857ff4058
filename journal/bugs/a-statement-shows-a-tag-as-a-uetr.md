# Without the message, a statement shows a tag as a UETR

**Found by** a model that read the code.

**Cause.** The tag that stands for a `TxId` is a UUID of version 4, like any UETR.

**Fix.** [A mark in the submission's id](a-line-did-not-show-its-group-header.md) shows that the payment had no UETR, and the entry then gives none.

**What is left.** A line of release 0.7.0 does not show which of the two it has. Leaving the element out would take the true UETRs from every statement of a standby.

**Test.** Its expected failure is beside `a_statement_without_the_message_gives_no_uetr_that_the_payment_never_had`.

**Also open.** A model found on real processes that a pacs.008 is shown by its accept, which has no mark, once the index has dropped its hold. `scripts/known-issues/open/iso_old_statement_invents_a_uetr.py` shows it. There has been no attempt yet. `label_statement` finds the placing line, and could keep its id.
