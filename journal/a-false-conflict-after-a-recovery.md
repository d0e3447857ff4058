# A job was told `conflict` after a recovery that had undone nothing

**Found by** a model that read the code, and shown on real validators by another.

**How it showed.** A job was cut off, and the network then recovered with no loss. The user paid the job's refused lines, and ran it again to finish. It withheld the rest, and said that a recovery had undone it.

**Cause.** The [guard against paying refused lines twice](refused-lines-that-outlived-their-job.md) took any payment of them after a recovery for one that had outlived its job.

**Fix.** A payment whose id is tied to the era of its block was sent by a run that saw those refusals on this very chain. The guard passes over it.

**Rejected.** Passing over recoveries that accept no loss. Liars may have hidden a block from one of those.

**Test.** `a_job_is_finished_although_its_refused_lines_were_paid_after_a_recovery_that_kept_them`.

**Release 0.5.0** ties no ids. So the guard also passes over a payment whose job digest is that of just the lines whose refusals this chain holds. The test is `a_job_is_finished_although_an_earlier_release_paid_its_kept_refusals`.

**What is left.** If 0.5.0 sent them mended, or only some, nothing says which lines they stand for. A count would not do, since the user may have left a kept refusal out and paid an undone one. The job then withholds the rest:
`known_bug_a_job_is_withheld_once_an_earlier_release_has_paid_its_kept_refusals_as_mended`.
