# An old balance from a chain that was given up

> Superseded in part by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** a model that looked for the mistake of [the cut-off witness](a-liar-and-a-cut-off-validator-as-witnesses.md) elsewhere.

**How it showed.** After an accepted loss, a liar kept its old machine running beside an honest validator that had missed the recovery. `balance --height` gave the undone
balance in 12 of 20 runs, although the client reached every validator and had learnt of the recovery.

**Cause.** A balance that is too old for a proof takes f + 1 equal words. News of a recovery makes a client ask again, which a proof of the old chain then fails. But words were taken
again from the same two validators.

**Fix.** Once a client knows of a recovery, a word on an old state or on a digest of movements counts only from a validator that has just named that recovery. `not_found` at a given height
now takes the question about recoveries too. Latest reads and names need a quorum's word at the validator, which one that is cut off cannot get. Python reads no old states.

**Test.** `the_liars_and_one_that_has_missed_a_recovery_give_no_old_balance`.

**Cost.** A round trip more for each such read, on a network that has had a recovery.
