# An issue that a mended retry had settled was issued again

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** After a motion had replaced the issuer, the mended command issued a second time.

**Cause.** A former issuer was recognised only by the lines of its first try.

**Fix.** The client reads the receipts of every account of the currency that has used the name.

**Test.** `an_issue_that_a_mended_retry_has_settled_is_not_issued_again_by_the_next_issuer`. It was seen to fail with the program from before the fix.

**Cost.** A few reads for each such account.

**What was left.** Once those receipts were pruned, only the founding issuer and the same lines were recognised. [A later fix](a-new-issuer-issued-again.md) counts every pruned settlement from before version 4, and says what remains.
