# An unnamed payment that was first tried under a fast clock hung for as long

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** The clock was a day fast for one call. Every repeat then ended as unknown, with `early`.

**Cause.** `pay_unnamed` stored a signing without comparing the clocks, and may sign anew only once that has expired.

**Fix.** Unless it has seen a recent block, it first asks for the validators' time. It signs nothing if more of them than can lie say that the id would be too early.

**Test.** `a_fast_clock_stores_no_signing_of_an_unnamed_payment`. It was seen to fail without the fix.

**Cost.** One more question before an idle client's unnamed payment.

**What is left.** If too few validators answer at that moment, the signing is stored as before. Stored bytes cannot be ended before their time, unless they have signed a fence.
