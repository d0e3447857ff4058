# What identifies an ISO 20022 payment

This is the rule of release 0.8.0. [The directory now states each bank's history](the-directory-states-each-banks-history.md), which replaces all that it infers.

Every earlier fix asked the directory whose payment a line is. But accounts and BICs pass from bank to bank, and a standby may never have
had the old directory. So each fix left a case, or made one. This page replaces them with one rule.

## The rule

**A payment is a bank's UETR, or else its `TxId`.** A return adds its `RtrId`. A line's digest says which message it has paid, and that
message says which banks it is between. Only without the message does the directory speak for the line's accounts.

So all of the member's lines under a message's keys count, from whatever account, and under a UETR however old they are:

| The line | Means |
|---|---|
| It has the message's digest and form. | It is this message's payment, and nothing more is paid. |
| It has today's key, and is from one of the caller's accounts. | The key is used, as on the JSON route. |
| It moves money, and its message names the same bank. | The key is used. |
| Its message names another listed bank, or it came to this bank from another's account. | It does not count. |
| It is a customer's. No adapter has its message, no directory has had its account, and it has no mark. It also lacks a fence or one of the adapter's keys. | It does not count. |
| It moves money under some message, and nothing shows whose it is. Under a `TxId`, it is at most five days old, or it is from the bank's account and its message is at hand. | Nothing is paid, and nothing is denied. |

**A bank outlasts its BIC.** A BIC that enters the directory as another leaves it, and takes over an account or a clearing id of that one, is the same bank. So is a listed head office that takes over its branch's account.

**A submission's id marks its lines.** [The mark](../bugs/a-line-did-not-show-its-group-header.md) shows that an adapter with this salt has signed them, under which terms of the group header, and whether they had UETRs.

**A return counts against the payment that its message names.** If only a return whose message cannot be had stands in the way, nothing is paid or denied.

**A caller may ask** about a line if it has the line's account, or the present account of the bank that the message names on that side.

**An adapter that lacks a message asks the other end for it,** and checks the copy against the digest. It also asks all adapters which BICs a bank
has had. Their answers only say where to look. For a clearing id or a return, it also tries the digest on the member's lines with the same amount and reference. Only an answer shows that the other end lacks a message. Silence shows nothing.

## What each answer needs

| Answer | Evidence |
|---|---|
| `ACSC` to a payment | A settled line has its digest. Without a UETR, a copy that is known to have paid or the line's mark has its terms. If there is no such thing, neither a copy nor the block's time speaks for another date, and the payee's adapter has answered if it was asked for the date. |
| `ACSC` to an enquiry | One settled line agrees with all that is named. The payer's adapter needs the message for any id that the line lacks. |
| `RJCT` | Its line was refused or its hold has ended unpaid. Or else the message is at fault, no other adapter can pay, the index covers its date, and no line has its digest. |
| `AM05` | As `RJCT`, and the key is used. For another date, that takes the line's mark, a copy which is known to have paid, or a block from before that date. |
| `NOOR` | No line under the key is the bank's or is of unknown origin, and none of the caller's can be on its way. |
| `PDNG`, or no status | Anything else. |

A message that neither today's rules nor those of release 0.7.0 can read has never been paid, and is rejected without a look-up.

## What was not built

- **A key or a salt that covers more,** such as the date. An adapter of 0.7.0 would pay such a message again, or reject its repeat, after a
  step back. Ledger version 4 does not end that, since they go on working on a network that was founded before it. So every line has the same bytes as under 0.7.0.
- **`AM05` on the payee's word.** The digest does not cover the group header. A payee that altered the date in its copy would have a paid
  message rejected, and be paid again under a new id. So its word gives only `PDNG`.
- **A copy in the reply to whoever shows the salt.** Two banks at one adapter share the salt of a UETR. Copies go only to the directory's address.

A bank that moves to another member leaves its payments behind, since an index has only one member's lines.

## The check

`adapter::iso_model` in the `paying` tests draws ids, dates, banks, accounts, directories and adapters from tiny pools, on real processes.
Its oracle knows only which message has paid at which place. It found that an enquiry missed a clearing id's payment under a former BIC,
which is why adapters ask each other for BICs. Its first version wrongly demanded `AM05` where the rule gives `PDNG`. It sends only
pacs.009 and the payer's pacs.028, and its payee keeps its database. `adapter::iso_owners` has the cases that a tester found outside those pools.
