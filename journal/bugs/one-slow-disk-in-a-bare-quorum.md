# One slow disk stalled a bare quorum

**Found by** a model that slowed the syncs of real validators.

**How it showed.** One validator of four was down, and another's syncs took 1.5 s. Nothing settled, although payments did settle when all three disks were that slow.

**Cause.** The time allowed for disks left out as many of the slowest as can lie, even when the quorum needed them. So that validator called its disk hung in every write, and no timeout allowed for it.

**Fix.** The allowance is at least the time of the slowest disk in the quickest quorum of voters. Liars can raise that only while the honest voters are no quorum.

**Test.** `a_bare_quorum_waits_for_its_one_slow_disk` failed without the fix, by needless changes of view. Its first form, with syncs of 1.3 s and no count of those, passed without it.

**Slower disks.** The allowance still ended at 3 s, so nothing settled while every sync took 5 s. That limit keeps one hang from lengthening every wait.
A validator now claims more, up to a minute, once two of its last four syncs have each taken over 3 s. `payments_settle_while_every_sync_takes_five_seconds` failed without that.
A first form of the test of one disk with syncs of 10 s passed without it, and now also counts changes of view.

**Cost.** While the honest voters are no quorum, liars can claim a minute in place of 3 s. The backstop then takes about 12 s longer to forget the claim. Validators of release 0.7.0 still allow only 3 s.
