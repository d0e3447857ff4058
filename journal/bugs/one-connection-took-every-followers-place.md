# One connection took every follower's place

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** One client's 280 feeds made all other statements, audits and new observers fail with `busy`.

**Cause.** The places were one semaphore, which streams and digests shared.

**Fix.** A full pool takes a place back from the connection that holds the most. Followers, digests and streams of submissions each have such a pool.

**Test.** `a_new_follower_gets_a_place_of_the_connection_that_holds_them_all`. It was seen to fail without the fix.

**Cost.** A connection with more than its share must open an ended stream again, as the libraries do.

**A second step.** Shares went by connection, so a client with 64 connections could still hold every place. They now go by certificate, or by address without TLS, and then by connection.
`a_client_with_many_connections_leaves_a_new_follower_a_place` was seen to fail without that. Whoever has many admitted certificates counts as many clients.

**A newcomer with the same address or certificate** was still shut out if each of the 64 places had a connection of its own, as a model saw when it compared the replaced tests. Nothing tells those connections from 64 modest programs, so no share can help.
That is open, and `scripts/known-issues/open/feeds_beyond_the_places_end_as_busy.py` shows it.

**Turns were tried and undone.** A connection without a place got its own client's oldest, once that had been held for 2 s. A model that tested this saw 18 of 100 feeds end with `busy`, as many as before.
The first guess was that ousted followers came straight back and used up all turns. With turns spread evenly, 19 of 100 ended. A quiet feed drops its stream after a second and opens a new one at once, so its place never grows old enough,
and those that wait after `busy` lose the race for it. Turns thus only interrupted long reads. A queue for the places was weighed, and not built. A wait of 2 s would only move the limit to about 190 quiet feeds.
It would also make a full observer look silent, where its `busy` now sends a feed to another source at once.

**An ended stream** is less than release 0.7.0 gave a program that does not open it again. With a fixed number of places, a newcomer can get one only from a running stream, so this is the price of the fix. `known_bug_a_new_follower_ends_a_running_stream` shows it.
