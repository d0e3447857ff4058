# An observer began an archive with a chain that had been given up

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** After an accepted loss, an observer with undone blocks was restarted with `--archive`. `receipt --archive` then called an undone payment settled.

**Cause.** The archiver's first round raced the observer's first look at the network, and nothing that a look had shown ever held the archiver back.

**Fix.** It writes nothing before a look has ended, or while its sources show a recovery that it lacks. A new archive also needs a quorum's fresh proof.
An existing archive goes on without one, since it may be about to hold the last copy.

**Test.** `a_chain_that_was_given_up_begins_no_archive_even_where_no_validator_answers` failed with the fix taken out.

**Cost.** No archive can be begun while the network is stalled. A new observer archives nothing until it has caught up with the newest recovery.
The validators that are absent in a stall may have taken part in a recovery, so no answer of the others can replace the proof. `known_bug_a_new_archive_cannot_begin_during_a_stall` shows that cost.
