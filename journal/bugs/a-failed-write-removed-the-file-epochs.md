# A failed write removed the file `epochs`

**Found by** a model that read the code, and shown on a real validator by another, with a folder in the place of `epochs.draft`.

**Cause.** An old file must not vouch for a chain that its validator has since helped to give up, so one that could not be replaced was removed. A full disk was enough for that.
The file may be the last record of a lost chain's keys and account numbers, and the docs promise that only damage removes a file.

**Fix.** [No vote leaves before its epoch is in the file](the-file-epochs-lagged-behind-votes.md), so the old one stays true if the validator stops. It now does, as after any other failed write.

**Test.** `a_file_that_cannot_be_replaced_is_kept_and_no_vote_leaves`. It replaces a test that demanded the removal.

**Cost.** A validator that cannot write beside its mark stops, where it went on voting.
