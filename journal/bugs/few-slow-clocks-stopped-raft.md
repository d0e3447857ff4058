# A minority of slow clocks stopped `raft`

**Found by** a model that stepped the clocks of real validators.

**How it showed.** Seven of thirteen validators were up, and three of their clocks were an hour slow. Every payment was `early`.

**Cause.** The median left room for fast liars, also in an epoch in which nobody may lie.

**Fix.** A crash epoch takes the true median.

**Test.** `a_minority_of_slow_clocks_in_a_bare_quorum_of_raft_stops_no_payment` failed without the fix.

**Cost.** None is known.
