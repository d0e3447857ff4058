# An archiver took three sources of four for all

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** The only validator with the whole history was down for 20 s, and the archive got a gap.

**Cause.** The mender waited for all members but one, as a validator must. An observer is no member.

**Fix.** It waits for every member other than itself.

**Test.** `an_observer_owes_its_oldest_blocks_until_the_last_validator_has_answered` fails with the old count.

**Cost.** None.
