# An archive showed undone payments until its archiver was set up again

**Found by** the model that wrote the archive, as a stated limit.

**How it showed.** After an accepted loss the archiver halted, and a reader without the new checkpoint was still told that an undone payment had settled.

**Cause.** Only an archiver that had followed the new chain could mark entries as given up.

**Fix.** An archiver that learns of a recovery which the archive lacks writes its proof under `recoveries/`, also just before it halts. Readers check that proof and leave out what it gives up.
An archive that no archiver reaches after the recovery still cannot know of it, and release 0.7.0 does not read those proofs.

**Test.** `what_a_recovery_gives_up_is_marked_and_never_overwritten` failed before the fix. It used to expect the undone payment, and now does so only with the proof moved away.

**Cost.** Each command lists one more folder. Standing blocks in the same object as an undone one are out of reach until an archiver has written them again.
