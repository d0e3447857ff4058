# A rollback lifted a removed overseer's restrictions

**Found by** a tester, a model, on real processes of release 0.9.0.

**How it showed.** The overseer stopped an account, and the members removed the overseer. A rollback went back to before both, and kept the removal. Once the members had resumed, the stopped account paid.

**Cause.** A rollback undoes restrictions, and makes up for that by waiting for the overseer. There was none left to wait for.

**Fix.** `propose`, `show` and `submit` refuse a rollback that keeps a removal. The drafter names an overseer with `--overseer`, and nothing settles until that one has resumed. The ledger is unchanged.

**Test.** `a_rollback_keeps_no_removal_of_the_overseer`.

**Cost.** Members that want no overseer must remove it once more after the rollback.
