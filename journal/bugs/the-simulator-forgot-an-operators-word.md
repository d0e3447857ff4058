# The simulator forgot that a disk was vouched for

**Found by** a model that ran fresh seeds: 8200439 and 8200663 stalled with five validators under `raft`, each with one validator a report short.

**Cause.** The product was not at fault. A node that starts again within its process, from a downloaded snapshot, keeps what it knew: that its operator had
vouched for the disk, or that it had been voting. The simulator meant to do the same, but read the flag after it had taken it, and so always kept `false`.
In seed 8200663 the operator's word was lost at the first download. In 8200439 the validator had been voting, and lost that at its second.

**Fix.** The simulated process keeps the flag that its engine was given. No limit, workload or seed has changed.

**Test.** `an_operators_word_outlasts_the_start_from_a_downloaded_snapshot`. The fix costs nothing.
