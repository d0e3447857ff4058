# A kept copy of further payers

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that followed the changelog's advice to keep `data/further-payers` for a new disk.

**How it showed.** With its note, the copy was deleted at the first start if the network had ever changed a key, and the name paid twice. Without its note, it outlived an accepted loss, and an undone list was called paid.

**Cause.** The note names the last era before the copy's newest block. A history that had not got there yet was taken for another chain, and a copy without a note for this one. Either verdict was for the whole copy.

**Fix.** A copy that the history does not bear out is left alone until that reaches its newest block, or the revised rules. Then it is judged record by record. One from before the chain's first recovery is true, since chains part only there.
A later one is held against its block. Without the block, it goes only if the note shows that the chains have parted before it. So a recovery no longer removes the true names with the undone ones.

**Wrong guess.** The time of a record seemed enough to judge it, without a note or a block. But a recovery's block may have its parent's time, and older decisions are dated by one clock.

**What is left.** An undone name stays if its note is lost and the validator never holds the block at its height. That refuses a name, and pays nothing.

**Tests.** `a_copy_that_is_kept_for_a_new_disk_outlasts_its_way_through_the_eras` and `a_kept_copy_loses_only_the_names_that_a_recovery_has_undone`.

**Cost.** Once after such a recovery or a lost note, the validator reads the copy and the blocks of its later records.
