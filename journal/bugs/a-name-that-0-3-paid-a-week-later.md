# A payment that settled under 0.3.0 was called refused, and was paid again

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Release 0.3.0 refused a named payment, and settled it under the same name eight days later. After the upgrade, `receipt` and a rerun showed the refusal, and `--retry` paid again.

**Cause.** Version 1 freed a name after a week. The import keeps only a name's first use for each job, and a look-up finds only the first job.

**Fix.** If a use in version 1 was refused, and that version lasted a week longer, the client reads the payer's movements up to the upgrade. It reports the first use that has succeeded, or else the newest. If it cannot read them within its timeout, the answer is `used`, which says that only a statement can tell. [Retries of old names](old-refusals-were-retried-unchecked.md) have a guard of their own.

**Test.** `a_refused_name_that_settled_once_it_was_free_again_is_not_called_refused`, on a network that 0.3.0 wrote. It was seen to fail with the program of 0.7.0.

**What was rejected.** Importing the newest use would change stored state roots.

**Cost.** Such a look-up reads a statement's worth of blocks.

**What is left.** Under 0.4.0, a refused payer could settle under the same name in a later line of another payer's submission. [A later fix](a-paid-old-name-showed-its-refusal.md) finds that payment while its block is held, and says what happens otherwise. A retry waits for the user's word.
