# A `conflict` that was not final

**Found by** a model that tested the payer's commands on real processes.

**How it showed.** Two files started at once under one name, and one was long, or was killed and run again. Both got `conflict`. One was
sent under a new name, as advised, and paid. Its first command, run again, paid it once more.

**Cause.** The job that is ahead can see that only by its rival's second claims. When those did not come in time, it reported a loss. Its
claims stayed, so its next run won.

**Fix.** A job's standing has three values. It is behind only if no further claim could change that, and `conflict` needs that or the
rival's payment. A timeout is `undecided`, exit 3. A job also takes its second places after every 16,384 first ones, so the wait for a rival
no longer grows with that rival's length.

**Test.** `a_file_whose_rival_was_killed_while_it_claimed_is_told_conflict_only_if_it_can_never_pay`, and
`a_job_is_behind_only_if_no_further_claim_can_change_that`, which tries every state of three jobs at three payers.

**What failed.** We first meant to let a job that times out withdraw for good. But it may be the one that is ahead, and then neither file
pays.

**Cost.** One more commit for every 16,384 payers. A file whose rival is killed while it claims, and never run again, can stay `undecided`;
the message says that it then needs another name.
