# A checkpoint retired every block of version 1

**Found by** a model that tested recoveries back to backups of release 0.3.0.

**How it showed.** Under the checkpoint that `recover submit` wrote, `credits` and `statement` called the kept blocks `pruned`, and `verify` refused their receipts for "older keys". No key had changed.

**Cause.** A checkpoint retires the epochs before the last change of signers. Both clients counted the format's version among the signers, and each epoch of version 1 as a change.
The recovery had no part in it: any checkpoint of a network that 0.3.0 began did the same.

**Fix.** Only the fault model and the keys count, and version 1 has the operator keys of the genesis. A block that a recovery gave up still fails, since it lies beyond a pinned handoff or is signed under another epoch's id.

**Tests.** `a_checkpoint_retires_no_epoch_of_version_1_whose_signers_are_unchanged`, in Rust and in Python.

**Cost.** None.
