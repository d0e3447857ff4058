# A timeout of `Duration::MAX` panicked the caller

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** The first call panicked.

**Cause.** Several calls add the timeout to an instant.

**Fix.** A client caps its timeout at a hundred years, in the two places that set it.

**Test.** `a_call_may_have_an_endless_timeout`. Without the fix it was seen to hang, so it now has a limit of its own.

**Cost.** None.
