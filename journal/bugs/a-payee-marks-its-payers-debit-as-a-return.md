# A payee can mark its payer's debit as a return

**Found by** a model that tried version 4 on real processes.

**How it shows.** An accept with another digest and a return mark settles, and the payer's statement shows both. No amount is wrong.

**Cause.** Version 4 compares only the reference and the tag with those of the hold.

**It is open,** with no attempt yet. `scripts/known-issues/open/payee_marks_its_payers_debit_as_a_return.py` shows it.
