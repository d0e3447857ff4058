# Clients' connections inside the buffer cap

**The problem.** The cap counted clients' submissions, but not what HTTP/2 and gRPC hold for them. Each connection had a
limit of its own, and the manual put the total at 2.5 GiB. A test with 300 connections that write HTTP/2 by hand showed
that this was too low, since open calls were not counted at all.

| Each connection | Resident memory grew by | Now, with 30 MiB of room |
|---|---|---|
| Opens 1,000 calls and sends no request | 3,932 MiB | 46 MiB |
| Leaves five large requests unfinished | 534 MiB | 68 MiB |
| Asks for 10,000 proofs and reads none | 332 MiB | 48 MiB |
| Sends 1 MB on a stream and takes no answer | 536 MiB | 60 MiB |

**Options.** Only the third was built.

1. Reserve each connection's worst case. A 1 MiB window alone leaves room for 24 connections, and a window small enough
   for hundreds would hold a distant client to a few thousand transfers a second.
2. Drive the `h2` crate directly and hand out windows from the cap. It is exact for requests, but a window cannot be taken
   back, and replies and calls would still need counting.
3. Charge what each connection really holds to one shared room. Answer `busy` to a connection that holds more than half
   of what is free. If the room is overdrawn all the same, read no socket and close the largest.

The gateway now accepts connections itself, on `hyper`, in place of tonic's server. That lets it count a call before its
task runs, and close one connection.

**What it costs.** The libraries' share is an estimate. The room comes out of the peers' shares, which among 49 fall from
2.97 to 2.47 MiB each. A validator takes 196 connections by default, where it took 512.

**A mistake.** At first a follower was charged for all the replies of a commit at once. A commit from a catch-up has
hundreds of blocks whose replies each hold every header, so honest readers were closed. The drill found it, and such a
commit is now sent in parts.

**The log.** Records that wait for the disk hold the same batches as the proposals, but keep them after a commit by
others, so they could add 48 MiB. A term of their own would have taken another third from the peers' shares. They now
share the proposals' 48 MiB: the validator stops hearing its peers when the two together pass it.

**Still open: the allocator's slack.** Resident memory passes the room mostly because memory that closed connections have freed stays resident for a while, and comes in huge pages.
These are the MiB by which a release build grew, with 30 of room, in one run each.

| | 1,000 idle | No requests | Unfinished | Unread | Streams, which also use the 24 MiB for submissions |
|---|---|---|---|---|---|
| As it is | 8 | 42 | 42 | 42 | 52 |
| The allocator gives freed memory back at once | 8 | 23 | 31 | 32 | 38 |
| And takes no huge pages | 4 | 22 | 20 | 31 | 38 |

Neither setting is enough, and both apply to the whole process. Counting each byte two or three times would leave no room for a large block's reply under a small cap.
What is left to try is a term of the cap for that slack, which needs a higher default cap.

Among 49 validators a term for twice the room is 36 MiB. Under today's cap it would cut each peer's share from 2.5 to 1.7 MiB, and taken out of the room it would leave 48 places of 146. Neither has been tried.

Counting calls, requests and replies twice was tried on a release build, and is not enough. It also halves what honest clients may have open.

| MiB of growth, with 30 of room | No requests | Unfinished | Unread | Streams |
|---|---|---|---|---|
| As it is | 46 | 48 | 46 | 50 |
| Counted twice | 30 | 32 | 42 | 48 |
