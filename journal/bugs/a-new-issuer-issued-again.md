# An issue that was run again under a new issuer issued twice

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** An `issue` was run, a motion replaced the issuer, and the same command issued again.

**Cause.** A name counts in the issuer's account, and each motion opens a new one.

**Fix.** Before a job issues or redeems for an issuer that a motion has named, the client looks for its name in every account that can have been the issuer. Those are the founding one, and all that were opened between the genesis and the present issuer. If one has issued or redeemed under it, in any try, the job fails with `used`, and the message names that account.

**Test.** `a_member_is_funded_and_defunded_during_the_day`. It was seen to fail with the program of 0.7.0.

**Cost.** One read of names for each 2,048 of those accounts, which is slow if there are millions. A founding issuer pays nothing.

**What is left.** Once its receipts are pruned, an issuer that a motion named is recognised only by the same lines, so a rerun with changed lines passes. So do raw submissions and clients of 0.7.0. [Version 4](../decisions/what-version-4-must-change.md) must keep the former issuers.
