# A job was told `conflict` after a recovery that had undone nothing

> Superseded by [Paying exactly once, in one place](../decisions/paying-exactly-once-in-one-place.md).

**Found by** a model that read the code, and shown on real validators by another.

**How it showed.** A job was cut off, and the network then recovered with no loss. The user paid the job's refused lines, and ran it again to finish. It withheld the rest, and said that a recovery had undone it.

**Cause.** The [guard against paying refused lines twice](refused-lines-that-outlived-their-job.md) took any payment of them after a recovery for one that had outlived its job.

**Fix.** A payment whose id is tied to the era of its block was sent by a run that saw those refusals on this very chain. The guard passes over it.

**Rejected.** Passing over recoveries that accept no loss. Liars may have hidden a block from one of those.

**Test.** `a_job_is_finished_although_its_refused_lines_were_paid_after_a_recovery_that_kept_them`.

**Release 0.5.0** ties no ids. So the guard also passes over a payment whose job digest is that of just the lines whose refusals this chain holds. The test is `a_job_is_finished_although_an_earlier_release_paid_its_kept_refusals`.

**Mended lines, or only some.** The guard now reads that payment. It passes over it if each line stands for a kept refusal: it is unchanged, or has its reference, and no open line has that one.
A count would not do, since the user may have left a kept refusal out and paid an undone one.

**Where that does not decide,** nothing can. In one run the last line was never sent, and the user mends a kept refusal. In another the last line was refused, is mended to the same bytes, and was undone.
The chains are the same, and a recovery's block does not show whether liars could have hidden one. So the job sends nothing more for that payer. It used to call those lines `conflict`, which says that they are unpaid,
also where one had been paid. They are now `unknown`, with exit status 4.

**Their tests.** The two after that one, and `lines_that_a_mended_one_may_stand_for_are_unknown_and_no_conflict`. **Cost.** A receipt for each such payer.
