# A quorum of old machines overruled the newest checkpoint

**Found by** a model that tested the core on real processes. Release 0.7.0 has it too.

**How it showed.** The members recovered twice, and the second recovery knew nothing of the first. The first one's machines ran on. A client with the second one's checkpoint reached only those, called an undone payment settled, and paid a name again.

**Cause.** Between two unrelated recoveries, a client went over to whichever had a live quorum, even if that gave up the recovery in its own checkpoint.

**Fix.** It now refuses such a chain, and says that the checkpoint must be replaced if that recovery is the later one. Nothing in the two chains tells which is later, so only the operator can choose.

**Test.** `no_live_quorum_overrules_the_recovery_that_a_checkpoint_holds` failed without the fix.

**Cost.** After an unrelated recovery, a client with the earlier one's checkpoint gets no answers until it has the new one, which the runbook hands out anyway. An observer with that checkpoint serves nothing, and halts only once it has the new one.
