# A fork was taken for a missed recovery

**Found by** a model testing the core, with more liars than the protocol allows for.

**How it showed.** Two validators had committed rival blocks. The one with the shorter chain halted as if it had missed a recovery, and kept no certificate. The runbook then told its
operator to rejoin, and not to raise the alarm.

**Cause.** Any certified chain that passed the newest block by gave that halt.

**Fix.** It is a missed recovery only if a decision certifies the rival. Otherwise it is a fork, and the record holds both certificates. If the validator's own is from before its start,
it is read from the log.

**Tests.** `a_certified_rival_of_the_newest_block_is_a_fork_unless_a_decision_certifies_it`. The simulator's `a_validator_halts_when_a_certified_chain_passes_its_newest_block_by`
had required the wrong message, and now requires the right one.

**Cost.** One read of the log, only when a validator halts.
