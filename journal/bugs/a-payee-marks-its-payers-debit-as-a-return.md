# A payee could mark its payer's debit as a return

**Found by** a model that tried version 4 on real processes.

**How it showed.** An accept with another digest and a return mark settled, and the payer's statement showed both. No amount was wrong.

**Cause.** Version 4 compared only the reference and the tag with those of the hold.

**Fix.** The second of a hold's two hashes covers its tag, its digest and its return mark together.

**Rejected.** A hash for each would let an answer leave out just one of them. But a hold's cell has only 16 free bytes, and a payee could find a match for a hash of 42 bits.

**Test.** `an_answer_has_its_holds_digest_and_return_mark_or_no_identity` also shows the fault in version 3, and was seen to fail without the fix. `scripts/known-issues/mended/payee_marks_its_payers_debit_as_a_return.py` was the expected failure.

**Cost.** A program's own answer that copies a hold's tag must copy its digest and return mark too. The libraries, the command and the adapter always did.
