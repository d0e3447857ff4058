# A gap in the archive stayed although an archiver held its blocks

**Found by** the model that wrote the archive, as a stated limit. Another showed it on real processes of 0.7.0.

**How it showed.** An archive was restored from an old copy, and a new archiver was started before the old one. Blocks that the old archiver held were never written.

**Cause.** The index grows only at its end, so nothing could be listed between two entries.

**Fix.** Each gap can have a small index of its own under `fills/`. Every archiver reads the index backwards for gaps, for up to two seconds in each round, and writes what it holds of them.
Two machines' commits may end at different blocks, so a fill reaches into the next range, and readers drop the overlap.

**What was rejected.** Marking the later entries as given up and listing them again would move the archive's end back for a while. Waiting for an operator before any gap would leave new blocks unarchived.

**Test.** `each_archiver_fills_as_much_of_a_gap_as_it_holds` failed with the filling taken out.

**Cost.** After each start an archiver reads every entry once, as far back as its own blocks reach. Each gap costs it up to four lists in a round. Release 0.7.0 still sees the gap.
