# `bench` called its retries unsent

**Found by** a model that read the change which added `declare_unsent`.

**How it showed.** Only in the code: the receipt of a deliberate retry was taken without the witnesses, so `bench` measured less than a real retry waits.

**Cause.** Every submission of the schedule was declared, although a retry's bytes have been sent.

**Fix.** Workloads and traces mark their retries, and those are not declared.

**Test.** `a_retry_repeats_an_earlier_submission_and_refusals_take_their_shares` checks the mark. No test watches the question itself.

**Cost.** A retry waits a round trip to the witnesses.
