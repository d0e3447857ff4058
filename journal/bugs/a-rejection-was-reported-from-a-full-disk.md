# A rejection was reported from a full disk

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** The payer's disk filled while a pacs.008 was held, and its payee rejected it. The message got `RJCT`, and after a rollback `ACSC`.

**Cause.** The follower announced the ends of holds before it stored their blocks.

**Fix.** Only accepts are announced early, and [one verdict](../decisions/one-verdict-says-that-nothing-was-paid.md) demands that a rejection is synced. The same mistake stood at the payee, whose adapter could accept a hold that a rollback had opened again. It now rejects that again.

**Test.** `rejection_is_not_reported_from_a_full_disk.py`, and `a_payee_accepts_no_hold_that_it_has_rejected…` in `operating/adapter_verdicts.rs`.
