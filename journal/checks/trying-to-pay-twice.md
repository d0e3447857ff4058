# Trying to pay twice

[An earlier review](ways-left-to-pay-twice.md) only read the code of version 3. This time a model that wrote none of it
followed the manual on real processes, and judged each history by the payees' balances. It ran the commands against
networks of four validators on one shared machine. The results are those of commit 317f7ed6, before any mend.

No name paid a line twice. Both double payments that were found go through something other than one name.

## What went wrong

| | History | Result | Cause |
|---|---|---|---|
| 1 | A service raises its fence, a loss undoes that, and a second run of the service raises it again. | The first run's payment still settled after the raise, so the payee got 200 for 100. | Fences count on from the base, and the ledger takes any number that is not lower. Asking for equality would not be enough: with one raise undone, both runs were given 1. |
| 2 | After a loss, a payment is run again before the issuer resumes the currency, which is the runbook's order. | A payment that had a receipt stayed unpaid, also when it was run again after the resumption. | `paused` is final and spends the name. |
| 3 | `hold place` is run again for a hold that was rejected or has expired. | It exited with 0, though nothing was held or paid. | The exit status is that of the first placing. |
| 4 | `transfer --expires-in 2` begins during a stall of 15 s. | It settled in a block dated 15.3 s after the command began. | The deadline is computed after the command has waited for the network. |
| 5 | A payment file has a column `tag` with UETRs. | It was paid without the tags, and without a word. | `tag` counts as a column that only describes. Files cannot carry tags, digests or links. |
| 6 | A hold has expired after a loss, and is repaid under its id. A second loss undoes both, and both are run again. | The payee got 200 for 100. | The repayment is a second name that rests on no read of the chain. |
| 7 | A mended retry is run when the first try, or a retry with other contents, has settled. | It paid nothing, but said "a new payment needs a new name", and not that the invoice is paid. A plain rerun said only `frozen` after its retry had settled. | These answers do not look at the other tries. |
| 8 | The results of an all-or-nothing job are cut down to one `linked_failed` row. | `--only-refused` paid that line alone. | The check for the missing option passes over a file of one row. |
| 9 | A job of release 0.4.0 is pruned after the upgrade, and its true results go to `--only-refused`. | It said that the account had sent no such line, and blamed the file. | Old parts with neither a claim nor a receipt are left out, and then taken for absent. |

## What held

Four random histories mixed lists of up to 27,000 lines and three payers, racing senders, chains of `--only-refused` with stale
results, and `--all-or-nothing`. Losses went back to random backups, also to those from before the upgrade, and each began
within 0.7 s of a command's start. After every step, results files, exit statuses and `repeats` were held against the balances.
Each history ended with every line paid exactly once, and with a valid audit.

| First release | Jobs | Steps | Losses | Recoveries with two disks left | Switches |
|---|---|---|---|---|---|
| This one | 25 | 167 | 13 | 1 | 7 |
| 0.6.0 | 20 | 141 | 11 | 3 | 4 |
| 0.5.0 | 27 | 170 | 11 | 1 | 1 |
| 0.4.0 | 14 | 105 | 10 | 4 | 3 |

These staged histories gave right balances too:

- Two senders of ten lists of 90,000 lines were killed 59 times. Ten of the 40 rounds left a list partly paid.
- Jobs that 0.4.0, 0.5.0 and 0.6.0 had left partly paid were finished after the upgrade, and again after each of three
  losses, one to after the upgrade and two to before it. Those of 0.6.0 were also finished after pruning, and after an import by motion.
- Each validator's backup was from another moment. Only one of three such losses cut through the job.
- Holds, accepts, rejections, deals, issues and redemptions were run again after a recovery, after two losses and after pruning.
- Eight rounds each raced transfers, retries, an accept against a rejection, two rival lists, and raises of a fence.
- Receipts of single lines verified with their own statuses, and the recovery's checkpoint made undone receipts invalid.
- A client that was 8 s slow or 3 s fast paid once. One that was 50 s slow, 8 s fast or further off paid nothing, and said why.
  Reruns also paid nothing after all clocks had stepped 30 s back, or an hour or 40 days ahead, and had returned.
- Of 211 variants of payment, deal and accounts files, as spreadsheets and people write them, none was misread and none
  caused a crash. A currency in lower case is refused. A reference in another Unicode normal form makes a rerun a `conflict`.

## Wrong turns

Kills at random times came too late: only 12 in the random histories hit a running sender, and the first staged
jobs of 0.4.0 and 0.5.0 were finished before they were killed. A relay that drops the sender's line after a number of bytes left them partly paid.
The first history from 0.6.0 stopped early, because it restored backups that lacked nothing and so had nothing to recover from.
It was run again with the same seed and a payment before each loss.

## Not tried

Release 0.3.0, the Rust and Python libraries, old submissions with several payers, lying validators, payers that are out of
names, and more than four validators were not tried. Holds and deals were not taken across a switch of protocol.
