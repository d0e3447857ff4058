# An adapter's torn backup paid twice

## The problem

[The trial](../checks/adapter-trial.md) had tied each database to its log with a stamp, and had left a file that is copied during a checkpoint to a sentence in the guide.
A test now takes the first two pages of Tuesday's `index.db`, which name the newest block, and the rest from Monday's. The adapter started on that file, and **paid Tuesday's key again**.

## The options

| Option | Verdict |
|---|---|
| More stamps | A copy can be torn between any two pages, so each page would need one. That takes a file layer of our own under SQLite. |
| `PRAGMA integrity_check` alone | In the test, the table and its indexes are stale together, which it cannot see. |
| Never trust a copy | Keys and originals that validators have pruned would be lost, and so would the inbox. |
| A seal over all rows, with `integrity_check` for the indexes and free pages | Chosen, and the only one built. It replaces the stamp, and does not ask how the files came to be wrong. |

The seal is the exclusive or of a 64-bit hash of each row. Triggers keep it in the row's own transaction, in all three databases, so no statement can forget it.
A unit test joins the files of any two of eight moments at every page, with and without a log. Each mixture is refused, or has exactly what one commit left.

The test on processes once failed, since SQLite called its torn file malformed, and the adapter refused it in other words. SQLite says that of a copy that is shorter than its first page claims, as when Tuesday's payment has added a page.
That file was not kept, but a unit test gives the same error. It now has the same message as any other torn file.

## What it costs

The check reads the whole database. That was never timed on a large one. So each commit also notes the inode numbers and
times of change of the two files, and a start that finds them unchanged skips the check. A kill in the middle of a commit, or a loss of power, still leads to it. That is likely at a high rate,
and **with hundreds of millions of lines, such a restart would take tens of minutes**. A standby avoids that wait. Checking each page as it is read would remove it, and was not built. [A later change](an-adapter-s-slow-start-after-a-kill.md) spares some kills the check.

The seal adds about 4 µs of processor time to a payment in JSON, and about 28 µs at each bank to one in ISO 20022. [The runs](../measurements/the-adapter-on-a-quiet-machine.md) have the waits.
