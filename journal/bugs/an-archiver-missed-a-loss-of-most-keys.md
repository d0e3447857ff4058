# An archiver did not halt after a loss that undid most keys

**Found by** a model that tested the archive on real processes. Release 0.7.0 has it too.

**How it showed.** The archiver ran on and wrote nothing, and readers were told that an undone payment had settled.

**Cause.** Only the members' decision proves such a recovery. An observer fetched decisions only for its own chain, and its note in the archive held none.

**Fix.** It fetches the decision of a recovery that it lacks, judges by that, and puts it into the note.

**Test.** `an_archiver_halts_and_warns_its_readers_after_a_loss_that_undoes_most_keys`. It failed with the fix taken out.

**Both kinds of keys.** Validators now [store the later keys' approvals](a-running-client-after-undone-keys.md), which covers a loss that undoes most operator keys too. `an_archiver_halts_and_warns_its_readers_after_a_loss_that_undoes_keys_of_both_kinds` was written afterwards, and passed at once.

**What is left.** The bug stays if the drafter knew nothing of the later keys.
