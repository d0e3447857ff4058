# An issue that was run again under a new issuer issued twice

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** An `issue` was run, a motion replaced the issuer, and the same command issued again.

**Cause.** A name counts in the issuer's account, and each motion opens a new one.

**Fix.** Before a job issues or redeems for an issuer that a motion has named, the client looks for its name in every account that can have been the issuer. Those are the founding one, and all that were opened between the genesis and the present issuer. If one has issued or redeemed under it, in any try, the job fails with `used`, and the message names that account.

**Test.** `a_member_is_funded_and_defunded_during_the_day`. It was seen to fail with the program of 0.7.0.

**Cost.** One read of names for each 2,048 of those accounts, which is slow if there are millions. A founding issuer pays nothing.

**The rest.** From [version 4](../decisions/what-version-4-must-change.md) on, the book records the name and the currency of each change of supply, and the ledger leaves out a later issuer's rerun, whatever its lines. A network that began in version 4 makes no search, which once took 108 s. `the_ledger_heeds_a_former_issuers_names` was the expected failure. A model that tested the first fix found that `submit` skipped the search, and it now makes it.

**What is left.** Issues from before the activation are known only to the search, with its cost and its gaps: pruned receipts with changed lines, raw submissions, and clients of 0.7.0. `a_name_that_has_issued_before_the_activation_binds_later_issuers` is expected to fail.
