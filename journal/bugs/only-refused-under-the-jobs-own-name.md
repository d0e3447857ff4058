# `--only-refused` with the job's own name retried nothing

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** It reported the old refusals with exit status 1.

**Cause.** Any given name that the payers had used was taken for one under which release 0.4.0 had retried the lines.

**Fix.** The job's own name counts as not given.

**Test.** `a_retry_may_be_given_its_jobs_name_and_a_receipt_by_name_takes_no_index`. It was seen to fail with the program of 0.7.0.

**Cost.** None.
