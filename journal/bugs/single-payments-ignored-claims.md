# A single payment ignored a list's claims

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A file was killed half way. An invoice that it had paid was moved to a payer that it had not reached, and `pay` paid it again under the same name. Two versions of a list also both paid if one went through `pay` while the other was claiming. A dry run passed a file whose name another had claimed.

**Cause.** Claims are names of their own, and only a list that was itself claiming read them. A list read its real name once, before its claims.

**Fix.** `pay`, and so every command that pays one line, first reads its payers' claims and judges them as a list does. A dry run makes the same call. A list reads its name again after claiming, whether it has won or lost.

**Test.** `a_lists_claims_bind_single_payments_and_dry_runs` and `a_list_heeds_a_single_payment_that_comes_between_its_reading_and_its_claims`. Both were seen to fail without the fix.

**What was rejected.** If `pay` made claims, each call would waste one of the 10,000 names that an account may waste in a day, and could not issue or cancel in a pause.

**Cost.** Each `pay` waits for one read by the witnesses before it signs. Concurrent calls share those reads. In a stall that outlasts its timeout, `pay` now sends nothing and fails with `Unavailable`.

**The rest.** A payment that read no claim, and was included after the list's second reading, still paid beside that list. So did raw submissions and clients of 0.7.0. From [version 4](../decisions/what-version-4-must-change.md) on, the ledger holds every first cut against the claims, and `pay` reads them only after a refusal. `the_ledger_heeds_a_lists_claims` was the expected failure.

**A wrong guess.** The design let in any job with a claim of its own. A list that had lost holds second claims, so its lines would have paid through `pay`. A whole job must therefore be ahead by the clients' own rule, which `a_job_in_one_submission_is_included_only_if_its_claims_have_won` shows. The ledger pays two more look-ups for each payer of a first cut.
