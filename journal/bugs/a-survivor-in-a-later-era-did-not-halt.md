# A survivor with given-up blocks did not halt after a second recovery

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A loss went back over several epochs while a founder was off. That founder came back, linked to all its peers, and stayed `recovering` for good.

**Cause.** It judged its own chain by its position. Its era began beyond the last epoch of the standing chain, and so passed as lying ahead.

**Fix.** It compares its handoffs with those of the standing chain.

**Test.** `one_peers_proof_halts_a_survivor_whose_era_began_beyond_the_epochs_that_stand`. A run without the fix failed.

**Cost.** None is known.
