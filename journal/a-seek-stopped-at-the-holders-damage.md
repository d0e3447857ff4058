# A seek stopped at the holder's damage

**Found by** a model that tested the operator's tools.

**How it showed.** The only survivor of a recovery had lost one old segment. The new disks never fetched the blocks that follow it.

**Cause.** Asked where its history resumes, the holder stepped over pruned holes only. At a damaged one it said that it held nothing.

**Fix.** It steps over every hole.

**Test.** `history_that_follows_a_hole_of_its_only_holder_is_fetched`.

**Cost.** None was seen.
