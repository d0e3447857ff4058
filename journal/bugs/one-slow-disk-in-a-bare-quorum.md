# One slow disk stalled a bare quorum

**Found by** a model that slowed the syncs of real validators.

**How it showed.** One validator of four was down, and another's syncs took 1.5 s. Nothing settled, although payments did settle when all three disks were that slow.

**Cause.** The time allowed for disks left out as many of the slowest as can lie, even when the quorum needed them. So that validator called its disk hung in every write, and no timeout allowed for it.

**Fix.** The allowance is at least the time of the slowest disk in the quickest quorum of voters. Liars can raise that only while the honest voters are no quorum.

**Test.** `a_bare_quorum_waits_for_its_one_slow_disk` failed without the fix, by needless changes of view. Its first form, with syncs of 1.3 s and no count of those, passed without it.

**What remains.** The allowance still ends at 3 s, so a quorum that needs a slower disk can stall. `known_bug_nothing_settles_while_every_sync_takes_five_seconds` shows that.
