# Deals among institutions took gigabytes

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** 42 deals among 1,024 open institutions got their last joins together. A block of 740 kB raised each validator's memory from 270 to 1,850 MiB, and the joins took 3 to 5 s.

**Cause.** A settled deal's line is a row of every party's institution, and has 20 kB. The tree of rows copied it for each, and then copied all leaves again. A gateway did the same for each read of old rows.

**Fix.** The rows of one line share its bytes. Leaves are put together and hashed about 512 KiB at a time, and the tree keeps none of them. The root is the same, so it holds in version 5 too.
The peak now rises by 4 MiB at most, and the joins take 0.4 s.

**Not done.** Version 6 could have cut blocks by the bytes of their rows. That would not shorten a proposal's work, and memory no longer needs it. A settled deal still has 21 MB hashed, but only after its joins have
brought as many bytes. A member that saves up last joins can so bunch about a second of hashing in one proposal.

**Test.** `the_rows_of_a_deal_among_many_institutions_are_not_held_once_for_each`. The vectors and the stored network of 0.9.0 pin the root.
