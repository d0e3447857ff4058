# Messages that were read long ago are listed as missing

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it shows.** With `keep_days = 7`, an upgrade or a new directory adds them to `/v1/iso20022/missing`.

**Cause.** The index reaches 36 days back, and is compared with an inbox of seven.

**Fix.** The list leaves out a line that is more than `keep_days` older than the newest letter, since its own letter may have been dropped.

**Test.** `scripts/known-issues/mended/iso_missing_lists_messages_that_were_read_long_ago.py` was an expected failure.

**Cost.** So old a message is not listed even if it has never come. The adapter still asks for it, so fast clocks lose none.

**A second fix.** The age now counts at the time of the comparison. A line that lacked its letter while that could not have been dropped stays on the list, however old it gets. `a_message_that_is_older_than_the_inbox_keeps_its_letters_is_missing` was the expected failure.

**What is left.** A new directory or the upgrade begins the comparison again, and the old line then leaves the list. The same test has that case as an expected failure. A cure needs a record of the dropped letters that lasts as long as the index.
The inboxes of 0.7.0 have none, so their read messages would be listed again. We weighed that and wrote no code for it.
