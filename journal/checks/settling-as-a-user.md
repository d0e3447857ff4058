# Settling, tried as a user

**Result.** No answer was wrong. The one target that settling missed then was [the cost of accepts in lists](../measurements/what-an-accept-costs.md).

Every command of [the guide](../../docs/guides/settling.md) ran on four validators of a42f231a, as processes, with euros and dollars. No validator failed in this check.

| Tried | Result |
|---|---|
| A hold that is accepted, one that is rejected, and one that expires | Each ended once, and the payee's feed showed it. The receipts of the accept and the expiry verified offline. |
| An accept of 70 out of 100, the same again, and then a whole accept and a reject | 70 was paid once. The last two got `already_accepted`. |
| A payment with a fee that its payer cannot afford; with one that it can | Nothing moved; both lines settled |
| Euros against dollars | The last join settled all four amounts. |
| A netting cycle of 49 with one debtor short | Nothing was paid, and a cancellation released all 48 shares. |
| Issuing, redeeming, a new currency, 1,000 accounts in one order, and a fence | `audit` found each currency's supply equal to its balances. |
| An amount of `1.5`, a deadline in three years, a malformed id, and an accept of more than is held | A clear error, and exit status 2 |
| A hold between two currencies; redeeming more than the issuer has | The ledger refused them, as `wrong_currency` and `insufficient_funds`. |

In one run of the ledger's `speed` example, a single hold cost 1.62 times a plain line and its accept 2.09 times. In lists of 100 they cost 1.67 and 3.28 times.
The target is 2, and the records in segments that might reach it have not been built.
