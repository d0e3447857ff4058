# The file `epochs` lagged behind votes

**Found by** a model that read the code, and shown on real validators by another.

**How it showed.** Three of four validators recovered, on disks that took 8 s to replace a file. A payment settled on the new chain, and the power failed. One of the three then lost its data, and was started
beside the validator that had missed the recovery. `receipt` there called an undone payment settled. With quick disks the window is a few milliseconds.

**Cause.** A thread of its own wrote the file, and nothing waited for it. The old file was sound, so the validator attested the chain that it had helped to give up. The simulator writes the file at once, and so never showed this.
Also, a file that could not be replaced was removed without a sync, and stayed if that failed too.

**Fix.** The log's thread writes the file before it reports any later write as durable. No vote leaves before that, so whoever has sealed a block of an epoch remembers that epoch. If the file cannot be replaced, [the validator stops](a-failed-write-removed-the-file-epochs.md).

**Tests.** `no_vote_leaves_before_its_epoch_is_noted_beside_the_mark`, `a_file_that_cannot_be_replaced_is_kept_and_no_vote_leaves`, `a_validator_stops_if_it_can_neither_replace_nor_remove_the_file`.

**Cost.** The first vote of each epoch waits for two more syncs.

**What is left.** The count of accounts is still noted once a second, and a decision adds 65,536 for the rest. More would have to be opened while that one write hangs at every validator that later answers.
