# Telling a reader of the adapter's database from a writer

## The problem

An adapter [stops using its database](an-adapter-checks-its-database-at-every-start.md) once another program has written it, since a copy over a running index could make it pay a key again.
It heard of that by `IN_CLOSE_WRITE`. But SQLite opens a log for writing even to read it, so one `sqlite3 -readonly` stopped a bank's payments until a restart.

## The options

| Option | Verdict |
|---|---|
| Ignore closes of the `-wal` and `-shm` files | `rsync --inplace` copies only the log if the main file is unchanged. Within one commit, nothing would notice. |
| SQLite's `unix-excl`, so that others get "database is locked" before they open the log | It is sound, but nobody can then query a running adapter. Seven tests read or stall a running adapter's database from outside, and would have had to change. |
| Make the log read-only once it is open | Root ignores that, and release 0.8.0 could not open it after a crash. |
| fanotify, which names the writing process | The usual filters of containers refuse it. |
| Check the log's checksums after such a close | A checkpoint may have carried foreign pages into the main file by then. |
| Let the adapter write under other names | Chosen. |

## The design

inotify reports a write to the folder through which the file was opened. So the writer opens hard links in a folder of its own, which it then removes. A watch for `IN_MODIFY` on `data` hears every write
under the real names, and none of the adapter's. The earlier entry had dismissed `IN_MODIFY` because the adapter's own commits raise it, which is true only of a watch on the file itself.

That also closes a hole which the earlier entry names. A program that writes during a commit, and keeps the file open, is now noticed at once.

## What it costs

`data` needs a file system with hard links, and `lsof` shows the writer's files as deleted. A write through a mapping, or through a hard link in another folder, raises no event here. It is noticed only by the files' times between commits,
where closing the file used to show it too. No usual tool for copying or restoring writes in those ways.
[A later check](../checks/banks-standbys-and-institutions.md) closed that hole, at the cost of a check of the whole file after each outside query.

## The tests

`database/tests.rs` opens all three files for writing during a commit, and writes one byte into each during another. `adapter/standby.rs` queries a paying adapter from another process.

[Checking every page](checking-every-page.md) has since replaced the check after a close, and the watch leaves the `-shm` file alone.
