# A validator rejoined although the decision named it

**Found by** CI: `the_members_recover_from_a_backup_that_holds_a_snapshot_and_none_of_its_blocks` ended in epoch 3, not 2. It had done so once before, and a first fix readmitted a validator
whose copy of the decision comes after its certificate.

**Cause.** That validator still asked to rejoin as soon as it heard a quorum, a few milliseconds after the certificate. The request was ordered whatever came next, and ended the new epoch. Nothing was lost.
The cause was found by reading, and then shown in the simulator. The failed run left no logs.

**Fix.** After an epoch that a decision has opened, a validator waits 2 s before it asks. The failing test is unchanged.

**Cost.** A validator that the decision does not name votes 2 s later.

**Test.** `a_validator_whose_decision_comes_late_does_not_rejoin_beside_it` delivers the decision half a second late, and watches the epoch for 4 s more. It fails without the fix.
At first it replaced an older test of a late decision. A second model found that it no longer covered lost batches, or a decision that comes just as the epoch ends, so the older test is back beside it.
