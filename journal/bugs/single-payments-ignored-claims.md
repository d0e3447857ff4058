# A single payment ignored a list's claims

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A file was killed half way. An invoice that it had paid was moved to a payer that it had not reached, and `pay` paid it again under the same name. Two versions of a list also both paid if one went through `pay` while the other was claiming. A dry run passed a file whose name another had claimed.

**Cause.** Claims are names of their own, and only a list that was itself claiming read them. A list read its real name once, before its claims.

**Fix.** `pay`, and so every command that pays one line, first reads its payers' claims and judges them as a list does. A dry run makes the same call. A list reads its name again after claiming, whether it has won or lost.

**Test.** `a_lists_claims_bind_single_payments_and_dry_runs` and `a_list_heeds_a_single_payment_that_comes_between_its_reading_and_its_claims`. Both were seen to fail without the fix.

**What was rejected.** If `pay` made claims, each call would waste one of the 10,000 names that an account may waste in a day, and could not issue or cancel in a pause.

**Cost.** Each `pay` waits for one read by the witnesses before it signs. Concurrent calls share those reads. In a stall that outlasts its timeout, `pay` now sends nothing and fails with `Unavailable`.

**What is left.** A payment that reads no claim, and is then included after the list's second reading, still pays beside that list. So do raw submissions and clients of 0.7.0. Only the ledger can close that, in [version 4](../decisions/what-version-4-must-change.md).
