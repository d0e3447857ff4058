# An archive that nobody has reached since a loss

**The problem.** An archive showed undone payments to a reader without the new checkpoint, if no archiver had written to it since the loss.

**Why no design ends it.** Take two runs that are the same up to the last write to the archive. In one the chain goes on, and in the other the members accept a loss that undoes the archive's last block. Nobody writes to the archive in either, so its bytes are the same.
A reader with the same checkpoint that reaches nobody else has the same input in both, and so gives the same answer. If it shows the block, it is wrong in the second run. If it does not, it never shows any block, since a loss can go back to any backup. It would then fail in the first run,
also once every validator is gone, which is what an archive is for.

An expiry date does not help. The loss can come a second after the last write, and an archive must be readable years later.

**What was avoidable.** The reader did not ask anybody else, although its folder usually lists the validators. It now asks them all for 2 s, and one proof of a recovery is enough. Each answer also gives the fingerprint of the checkpoint as of which it holds, which any member can compare with its own,
and the number of validators that were reached. `what_a_recovery_gives_up_is_marked_and_never_overwritten` removes the archiver's note, and sees the undone payment only once the validators' addresses are gone too.

We did not have `recover submit` write the note. The member that runs it seldom has the right to write to another's archive.

**What it costs.** A read waits 2 s if the folder lists validators that do not answer. Take `network.toml` out of the folder to ask nobody.

## A check by a model that did not write this

The proof holds, since the reader's whole input is the same in both runs. The avoidable part is fixed. On real processes, with the archiver stopped before the loss, a reader without a checkpoint called each of six undone payments `unknown`.
It did so too when only a suspended member's record admitted it. The reader asks no observer, and gives up on a line that needs over 2 s. Its answer then says that it has reached no validator.
