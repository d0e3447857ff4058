# The advice for withheld lines named one payer of several

**Found by** a model that read the code.

**How it showed.** `submit` withheld two payers' lines [after a recovery](refused-lines-that-outlived-their-job.md), named one receipt, and said to pay the others under a new name. That would pay the second payer's lines twice.
The manual also said to rerun such lines, which never sends them.

**Cause.** The command kept one message for each payer, that of its last name, and printed the first payer's. It spoke only of part 0.

**Fix.** One message lists every payer and name, and says to read all parts.

**Test.** `the_advice_for_withheld_lines_names_every_payer_and_name_that_may_have_paid_them`.

**Cost.** A longer message.
