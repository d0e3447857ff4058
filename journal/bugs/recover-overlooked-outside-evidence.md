# `recover` overlooked two kinds of outside evidence

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** It gave up an archive's and an observer's blocks without a word, if their chain had a later recovery but was shorter than the backups. It also refused the receipt of a single line.

**Cause.** It compared copies by their heights alone, and read only one of the two forms of receipt.

**Fix.** It compares copies by their handoffs, and reads receipts as `verify` does.

**Test.** `a_shorter_copy_is_lost_if_it_has_a_recovery_that_the_decision_lacks` and `the_receipt_of_one_line_counts_against_a_decision`. A run without the fix failed.

**Cost.** None is known.
