# An archive's index chose between two unrelated losses

**Found by** a model that tested the archive's readers on real processes.

**How it showed.** A network lost blocks twice, and the second recovery knew nothing of the first. The archiver noted the second and halted, but a reader without a checkpoint was still told that an undone payment had settled.
After the archiver had gone on with the standing chain, one copy of an old entry of the index brought that payment back. A damaged entry silently emptied a statement.

**Cause.** Between unrelated recoveries, readers believed the chain that the index's newest entry named. Nobody signs that entry.

**Fix.** Only the reader's checkpoint chooses. Without one, the other chain is a rival, so the reader is warned and the archive ends before the disputed blocks.

**What was rejected.** Believing the chain that the index has listed last would mend the first case. But nothing in an archive proves which of the two came later, so one added entry could still turn the answer.

**Test.** `only_a_checkpoint_chooses_between_two_recoveries_that_knew_nothing_of_each_other` failed before the fix.

**Cost.** From then on, readers of such an archive need a checkpoint for all later blocks, even if its index is right. `recover --archive` counts the given-up chain as a copy with a recovery that the decision lacks, until a recovery supersedes it.

**A bug that the fix caused.** A model that tried it found that `recover propose --archive` opened the archive under the genesis alone. After two unrelated losses it then named block 2 where the archive held block 10 of the standing chain,
so members might have given up payments that they could restore. The command now also opens the archive under the decision's own epochs, at the cost of a second survey.
`scripts/known-issues/mended/recovery_misses_an_archive_after_unrelated_losses.py` failed before that.
