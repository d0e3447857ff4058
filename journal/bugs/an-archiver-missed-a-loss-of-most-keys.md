# An archiver did not halt after a loss that undid most keys

**Found by** a model that tested the archive on real processes. Release 0.7.0 has it too.

**How it showed.** The archiver ran on and wrote nothing, and readers were told that an undone payment had settled.

**Cause.** Only the members' decision proves such a recovery. An observer fetched decisions only for its own chain, and its note in the archive held none.

**Fix.** It fetches the decision of a recovery that it lacks, judges by that, and puts it into the note.

**Test.** `an_archiver_halts_and_warns_its_readers_after_a_loss_that_undoes_most_keys`. It failed with the fix taken out.

**What is left.** A loss that undoes most operator keys too needs the later keys' approvals, which validators [now store and show](a-running-client-after-undone-keys.md). Only a running client's use of them has a test. The bug stays if the decision's drafter knew nothing of those keys.
