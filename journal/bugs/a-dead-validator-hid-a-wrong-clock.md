# A validator that was down hid a wrong clock

**Found by** a model that tested wrong clocks on real processes.

**How it showed.** The validators' time was 40 s ahead of the caller's, and one validator was down. `hold place` failed with "validator 6 cannot be used: Connection refused".

**Cause.** The client counted a validator with another time as one that it could not reach. Among those it named whichever had failed last.

**Fix.** Another time now counts as an answer, and is the error if more validators give it than can lie. Among validators that cannot be used, the client names the reason that most share, so one that is down does not hide a wrong genesis or certificate either.

**Tests.** `a_validator_that_is_down_does_not_hide_that_the_clocks_differ` failed without the fix.

**Cost.** None.
