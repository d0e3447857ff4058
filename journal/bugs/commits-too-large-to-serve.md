# Commits were too large to serve

**Found by** a model that stressed the validators' memory.

**How it showed.** Under a small cap, a validator that had caught up closed every auditor's connection at the same place.

**Cause.** Catching up stores commits of 4 MiB. Each went out as one message, and up to three were charged to a room of 4 MiB.

**Fix.** With `in_pieces`, which `audit` sets, a commit's steps go ahead of it in pieces of 256 KiB. They are read a step at a time, and nothing is held between pieces.
Waiting for room, which the model that found it proposed, could not work: one such commit and its encoding exceed the least room. Every stream also ends with `behind` once its validator
hears too few peers, since `FollowCommits` had served a chain that was given up.

**Test.** `a_large_commit_comes_in_small_pieces`.

**Cost.** Two fields in the API. A step of 2 MiB is read from disk eight times.

## Without pieces

A client that did not ask for pieces was still closed, since the gRPC library sends only a message that it holds whole. The gateway now frames that message itself.
It reads the commit once for its length, and then sends the same pieces as parts of the one message. The test is
`a_commit_that_is_larger_than_the_room_of_connections_can_be_followed_whole`. The cost is that each such commit is read at least twice.
