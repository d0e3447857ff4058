# A list that was run again under a new issuer paid its transfers twice

**Found by** a model that tried version 4 on real processes.

**How it showed.** A list had 2,000 transfers and then a redemption. Its rerun under a new issuer paid the transfers again, and said that nothing was sent.

**Cause.** On a network founded in version 4, the client left the check to the ledger. That checks only submissions which themselves change the supply.

**Fix.** A list searches for a former issuer again, on every network.

**Test.** `scripts/known-issues/mended/list_that_is_run_again_under_a_new_issuer.py` failed before the fix.

**Cost.** Such a list was again slow after millions of opened accounts, until it [read the ledger's notes](a-new-issuer-issued-again.md) instead.
