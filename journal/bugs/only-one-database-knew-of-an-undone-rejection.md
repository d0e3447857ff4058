# Only one database knew of an undone rejection

**Found by** a model that read the limits of release 0.9.0.

**How it showed.** After a rollback, a key that one adapter had seen rejected paid at another, or at a new database, however much later.

**Cause.** The rejection stayed in the index that had read it, although that adapter could have told the others.

**Fix.** Any adapter that remembers one [puts it back on the chain](../decisions/one-verdict-says-that-nothing-was-paid.md#rejections-go-back-on-the-chain).

**Test.** `a_rejection_that_one_database_has_kept_holds_at_an_adapter_that_has_never_seen_it` in `operating/adapter_verdicts.rs`.
