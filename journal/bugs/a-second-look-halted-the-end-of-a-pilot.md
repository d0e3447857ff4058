# A second look halted the end of a pilot

**Found by** a tester, a model, on processes, within half an hour of the change that caused it. No release had it.

**How it showed.** The chain stopped two blocks short of a switch out of `raft`, with enough voters. No order could be taken there, so nobody could cancel. Release 0.9.0 switched in all three histories. In the first two, ours waited until the dead member returned. In the third, a restart ended the wait.

1. Among five, a key was replaced while the switch was pending, and all saw it. One died, and the other four restarted in turn.
2. Among six with one down, two keys were replaced while the switch was pending. Both commands passed their check.
3. Among five, a key was replaced before the order, and all saw it. One was then restored from a backup, and died while it caught up.

**Cause.** [The fix for a replaced machine](a-replaced-machine-forked-a-pilot.md) made the voters look for laggards again before they sealed the last block. That rested on the peers' last heights, which a restart forgets and a restored disk lowers.
It also dropped a member from all earlier eras once its key was replaced, although its old key had been seen to leave them.

**Fix.** The second look is undone, and the order is still judged when it is taken. That reopens the fork through a key that is replaced after the order. [The decision](../decisions/what-the-end-of-a-pilot-waits-for.md) says why that is the lesser harm.

**Tests.** The three tests `a_pending_end_of_a_pilot_outlasts_...` in the simulator's `replaced_keys.rs` each stalled with the second look, and pass without it. So do the tester's three scripts.
