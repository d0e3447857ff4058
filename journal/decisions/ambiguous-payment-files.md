# Two kinds of payment file that were guessed at

**A cut file.** A last row without a line break was refused only if it ended in an amount or an account. Of 197 cuts inside a line, 120 passed,
mostly inside a reference. Such a file is now refused whatever it ends in, unless a control total agrees. The cost is that a whole file from an
editor that writes no last line break needs one added. The message says so.

**Trimmed results.** A job's results were recognised by a status, or by an id that looked like a UUID of version 7. With two columns deleted,
the results of a retry were paid again as a new file.

| Option | Verdict |
|---|---|
| Rename the results' `amount` column, so that no subset of it is a payment file | It cannot be trimmed away, but it breaks every program that reads results, and does nothing for the files that exist. |
| Refuse every column that results have | `name` and `line` are common in payers' own files. |
| **Refuse a file that deleting columns and rows from results could have made** | Chosen. |

Such a file has only columns of results, in their order, with one name in every row and no line number below 2. All 63 subsets are refused,
and `--ignore-column` does not change that. A payer's own file with one row and a column `name` is refused too, until the column is renamed.
With all six columns deleted, results are the original file, and only the job's name tells a rerun from next month's payment.
