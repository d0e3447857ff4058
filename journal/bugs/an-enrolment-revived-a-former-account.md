# An enrolment revived a former account

A tester, a model, found this in 0.9.0. A bank had given up its dollars. After the commands that `directory orders` prints, a pacs.009 in dollars paid into its former account.

A record must list all former accounts, and its last in each currency is the one that others pay. It has no way to close a currency.

| Option | Why not, or why |
|---|---|
| A new order that closes a currency | It needs a new ledger version, so an upgraded network would keep the bug until then. |
| The adapter believes its file over the record | Adapters without the file would still pay. |
| `directory orders` refuses such a bank | It works offline, and the file has no currency for a former account. The bank could never be enrolled. |
| The post freezes that account first | Chosen. The ledger then refuses the payment, whichever adapter and release sends it. |

`directory orders` now gives former accounts as `--former-accounts`, and `institution post` freezes any of them that no other replaces. Such a payment is rejected by the ledger and uses its key, where the file's directory left the key free.

Test: `institutions::an_enrolment_revives_no_account_in_a_currency_that_the_bank_has_given_up`.
