# A payee was told that a payment never came

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A payee's adapter with a lost database, on a pruned network, answered a pacs.028 and a pacs.002 about a settled payment with `NOOR`.

**Cause.** Only a payer's question checked what the index covers.

**Fix.** A payee's `NOOR` comes from [one verdict](../decisions/one-verdict-says-that-nothing-was-paid.md) too, and names the block at which the index begins. It is still given for a payment from before that block, of which a payee's index keeps no trace.

**Test.** `a_payee_accepts_no_hold_that_it_has_rejected_and_denies_no_payment_while_its_gap_is_open` in `operating/adapter_verdicts.rs`.
