# A loss back to before version 3 reused a member's number, and undid an activation

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** After a recovery from backups of 0.6.0, the next newcomer got an undone one's number, and the network ran version 3 although the decision named a later one.

**Cause.** The old ledger makes that recovery's block, and applied only the decision's account numbers.

**Fix in version 4.** Both ledgers call `EpochConfig::take_loss`. The old one does so only if the loss names version 4 or later, as no stored one does. The drafter names version 4 if a motion had activated it.

**Fix in version 3.** There the number still came back, as the script that first showed it did again. That block cannot change, since validators of 0.7.0 must compute the same one, and they take no other number for an admission. But its header records the next member's number.
So the commands take the next number from the recorded losses too. In version 4 an admission may pass over numbers, which retires them. In version 3 the commands refuse, and say to activate version 4 first.

**Not chosen.** Having the loss activate version 4 [broke a promise](a-loss-activated-version-4-unasked.md). A second decision would retire the number, but the first has ended the stall, so the chain overtakes its base.

**Tests.** `no_member_gets_the_number_of_an_undone_newcomer` and `it_stays_in_a_version_that_was_activated` failed before their fixes. `from_version_4_on_an_admission_retires_the_numbers_that_it_passes_over` tests the ledger's rule.

**Cost.** After such a loss, nobody is admitted until version 4 is active. The ledger of version 4 no longer refuses a number that is too high, so only the commands do. A command of 0.7.0 still proposes the undone number.
