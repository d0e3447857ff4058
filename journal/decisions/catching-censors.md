# Catching a censor without letting a liar depose an honest leader

> Superseded in part by [One deadline for a leader](one-deadline.md).

**Problem.** A leader can send heartbeats and still leave out one member's batches. The obvious rule, to complain about
any batch held for too long, lets a liar hand a batch to everyone but the leader and so depose it.

**Options**, all weighed on paper.

1. Acknowledge every batch. At 49 validators that doubles the packets of the busiest path, all the time.
2. Forward an overdue batch to the leader, then complain if it stays out. A liar can give each validator a different
   batch and have honest validators carry its load; and a leader that distrusts forwarded batches gets deposed.
3. Complain only when a sender as a whole is starved. It needs signed batches, or a lying leader can pass junk off as
   that sender's progress.
4. Announce overdue batches to everybody, in heartbeats, and complain only about one that a quorum has announced.

**Choice.** The fourth. It costs nothing while the leader works. A quorum of announcements means that at least f + 1
honest validators hold the batch and have told the leader, which can then fetch it.

**Wrong first guesses.**

- Announcing only each sender's two oldest batches. A leader could propose just those, and let the queue grow for ever.
  Every overdue batch is now announced once, and the two oldest are repeated.
- Counting a batch as served once it is proposed. A leader that sends the proposal to 16 honest validators and not to
  the other 17 leaves too few of either kind to complain. A proposed batch now only gets longer.

**Cost.** A censored member waits about four round trips and 210 ms more than it should, until the leader is replaced.
