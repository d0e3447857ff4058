# After an undone admission, kept receipts were invalid

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** Under the checkpoint of a loss that undid an admission, `verify` said of a kept receipt that its epoch had older keys.

**Cause.** The loss retires the newcomer's number with a placeholder key, and the checkpoint compared whole lists of keys.

**Fix.** It compares the members that have a seat, and their keys, in Python too.

**Test.** `a_loss_that_undoes_an_admission_retires_no_key`. A run without the fix failed. The Python verifier's part has no test of its own.

**Cost.** None is known.
