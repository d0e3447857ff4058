# A liar's rival displaced a block that honest validators had sealed

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** Two honest validators held their seals of a block with a receipt. A liar named another block of that height in a higher round. The decision kept the liar's, and validators on empty disks certified it.

**Cause.** The command took any lower seal to lie under the base, or to be on a fork that had lost.

**Fix.** A validator's status lists the headers under its seal. A decision without loss is refused with `higher_seal`, unless those link its base to every lower seal, or more than f validators have sealed that base.

**Test.** `one_validators_higher_seal_is_the_base_only_if_it_proves_that_the_lower_ones_lie_under_it`. A run without the fix failed.

**Cost.** A status grows by about 1 kB for each block that is sealed and not yet certified. The seals of validators on release 0.7.0 are judged as before.
