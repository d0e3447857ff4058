# New disks at a switch out of raft (not mended)

**Found by** a model that was testing the core, on release 0.5.0.

**How it shows.** Two of five validators lose their disks under `raft` while the chain waits at a switch to `pbft`. They come back empty and help to certify the
last block. The new epoch then has three voters of the four that it needs, and cannot order their rejoins. The members' decision to recover gets it going.

**Cause.** A validator without its disk cannot know that it did not already vote in the new epoch.

**What was weighed**, on paper only.

- Readmit whoever seconded the last block. The certificate may have existed before, on the lost disks alone, and the validator would then sign twice.
- Ask the peers with disks whether the new epoch has begun. There are fewer than 33, and in that epoch 16 of them may lie.
- Trust the epoch in a mark file that has survived. That is sound only for a mark that was never made anew, which the file does not record. It would not help a new machine.
- Order the rejoins before the last block. The switch is at a fixed height, so that needs a new version of the ledger.

The manual now names the case and the way out.
