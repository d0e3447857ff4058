# An audit called an archive valid that had lost objects

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** On two cores the audit passed without an object of names that every later statement needed. It also passed without the genesis, older handoffs, or the last snapshot.

**Cause.** It read only what its executions needed, and those share their names.

**Fix.** It checks every snapshot in its span against the certified state, with all its names, and reads the handoffs and the genesis that the entries name. A snapshot is checked before it is restored, so false names cannot reach the other stretches.

**Test.** `an_audit_names_lost_objects_that_it_could_do_without` failed before the fix. A full object of names takes too many payments for it, so only the tester's script covers that case.

**Cost.** An audit downloads each snapshot twice.
