# Without the message, a statement shows a tag as a UETR

**Found by** a model that read the code.

**Cause.** The tag that stands for a `TxId` is a UUID of version 4, like any UETR.

**Fix.** [A mark in the submission's id](a-line-did-not-show-its-group-header.md) shows that the payment had no UETR, and the entry then gives none.

**What is left.** A line of release 0.7.0 does not show which of the two it has. Leaving the element out would take the true UETRs from every statement of a standby.

**Test.** Its expected failure is beside `a_statement_without_the_message_gives_no_uetr_that_the_payment_never_had`.

**A second fix.** A model found on real processes that a pacs.008 was shown by its accept, which has no mark, once the index had dropped its hold. A statement already looked for the hold's line, to label the payer's entry.
It now does so for the payee too, and takes the mark from that line. `an_old_statement_gives_no_uetr_that_an_instant_payment_never_had` fails with the program from before, and replaces the tester's script.
A payee's old statement may now read earlier blocks, as a payer's did.

**A third fix.** The tag still showed as a UETR if the hold's block was pruned everywhere, or in a camt.054 if the index began between the hold and its accept. A camt.054 now reads the hold's line from the chain as a statement does.
Failing that, both take it from the inbox. Failing that too, the entry gives no UETR. The tests are `an_entry_has_only_its_true_uetr_although_the_index_begins_after_its_hold` and the two after it.
The last of them is an expected failure for the cost: such an entry then lacks a true UETR too. A mark in the accept's id would cure that for new payments. It was not built, since an accept that is sent alone gets its id from the client library.
