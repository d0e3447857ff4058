# A power cut lost a reported rejection

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A payment got 422, and the bank paid under a new key. The adapter then lost power, and the network rolled back. Both keys settled.

**Cause.** No commit of the index was synced, since the chain can give its lines again. That is false of a rejection which a rollback undoes.

**Fix.** A commit that holds a rejection is synced, and [one verdict](../decisions/one-verdict-says-that-nothing-was-paid.md) reports only a rejection that is below the last synced commit.

**Test.** `a_commit_is_synced_if_it_has_a_rejection` in the adapter's `books/tests.rs`, and the verdict's simulation. The tester's script, which cuts the power of a loop device, passes.
