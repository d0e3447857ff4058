# Mending gave distant peers too little time

**Found by** a model that damaged a real validator's disk behind a slow line.

**How it showed.** With a round trip of 600 ms, a damaged page of names was never mended, and the validator executed nothing more.

**Cause.** Each peer had 500 ms, and a later answer was dropped although its digest proved it. The mender's pages, seeks, polls and surveys had a fixed second.

**Fix.** A page of names is taken from any peer that was asked for it, and the time between requests doubles with each round. The mender has one patience for all its waits. It doubles, up to 16 s, when all peers but the possible liars were late, and halves when more than can lie were prompt.

**Test.** `distant_peers_mend_a_page` failed without the fix. `a_damaged_oldest_snapshot_is_fetched_again_from_near_or_distant_peers` mends over a round trip of 1.5 s, but was not run with only the patience taken out.

**Cost.** After a validator has been cut off, silent peers take longer turns until the patience has come down again.
