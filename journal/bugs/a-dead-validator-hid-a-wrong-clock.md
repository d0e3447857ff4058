# A validator that was down hid a wrong clock

**Found by** a model that tested wrong clocks on real processes.

**How it showed.** The validators' time was 40 s ahead of the caller's, and one validator was down. `hold place` failed with "validator 6 cannot be used: Connection refused".

**Cause.** The client counted a validator with another time as one that it could not reach. Among those it named whichever had failed last.

**Fix.** Another time now counts as an answer, and is the error if more validators give it than can lie. Among validators that cannot be used, the client names the reason that most share, so one that is down does not hide a wrong genesis or certificate either.

**The same in a stall.** While the network waited for more clocks, `hold place` sent its hold, and ended in `unknown` with "validator 1 has not answered". A validator in which no submission can get a block now counts as not ready.
So the command waits for its timeout, sends nothing, and names the clocks.

**Tests.** `a_validator_that_is_down_does_not_hide_that_the_clocks_differ` and `a_payer_is_told_that_the_network_waits_for_its_clocks` failed without the fixes.

**Cost.** In such a stall, as in one without a quorum, a rerun of a command that has settled waits too. `receipt` still gives its result.
