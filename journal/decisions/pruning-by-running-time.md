# Pruning by running time

**Problem.** The age of history was measured in block time. When the validators and one payer ran an hour fast for a single payment, every
validator deleted a block that was 207 seconds old, although it was to keep 3,000 seconds.

| Option | Verdict |
|---|---|
| Also compare with the wall clock | It fails while the clocks are still wrong, which is when block time leaps. |
| Count at most a few seconds between two blocks | It needs a new sum in every snapshot, and an idle network would hardly age. |
| Count from the process's start | A validator that restarts more often than it prunes would never prune, and pruning could not free a full disk. |
| **Record running time on disk** | Chosen. |

`replica/src/tenure.rs` keeps up to 250 pairs of a height and a running time. It drops the pair whose loss matters least for its age. A test
over 20,000 steps shows that no age is overstated, and none is more than a tenth short.

**Cost.** A validator keeps up to a tenth more history than it must, and writes 4 KiB four times a second without a sync. After an upgrade, or
if the file is lost, all history counts as new, so the disk may hold twice the usual amount once.

Two tests on real processes made days pass by setting the clocks forward, and expected pruning. That is the fault itself, so they now keep one
second of history.
