# Without the message, a statement shows a tag as a UETR

**Found by** a model that read the code.

**Cause.** The tag that stands for a `TxId` is a UUID of version 4, like any UETR.

**Fix.** [A mark in the submission's id](a-line-did-not-show-its-group-header.md) shows that the payment had no UETR, and the entry then gives none.

**What is left.** A line of release 0.7.0 does not show which of the two it has. Leaving the element out would take the true UETRs from every statement of a standby.

**Test.** Its expected failure is beside `a_statement_without_the_message_gives_no_uetr_that_the_payment_never_had`.

**A second fix.** A model found on real processes that a pacs.008 was shown by its accept, which has no mark, once the index had dropped its hold. A statement already looked for the hold's line, to label the payer's entry.
It now does so for the payee too, and takes the mark from that line. `an_old_statement_gives_no_uetr_that_an_instant_payment_never_had` fails with the program from before, and replaces the tester's script.
A payee's old statement may now read earlier blocks, as a payer's did. The tag still shows as a UETR if the hold's block is pruned everywhere, or in a camt.054 if the index begins between the hold and its accept.
