# A recovery dropped the fill of a gap

**Found by** a model that tested [the filling of gaps](a-gap-in-the-archive-was-for-good.md) on real processes. That fix caused it, and no release had it.

**How it showed.** A gap was filled, and its last holder pruned. A loss then gave up the entry after the gap, and the archive lacked those blocks again, although they stood.

**Cause.** A fill's folder is named after the entries on both sides, so the next entry got an empty one.

**Fix.** An archiver that finds a gap beside given-up entries lists their fill again, as far as it stands. Naming a fill by its start alone was rejected, since a loss can undo a part of the fill too.

**Test.** `a_fill_outlasts_the_given_up_entry_that_left_its_gap`. It failed with the fix taken out.

**Since then.** Readers [find objects without the index](a-false-index-changed-answers.md), so nothing needs to be listed again, and that code is gone. The test now demands the blocks at once.
