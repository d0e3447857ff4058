# The adapter checks every page that it reads

## The problem

A key pays again if the index wrongly says that it is unused. Three guards in a row tried to *hear* a copy over the running index: the files' times, inotify's writes, and a check of the whole file after each close.
A copy through a mapping or another hard link still got by if it fell within a commit and its file stayed open. `no_unheard_copy_of_any_of_the_files_hides_a_row` showed that the adapter then read the foreign pages. We did not go on to a second payment.
The check after a close also ran after a commit, so a busy database could report a stored change as failed.

## The options

| Option | Verdict |
|---|---|
| A counter in memory, compared with the file's in each transaction | Our first plan. Every commit rewrites the counter's page, so that is in the log. A copy of the main file alone leaves it right, and takes the older pages of the index back. A trial in plain SQLite gave the newest counter and no row, and the test has that case. |
| Hear opens as well as closes | An open for a backup looks like one for a restore until it is closed, so each backup would stop the payments. |
| All keys in memory, or hashes of ranges of them | Keys are kept for good, and returns, `TxId`s and signed submissions would each need the same. |
| A checksum for each page, with SQLite's index of the log left in the `-shm` file | An old index of the log sends a reader to an older page that is itself intact. |
| A checksum for each page, with that index in the process's own memory | Chosen. |

## The design

SQLite reads and writes through a thin layer of ours, `database/checked.rs`. A query's rows depend only on pages and on the log's index, and memory holds the truth about both. So it no longer matters how or when anybody writes the files.
The count of closes, the whole-file check at run time and the two reads of the seal in each commit are gone. A query makes no call of `stat`, where it made two. Nothing fails after a commit has succeeded.

The watch stays for another job. It stops the adapter from storing messages in files that have been replaced, before any read would show that.

Other programs still lock the database through the `-shm` file. Each commit clears the header there, so that their next query builds an index from the log.

## What it costs

The layer is unsafe code, since SQLite's interface for it is one of C. The checksums take 8 bytes for each 4 KiB, which is 2 GB of memory for 1 TB of databases.
An outside query holds commits up while it reads the log, and a long one may see pages of a later checkpoint. An unheard copy is noticed only when a page that it has changed is read, at the latest by the next checkpoint if it has changed the log.

## Promise S11

Comparing it with release 0.8.0 showed a real loss. That release paid nothing while it lacked blocks of the last five days. [Accepting a gap](an-adapter-fails-closed.md) had come to lift that too, so one command could make a repeat of today pay twice.
An accepted gap now counts only once it is five days old. The price is the one that 0.8.0 paid: on a network that keeps less, a new index needs an archive, an observer or a backup, or it waits.

[A later comparison](../checks/promise-s11-beside-0-8.md) found one more such loss. One assumption is still new. An adapter with an empty folder [believes a directory](the-directory-states-each-banks-history.md#what-it-costs) that claims a full history. An enrolled bank does not need it.
