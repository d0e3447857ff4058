# A drill doubted a true pause

**Found by** the quick banking drill, once, on a crowded machine.

**How it showed.** `progress` was broken by three lists that were told of a pause just after a loss. The currency was indeed paused.

**Cause.** The checker bears a pause out by the accounts of what the call has signed. Since version 4, a list reads the pause first and signs nothing, so that it binds no name. Its error did not say whose currency was paused either.
A list meets the pause only in the moment before the issuer resumes, so most runs pass.

**Fix.** The error names an account whose currency is paused, which also helps the sender of a file with many payers. The checker holds that account against its replay.

**Test.** `a_call_that_is_told_of_a_pause_that_has_ended` now doctors both forms of the answer.

**Cost.** The checker does not know whether the named account is one of the list's.
