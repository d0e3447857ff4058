# One connection took every follower's place

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** One client's 280 feeds made all other statements, audits and new observers fail with `busy`.

**Cause.** The places were one semaphore, which streams and digests shared.

**Fix.** A full pool takes a place back from the connection that holds the most. Followers, digests and streams of submissions each have such a pool.

**Test.** `a_new_follower_gets_a_place_of_the_connection_that_holds_them_all`. It was seen to fail without the fix.

**Cost.** A connection with more than its share must open an ended stream again, as the libraries do.

**A second step.** Shares went by connection, so a client with 64 connections could still hold every place. They now go by certificate, or by address without TLS, and then by connection.
`a_client_with_many_connections_leaves_a_new_follower_a_place` was seen to fail without that. Whoever has many admitted certificates counts as many clients.
