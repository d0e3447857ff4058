# An archive showed undone payments until its archiver was set up again

**Found by** the model that wrote the archive, as a stated limit.

**How it showed.** After an accepted loss the archiver halted, and a reader without the new checkpoint was still told that an undone payment had settled.

**Cause.** Only an archiver that had followed the new chain could mark entries as given up.

**Fix.** An archiver that learns of a recovery which the archive lacks writes its proof under `recoveries/`, also just before it halts. Readers check that proof and leave out what it gives up.
An archive that no archiver reaches after the recovery still cannot know of it, and release 0.7.0 does not read those proofs.

**Test.** `what_a_recovery_gives_up_is_marked_and_never_overwritten` failed before the fix. It used to expect the undone payment, and now does so only with the proof moved away.

**Cost.** Each command lists one more folder.

**Observers and `recover`.** At first they did not read the notes. An observer now takes only what stands, and `recover` counts a noted recovery as a copy. `neither_a_new_observer_nor_a_second_recovery_passes_over_it` fails with the program from before that.

**A loss that undid the replacement of most keys** leaves a note that thieves of the old keys could write too, so readers at first ignored it. A reader without a checkpoint now ends before the blocks that such a note disputes, and says why.
That gives thieves nothing, since they could already show such a reader a whole false chain. `a_note_of_a_loss_that_undid_the_replacement_of_most_keys_puts_the_later_blocks_in_doubt` was an expected failure before.

**What is left.** An archive that no archiver has reached is byte for byte what it would be without the loss, so no reader can mend that. It has an expected failure.
