# An interrupted recovery forced the members to accept a loss

**Found by** a model that tested the core on real processes, in two random runs and then with a script. Release 0.7.0 has it too.

**How it showed.** A validator that the quorum needed was restarted while a decision without loss was being sealed. The next draft said that nobody had its own disk, so the members had to accept a loss. That undid nothing, but paused every currency.

**Cause.** A validator stops voting once it has sealed a decision, and its status then looked like that of one with a lost disk.

**Fix.** Its status now says that it follows only for that reason, and the drafter counts it. It is as good a witness as before: its seal of the decision extends all its earlier seals, and it has voted in no later epoch.
A sealer of a loss is not counted, since only another loss can build on that.

**Test.** `the_sealers_of_an_interrupted_recovery_still_have_their_own_disks` failed without the fix.

**What is left.** A restart forgets this, since the log has one record for every reason not to vote, and release 0.7.0 must read that log after a step back. A restarted validator would also have to ask its peers whether its disk is current, which one that follows does not do.
`known_bug_a_sealer_of_an_interrupted_recovery_counts_as_a_lost_disk_once_it_restarts` shows it.
