# Python refused the receipt of a settled line whose block was pruned

**Found by** a model that tested the clients on real processes.

**How it showed.** `receipt(payer, name, line=N)` raised `Refused` with the cause `pruned` for any line but the first. Line 0 of the same submission gave `AlreadyFinal`, as the manual says.

**Cause.** The client turned to the results that the ledger keeps with a name only for line 0.

**Fix.** `Client::recall_line` finds the submission that holds any line, by counting the kept results.

**Test.** `scripts/known-issues/mended/python_receipt_of_a_pruned_line.py` fails with the client from before.

**What stays.** The ledger does not show which lines a program's submission held before version 3. A later line of such a name is still `pruned`, which is true.
