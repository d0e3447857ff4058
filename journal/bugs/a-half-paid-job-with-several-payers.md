# A half-paid job with several payers could not be finished after the upgrade

**Found by** the models that built version 3, and listed as a known issue of release 0.7.0.

**How it showed.** A program had sent half of a list under an older release, in submissions with several payers. Its rerun ended with `unfinished_at_upgrade`, for good.

**Cause.** The client read each payer's parts up to the first gap in their numbers. A payer that had shared submissions could have led a later part, so the client could not tell which lines were open.

**Fix.** The old ledger took a part only if its first payer had a record of the part before. So the client follows the receipts: for each part, it asks every payer in it for the next one.
If those parts hold just each payer's first lines, the others are paid under `NAME+rest`.

**A wrong guess.** At first it gave up if version 1 had lasted a week beyond the job. That holds for nearly every old network, and the search for a receipt already allows for it.

**Test.** `a_half_paid_job_whose_submissions_had_several_payers_is_finished_after_the_upgrade` was the expected failure. `a_part_that_follows_a_gap_in_its_payers_records_is_not_paid_again` has a sample that validators of 0.6.0 wrote, and fails if the client asks for no next part.

**A test that demanded the bug.** `lists_that_a_program_sent_under_the_old_release_are_reported_as_they_were_paid` runs the same file, and failed in CI after the fix because it still demanded the refusal. It now demands that each line is paid once, and that the first half keeps its old results.

**Cost.** Each run of such a job reads all its old receipts again.

**What is left.** An old record has only a hash of its part, so nothing shows a pruned part's payers and lines. A program may have cut its list in any way.
`a_half_paid_job_whose_pruned_submissions_had_several_payers_is_finished_after_the_upgrade` is expected to fail.
