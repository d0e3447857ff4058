# A receipt that was out of reach was called pruned

**Found by** a model that read the command's code. It was not shown on real processes: the validators must answer about the name, and then fail to give its receipt.

**How it would show.** A rerun with `--receipt` gave the first result, said that the receipt was pruned, wrote no file and exited with 0, whatever had kept the receipt away.

**Cause.** `first_result` threw the error away.

**Fix.** The result keeps it. Only a receipt that is pruned is passed over. Otherwise the command prints the result and exits with 4 and `output_lost`, so a script runs it again.

**Test.** `a_receipt_that_could_not_be_fetched_is_not_taken_for_pruned`. The fix costs nothing.
