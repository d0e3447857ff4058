# The directory states each bank's history

## The problem

The key of a `TxId` includes its bank's BIC, and a bank's payments are the lines from its accounts. The directory gave only today's BIC and
accounts. So release 0.8.0 [inferred the rest](what-identifies-an-iso-payment.md): it guessed heirs from one change of the file, asked peers
for BICs, counted witnesses for accounts, and searched its index by amount. Six expected failures showed what was left. An amended message
paid again at a new adapter, a newcomer was taken for a leaver, and messages did not come. No inference can end them: a new BIC and a new
bank with a leaver's account change the file in the same way, and need opposite answers.

## The choice

The file states the facts, and its lists only grow. `directory.db` now decides nothing about a payment. It only refuses a file that has lost
something, and feeds `directory export`. `History` is the one type that holds a bank's past, so records on the chain can replace the file.

| Option | Verdict |
|---|---|
| Take a file without histories wherever `directory.db` exists | Dropped. A standby of 0.8.0 has that database, but may never have had the old directory. Without hearsay it would pay twice more often than before. So every adapter demands `full_history`, at the cost of one upgrade step. |
| Exempt test networks | Dropped, since they would then behave unlike real ones. |
| No account is ever in two banks' lists | The first plan, and it does not fit. The manual of 0.8.0 let an account pass to another bank, and a branch share its head office's. For such accounts the line's message still says whose it is, and without one the answer is `PDNG`. |
| A former account has no date | Dropped. It may have gone to a customer. A payer could pay that accomplice, and have the bank credit the message. |
| Always key a `TxId` by the first BIC | Only from version 5 on. Before that, a standby of 0.8.0 may know only today's BIC, and would pay again. Look-ups cover all BICs either way. |
| A second file for the histories, which 0.8.0 would ignore | It would ease the upgrade, but leave two files to keep in step for good. |

## What it costs

- The operator's word is now an assumption. An adapter with an empty folder believes a file that leaves a former BIC out. A file that is
  merely out of date does less harm: a line with the adapter's own mark counts from any account, and from version 5 on a later BIC changes no key.
- A payee whose file lacks a payer's new account no longer takes the payer's word for it. The message comes once it has the new file.
- A branch that paid as its head office must list that account as a former one, or its undelivered messages do not come.

## The list of missing messages

A new directory made the comparison of inbox and chain begin again, and it then could not tell an old message that never came from one
that had been read and dropped. It hid both. Now what has been listed stays, and a line that is first compared so late is listed as `uncertain`.
