# Two adapters supersede each other after a loss

**Found by** a model that tried to break an earlier fix on real processes.

**How it showed.** Two adapters with 1,000 keys raised their fences at the same moment after a loss. Both ended as `superseded`, so neither paid. Release 0.7.0 did not do this.

**Cause.** By reading, an adapter now counts the fences of an unfinished raise as held, so each takes the other's raise for a successor's.

**Fix.** None has been tried.

**Test.** None. The finder had to line the two processes up with signals.

**Cost.** None.
