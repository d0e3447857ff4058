# A decision that came a moment late

**Found by** a model, as a test that failed once on a loaded machine: the network was in epoch 3 after a recovery, not in epoch 2.

**Cause.** By reading, since that run left no logs. `recover submit` gives the decision to all validators at once, and a quorum can certify it within a millisecond or two. A validator that
committed that block before its own copy arrived was not readmitted by it, and had to end another epoch with a rejoin.

**Fix.** A validator keeps the id of the proposal that began its epoch, for as long as it has signed nothing there. If that turns out to be a decision which names this start, it votes.

**Test.** `a_decision_readmits_a_validator_that_has_seen_it_certified_first`.

**Cost.** One proposal id in memory. It was not timed.
