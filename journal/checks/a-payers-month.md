# A payer's month

A model that had written none of the product tried it from the manual, as a bank's payments team and as a new operator. It read
the code only where something went wrong, and then wrote the fixes below, so those have had no independent trial.

## The month

Four validator processes pruned after three days. Each night all were killed, and started with their clocks a day ahead. A Python
script kept its own books from the manual's rules, and compared them with every result and exit status.

| When | What |
|---|---|
| Daily | A file of 50 to 400 lines from 40 payers, in one of four layouts, with overdrafts and unknown or frozen payees. It was first sent with `10.50` in it, and then with lines missing. Its results were mended, saved with semicolons and sent with `--only-refused`. Two single transfers; one account's statement. |
| Nine days after each | The same file in another layout, a changed file, and the transfers again, unchanged and changed |
| Every third day | A payment from Python, repeated nine days later from Python and from the command |
| Days 2, 13, 20 | A job of 300,000 lines was killed, once with every validator. It was finished nine days later, when its blocks were pruned. |
| Also | Three switches, a freeze, a wiped validator, a member's statement on seven days, and others' traffic to make snapshots due |

After 31 days, 5,068,002 settled transfers and 432 refused ones, all 400 balances and 145,251 rows of statements agreed with the books to the
unit, and so did all 706 checks. A run after the last fix agreed too. Two earlier runs had flagged the member's opening and closing balances. Both times the script was
wrong: it expected a balance for each account, and then had not booked what a killed job had paid so far.

Fifty awkward files and 59 generated variants were checked with `--dry-run`. The runbooks for founding, switching, a dead disk, a
new validator key, two lost disks, a new operator key and offline orders worked as written, with real keys and TLS.

## What was wrong

| Seen | Now |
|---|---|
| After an upgrade, a transfer and two files whose names 0.3.0 had forgotten all paid again, with exit 0 | Their first results; see below |
| A job killed under 0.3.0 over a week before could only exit with 4 | It reports the paid lines, and `conflict` for the rest |
| The check for a changed file went ahead on one validator's word | It takes more than can lie |
| Two files started at once under one name both paid, in 18 runs of 20 | In 0 of 20, if their lowest payer is the same |
| `receipt --name` exited with 1 for a settled payment that was pruned; Python waited 30 s and raised `Unanswered` | The first result |
| *By reading:* a late or unauthorised submission under a pruned name was called a rerun, whatever its contents | The contents are compared |
| Python paid the amount `True`, and `10.5` raised an `AttributeError` | A `ValueError` that says how to write it |
| An accounts file with semicolons or capitals stopped a founding | It has the payment file's reader |
| The README's commands, pasted whole, ran before the network existed | Reported to the README's keeper, with a line that waits |

## Names that 0.3.0 forgot

They are in no state root, and validators hold different histories, so the ledger cannot bind them. Only the last option was built.

| Option | Why not |
|---|---|
| Search the history at each look-up, as 0.3.0 did | The work has no bound, and only `submit` was protected |
| Have the members import the names by motion | It needs a new signed format and a ceremony, and members that prune cannot check it |
| **Each validator copies them from its own history, and answers reruns at the door** | |

The copy reuses the archive of names, so memory stays level and pruning leaves it alone. It also keeps the results that version 1 did not.
A network founded in version 2 has no such file. The first start is longer by one reading of the commits that have names, which was not timed on a long history.

## What is left

- A validator that lacks both the old blocks and the copy lets a forgotten name pay again, as 0.3.0 did. That was seen on a validator
  wiped after pruning; with the two files copied from a peer it did not happen. A lying validator can do the same with a rerun that its payer has signed.
- Two files started at once whose lowest payers differ still both paid, in 19 runs of 20, though no payer pays from both. Closing that needs a
  name that spans payers, or a claim for every payer before any pays, which would double a job's names.
- `0,2,31` at the very end of a file with three columns is paid, though it may have been `0,2,310000`. Spreadsheets save whole files
  without a last line break, so only `--expect-total` can tell. `0,1,250, 000` is read as 250 with the reference `000`.
- Names are compared byte for byte, so `rent` and `rent ` are two payments. Refusing the second would invite a payer to trim an old name and pay it again.
- Where validators prune within a month, there is no statement for the month: it must be put together from shorter ones.
