# An adapter checks its database at every start, and watches its files

## The problem

An index that claims the newest block and lacks an earlier payment pays that key again. Two expected failures showed how one could get by.

- A start skipped the check of the seal if a note had the files' inodes and times. The image of a running disk has those too, and may have older contents.
- A running adapter compared lengths and times between its commits. A copy that began and ended within one commit looked like that commit.

## The options

| Option | Verdict |
|---|---|
| Further notes, to tell more kinds of restart from a restore | Three rounds of that had each left a hole. Only the contents differ. |
| Check the seal at every start | Chosen. It deletes both notes, the stamp in the header, and two writes of small files from each commit. |
| Pay while the check runs | A key's absence from an unchecked index shows nothing. |
| Watch for `IN_MODIFY` | The adapter's own commits raise it, and the kernel merges equal events. |
| Watch for `IN_CLOSE_WRITE` | Chosen. The adapter closes none of these files while it uses them, and a copy that ends within a commit has closed its file. One that lasts longer changes the times between commits. |
| A thread that reads the events | A signature could come before it wakes. So each query and each signing asks the kernel whether an event waits, which is one `ioctl`. |
| A queue for each database | A user has 128 by default, which containers share. The process has one. |

## What failed

The first version stopped 57 of 120 adapters that were started at once after a kill. Linux frees a dead process's memory after `wait` has returned, and only then closes the mapped file `-shm`.
Leaving that file unwatched would let a copy of it alone take the database back to an earlier commit. So each start removes it, and SQLite makes a new one from the log.

## What it costs

Each start takes as long as reading the database, as a start after a power cut did before. The two expected failures about that delay are gone with the shortcut that they tested, and the known issues keep the delay.

SQLite opens a log for writing even to read it. So a query with `sqlite3` stops a running adapter until its restart. We could not tell that from a copy, and chose to fail closed. [A later design](telling-a-reader-from-a-writer.md) can.

inotify does not see another machine's writes to a network file system. A program that writes only during a commit, and keeps the file open afterwards, is noticed only when it closes it.

## The tests

`a_copy_over_the_files_during_a_commit_is_noticed` was an expected failure. `every_start_checks_the_seal` replaces the tests of the notes, and has the files exactly as their writer left them, which is what the best image has.
