# Under a checkpoint from a given-up chain, payments got no receipts

**Found by** a model that followed the runbook for an accepted loss, with a checkpoint that was taken after a new key or a switch out of `raft`.

**How it showed.** On the recovered network, payments settled and exited with 4, and honest validators were said to lie. Others exited with 1 and `pruned`, and so did reruns of names that had paid.

**Cause.** The recovered chain was in a lower epoch than the checkpoint. Both clients looked for a recovery after any failed proof but "older keys than the checkpoint". The Rust client also
kept a second chain of epochs for old receipts, which no recovery replaced.

**Fix.** Every failed proof makes a client look for a recovery. The second chain is gone: an old receipt is checked against the one chain, with its checkpoint set aside, and still needs the witnesses.

**Tests.** `payments_get_their_receipts_under_a_checkpoint_that_is_given_up` and Python's `test_payments_get_receipts_although_the_checkpoint_is_given_up`. The model that found it had tried only the command; Python had the bug too.

**Cost.** One more request for a block from before the checkpoint. Python also makes it for a receipt from then.
