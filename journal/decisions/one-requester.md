# One requester

**Problem.** Batches, proposals and certified stretches each had a loop that asked a peer, timed out and asked another, with three
ways to choose the peer. None of them knew who had signed the quorum behind a proposal. Under `panel` as few as one of those
signers may be honest, and nobody else need hold the batches.

**Choice.** One requester serves all three. Its caller says only what is missing and who holds it. The order is a near peer, the
author, and then each holder once. A failed small request goes to 3 peers at once, and for what only a quorum backs to 3, 9 and 27,
so all 19 signers of a panel's quorum are asked within four attempts. Every sixth attempt goes beyond the known holders, which
may all be liars.

Asking all signers at once was not built: a missing batch of 128 KiB would come 19 times.

**Rival forks.** A leader used to open with an empty proposal only after four leaders had failed, since it could not tell a full
follower from any other stall. A follower now says that it is full. In `a_full_follower_need_not_wait_for_its_own_turn_to_lead` the
first honest leader ends the jam, where it took about five. A liar that says so delays batches by one commit after a change of
leader. Under rotating leaders it is believed only after 500 ms without a commit, or it could keep every proposal empty.

The log now records the forks that the tree drops, so a restart does not read them back on top of the cap.

**Left.** The download of snapshots, and the mending of history and names, run outside the engine and keep their own loops.

**Charging for what is read.** A peer now pays for the bytes that its request reads from disk. At first that made catching up far
slower, since every request for a batch of 300 bytes read its segment's index of 167 KB. Five wiped validators of seven took more
than 8 s for 2,700 blocks from the other two. With the last four indexes and long commits kept in memory, a request reads about 2 KB,
and the same took a little over 1 s. Each figure is one run of a debug build on a busy machine.
