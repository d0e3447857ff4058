# A loss dropped a retirement that was waiting for its epoch to end

**Found by** a model that read the code while it tested the core.

**How it showed.** A retirement got its receipt, and all machines went back to backups within the next 3 s. The leaver had its seat again, and no line of the decision said so.

**Cause.** The drafter took retirements only from the lost chain's handoffs, although the file `orders` held the motion's proof.

**Fix.** It also takes each proved retirement of the lost chain's last epoch. An earlier one is left to the handoffs, since an earlier loss may have let it lapse.

**Test.** `a_loss_keeps_a_retirement_that_was_waiting_for_its_epoch_to_end` failed without the fix.

**What is left.** New operator and validator keys have the same gap, and `orders` holds no proof of them. `known_bug_a_loss_undoes_an_operator_key_that_was_waiting_for_its_epoch_to_end` is its expected failure.
A cure needs two more subjects in that file, and a rule for keys that only replaced keys prove. We had no time to try it. The old key was in force until the blocks were lost, and each member is told to check that no `kept` line is missing.

**Cost.** None.
