# The samples failed after a wrong key was mended

> Superseded by [Paying exactly once, in one place](../decisions/paying-exactly-once-in-one-place.md).

**Found by** a model that ran the Python sample on real processes.

**How it showed.** After a run with a wrong key, a run with the right one failed in the same way, and so did the first one after the payment's minute.

**Cause.** The samples sent their stored bytes, which the wrong key had signed. After the minute the clients had a block made to close it, but gave the answer from before that block.

**Fix.** The samples sign anew if the stored bytes are under another key, which the name makes safe. Both clients ask once more after closing the minute.

**Tests.** `test_the_service_pays_once_its_wrong_key_is_mended`, and `a_wrong_key_is_refused_for_good_by_the_first_call_after_its_minute` in both clients.

**Cost.** One more question after a refused submission's minute has closed.
