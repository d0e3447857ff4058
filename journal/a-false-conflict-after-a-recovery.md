# A job was told `conflict` after a recovery that had undone nothing

**Found by** a model that read the code, and shown on real validators by another.

**How it showed.** A job was cut off, and the network then recovered with no loss. The user paid the job's refused lines, and ran it again to finish. It withheld the rest, and said that a recovery had undone it.

**Cause.** The [guard against paying refused lines twice](refused-lines-that-outlived-their-job.md) took any payment of them after a recovery for one that had outlived its job.

**Fix.** A payment whose id is tied to the era of its block was sent by a run that saw those refusals on this very chain. The guard passes over it.

**Rejected.** Passing over recoveries that accept no loss. Liars may have hidden a block from one of those.

**Test.** `a_job_is_finished_although_its_refused_lines_were_paid_after_a_recovery_that_kept_them`.

**What is left.** Refused lines that 0.5.0 sends have no tied ids, so the job still withholds the rest after those.
