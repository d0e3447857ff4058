# An unused decision vouched for keys that were replaced later

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A thief had three replaced validator keys carry out an old, unused decision. Validators with a newer checkpoint halted, and a client showed the false block.

**Cause.** Any decision with the right round and keys passed for the members' wish to go back to those keys.

**Fix.** The decision must have the recovery's base, accept a loss, and name every key and the set of members that it undoes. One that follows a recovery which the checker has missed counts too, or a second recovery without loss would leave old machines running.
A model that read the code found a second way, which needs no decision: keys that a loss had undone could supersede that loss, since present keys had sealed the handoff to them. A handoff that was given up no longer counts.

**Test.** `a_decision_brings_back_only_the_keys_that_it_says_it_does`, `a_decision_vouches_for_no_other_blocks_than_its_base` and `keys_that_a_loss_has_undone_cannot_supersede_it`. A run without the fix failed.

**Cost.** If a loss undoes most keys and its drafter knew of only some, a checker that knows them all needs the new checkpoint.

**What is left.** An unused decision that really does undo those keys stays dangerous, until one more validator key or most operator keys are replaced.
