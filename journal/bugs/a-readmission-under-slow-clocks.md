# A readmission under wrong clocks stalled the next restart

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** After a recovery under slow clocks everything paid. After a clean restart, every validator took its disk for a restored one.

**Cause.** A readmitted validator took its next serial number from the clock. Its mark still held a higher one, from an earlier readmission.

**Fix.** The serial number passes that of the mark too.

**Test.** `a_validator_that_was_readmitted_under_slow_clocks_votes_after_a_restart`. A run without the fix failed.

**Cost.** None is known.
