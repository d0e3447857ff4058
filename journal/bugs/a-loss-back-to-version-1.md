# A loss that went back to version 1 outdated no id

> Superseded by [Recoveries without dates](../decisions/recoveries-without-dates.md).

**Found by** a model that tested the [revised rules](../decisions/revising-the-ledgers-rules.md), before their release.

**How it showed.** An upgraded network lost every disk, and accepted the loss back to backups of 0.3.0. A job's rerun paid a line. The second payment of that line, signed on the given-up chain, then paid it again.

**Cause.** The revised rules began only in version 2. The decision's block was of version 1, so its rank was dropped, and the rules later began with no bound on ids.

**Fix.** A marked decision that accepts loss sets the bound in version 1 too, and the outline of either version ends with it. No earlier release can have executed that proposal, so no stored root changes.
The rules for names still wait for version 2.

**Test.** `a_loss_that_goes_back_to_version_1_ends_what_was_signed_before_it_in_both_versions`.

**Cost.** None.
