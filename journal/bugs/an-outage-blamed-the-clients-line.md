# An outage blamed the client's line

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** With all validators down, a read's error told the user to check for a line of 1 Mbit/s.

**Cause.** Any arrival since the read began counted, even a refusal or the end of a connection.

**Fix.** The hint is given only if some attempt has waited for a second.

**What failed.** The first version also demanded that bytes were still coming. A line of 24 kbit/s then got no hint, and both scripts for receipts on slow lines failed.

**Test.** `a_read_that_all_turn_away_does_not_blame_the_clients_line`. It was seen to fail without the fix.

**Cost.** None.
