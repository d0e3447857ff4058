# Two adapters supersede each other after a loss

**Found by** a model that tried to break an earlier fix on real processes.

**How it showed.** Two adapters with 1,000 keys raised their fences at the same moment after a loss. Both ended as `superseded`, so neither paid. Release 0.7.0 did not do this.

**Cause.** An adapter counted the fences of an unfinished raise as held, so each took the other's raise for a successor's.

**Fix.** Fences count as held only once they have all stood together. Until then, an adapter gives way only if none of its own stands. One that gives way raises no more, so the other has a fence that stands, and goes on.

**Test.** `of_two_adapters_that_raise_their_fences_together_exactly_one_goes_on` runs these rules in 1,000 seeded orders. It fails with the earlier rule. On real processes with 2,000 keys, both stopped in two of three runs before the fix, and in none of five after it.

**Cost.** An adapter whose raise was cut short competes with a newcomer that has only some of its keys.
