# An entry with a far snapshot ended all snapshots

**Found by** a model that tested the newest code on real processes. Release 0.7.0 has it too.

**How it showed.** Somebody without a key added an entry that named a snapshot at height 2^60. Archivers copied that into every later entry and added no snapshot again, and the audit said valid.

**Cause.** Nothing compared a snapshot's height with the end of its entry, or with the snapshot before.

**Fix.** The audit refuses both. Archivers and readers pass over such a reference, and take that of the entries before.

**Test.** `an_audit_refuses_a_snapshot_that_lies_beyond_its_entry_or_goes_back` and `a_snapshot_that_lies_beyond_its_entry_hides_no_other` failed before the fix. Only the tester's script covers the archiver's next snapshot.
