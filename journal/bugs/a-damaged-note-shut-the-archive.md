# A needless, damaged note shut the whole archive

**Found by** a model that tested [the notes of recoveries](an-archive-showed-undone-payments.md) on real processes. That fix caused it, and no release had it.

**How it showed.** One cut object under `recoveries/` stopped every reader, although the index had long recorded that recovery.

**Cause.** Readers opened every note.

**Fix.** A note is named after its recovery, and readers pass over those that the index holds.

**Test.** `what_a_recovery_gives_up_is_marked_and_never_overwritten` now damages the note. It failed without the fix.

**Since then.** Any other damaged note still stopped readers, and anybody could add one. Readers now pass over it with a warning, and archivers write each note twice. `one_damaged_note_brings_no_undone_block_back` tests that.
