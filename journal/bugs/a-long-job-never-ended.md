# A job that took over a minute to send through one validator never ended

> Superseded in part by [Paying exactly once, in one place](../decisions/paying-exactly-once-in-one-place.md).

**Found by** a model that tested the payer's commands over a slow line.

**How it showed.** At 1 Mbit/s with `--validator 0`, each run of 200,000 lines stopped at the same 136,000.

**Cause.** All of a payer's parts were signed at the start. The job signed anew only on an `expired` that was proved, which one validator's
never is. A rerun spent its minute on sending the paid parts again.

**Fix.** The name makes it safe to sign anew on anybody's word, so the job does, as long as it gets on. A rerun sends no final part again,
unless it has only one validator's word for it, and then it takes the unfinished payers first. The lines in flight start at 20,000 and grow
only while answers are prompt, so many small payers do not expire in the queue either.

**Test.** `a_job_through_one_validator_signs_anew_when_its_ids_expire`.

**Cost.** A large job takes a few more round trips to reach its full rate.
