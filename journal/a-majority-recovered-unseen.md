# A majority recovered, and the rest never knew

**Found by** two models, one checking clients' histories and one testing recoveries.

**How it showed.** A network leaves `raft`. Four of seven validators restore backups from before that, and accept the loss. The other three, cut off from them,
went on calling an undone payment settled.

**Cause.** The decision ended a crash epoch, so a majority sealed it. The three were in a Byzantine epoch, and took themselves to be too many to have all missed a recovery.

**Fix.** A decision takes a Byzantine quorum of seals in any epoch. Its round says so, which lets the recoveries of older releases verify as they did.

The finder's script had four of seven recover. It was changed to require that four are refused, and then to recover with five.

**Test.** `a_recovery_in_a_crash_epoch_takes_a_byzantine_quorum_unless_an_older_release_made_it`.

**Cost.** A recovery under `raft` needs 33 of 49 validators running, not 25. They may run on empty disks, and 33 members had to approve it already.
