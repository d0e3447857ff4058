# An unread message rejected paid transactions

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A settled message that was repeated as `text/plain` got the group status `RJCT`. So did a paid transaction beside one that could not be decoded.

**Cause.** The route rejected what it had not read.

**Fix.** Such a reply has a reason and a note, and no status. A note beside `RJCT` would have done nothing for a program.

**Test.** `a_message_that_was_not_read_gives_no_status_of_its_transactions` in `paying/adapter/verdicts.rs`.
