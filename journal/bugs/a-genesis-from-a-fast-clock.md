# A genesis that was drafted on a fast clock made every payment expire

**Found by** a model that tested wrong clocks.

**How it showed.** The drafter's clock was an hour fast. Nothing showed that, and the network paid nothing for an hour.

**Cause.** No block is older than the genesis, and no step showed or checked its time.

**Fix.** `genesis check` and `sign` show the date, and `sign` refuses one that is over 30 s ahead of the signer's clock.

**Test.** `a_genesis_from_a_fast_clock_is_not_signed`.

**Cost.** A signer whose own clock is slow must set it, or wait.
