# A loss back to before version 3 reused a member's number, and undid an activation

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** After a recovery from backups of 0.6.0, the next newcomer got an undone one's number, and the network ran version 3 although the decision named a later one.

**Cause.** The old ledger makes that recovery's block, and applied only the decision's account numbers.

**Fix.** Both ledgers call `EpochConfig::take_loss`. The old one does so only if the loss names version 4 or later, as no stored one does. The drafter names version 4 if it was active, or [if the members ask for it](a-loss-activated-version-4-unasked.md).

**Tests.** Both tests of `old_backups.rs` were expected failures until then.

**Cost.** Such a recovery activates version 4, so validators cannot go back to 0.7.0 after it.
