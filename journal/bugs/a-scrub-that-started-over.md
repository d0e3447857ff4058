# A scrub that started over

**Found by** a model that was reading the code, and then shown on real processes of release 0.5.0.

**How it showed.** A validator that restarted more often than a pass took never found damage in its newer history.

**Cause.** The scrubs of history and of names kept their places only in memory.

**Fix.** Each notes its place once a second in a small file, without a sync. A pass that was resumed is followed at once by a whole one.

**Test.** `the_scrub_comes_to_new_damage_although_every_process_ends_before_a_pass_would`.

**Cost.** Two files of 128 bytes, which earlier releases ignore.
