# Claims wasted names, and a pause stopped them

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** An account that had paid 10,000 lists was out of names until midnight. In a pause, a list could not issue, reject or cancel.

**Cause.** A claim is a transfer of zero, and the ledger treated it as any other: as a wasted name, and as a payment.

**Fix.** From [version 4](../decisions/what-version-4-must-change.md) on, the ledger knows a claim by its label and its lines. It passes a pause, and is wasted only if its payer is frozen, so that a member can still stop an account.

**Test.** `only_a_frozen_accounts_claims_are_wasted_names` and `a_pause_stops_neither_a_claim_nor_a_payer_in_another_currency`. Each also shows the fault in version 3.

**Cost.** At first a list of payments then claimed its name in a pause, and ended in `unknown`, which an older test caught. So on a network that has had a recovery, a new list first reads the currencies.
