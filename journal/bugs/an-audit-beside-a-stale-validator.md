# An audit called a sound chain not valid, beside a stale validator

**Found by** a model that read the audit, as a lead. It showed at the first try.

**How it showed.** Of four validators, one had missed a recovery and a liar showed its old machine. `audit` exited with 1 and `"valid": false`, whichever chain was longer, and also without a quorum.

**Cause.** It took f + 1 flaws, or f + 1 other blocks, to include an honest validator's. But an honest one that has missed a recovery serves the chain that was given up, and so made the liars' word enough.

**Fix.** A validator counts against the chain only if it then signs that it knows the last recovery, as for old balances and movements. The audit first asks all of them for their recoveries, since without a quorum it
could have audited the given-up chain and blamed the honest. If it learns of a later one on the way, it ends with "not now". A certified fork, or a certified block that executes differently, still needs nobody's word.

**Test.** `a_liar_and_a_validator_that_has_missed_a_recovery_do_not_fail_an_audit`.

**Cost.** One more question to each validator, beside that for its status.
