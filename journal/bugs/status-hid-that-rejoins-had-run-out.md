# `status` hid that a validator's rejoins had run out

**Found by** a model's lead, and shown on real validators by another.

**How it showed.** After its 25th empty disk within minutes, a validator stayed `following` for up to 10 minutes. `status` said only that its data folder held no log.

**Cause.** The ledger refused each rejoin as `too_soon`, and the validator never looked at the outcome.

**Fix.** While it follows, it looks for its own refused rejoin in the blocks that it commits, and adds that to its reason.

**Test.** `a_validator_that_has_used_up_its_rejoins_says_so`.

**Cost.** The outcome is the same in the 5 s after a rejoin, so the line can show briefly then too.
