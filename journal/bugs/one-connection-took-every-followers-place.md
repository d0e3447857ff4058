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
They now take turns. A connection without a place gets its own client's oldest, once that has been held for 2 s, and the ousted feed opens its stream again. `connections_that_nothing_tells_apart_take_turns_and_leave_another_client_its_share` tests that.
While a client wants more places than it can have, its feeds are interrupted every few seconds, and so can a long statement of its own be. Streams of submissions and digests take no turns, since they would lose work.

**At first the turns saved no feed.** A model that tested them saw 18 of 100 feeds end with `busy`, as many as before. An ousted follower came back at once and ousted the next, so one waiter used up all 64 turns.
Turns are now spread evenly, with at most one in every 31 ms. `a_follower_that_comes_straight_back_does_not_use_up_the_turns_of_those_that_wait` failed before that. An audit does not wait for a turn, so it can still be refused as `busy`.
