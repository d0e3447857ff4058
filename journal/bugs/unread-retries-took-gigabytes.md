# Unread answers to retries took gigabytes

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** One connection sent 1,000 settled submissions again on each of several streams, and read no answer. The validator grew by 2.5 GB, and reported a few MB.

**Cause.** Each answer held its own copy of a finality, which takes up to 150 KB after a catch-up. Nothing counted those bytes.

**Fix.** Every proof that waits for a client now passes through its connection's `HeldFinalities`, which shares equal finalities and charges each to the connections' room. A retry or a look-up is answered `busy` once they take a quarter of the free room. The cache of recent finalities is bounded in bytes too.

**What was weighed or tried.** Doing a retry's work only when its stream can take the answer would let one reader stall the thread that serves all retries.

**Test.** `the_finalities_of_unread_answers_count_against_their_connection` found 9.7 MB waiting in a room of 12 MiB before the fix.

**Cost.** Each answer takes one more uncontended lock. A client that sends retries of many commits faster than it reads must send some again.
