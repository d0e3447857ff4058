# A restore under a running adapter paid its keys again

## The problem

A model that tested release 0.7.0 found it on real processes. The folder `data` was replaced by a backup while the adapter ran, and 100 keys of 1.00 then paid 397.00.

The writer kept the deleted files, but further readers were opened by path and got the backup. The note of custody was written by path too, so it vouched for files that nobody had checked.

## The fix

The writer remembers the inode, length and time of modification of the file and its log. Each query and each commit compares them, and fails with `database` if anybody else has changed one. All four databases share this. The port is also bound before any database is made.

Opening all readers at the start was rejected, since it misses a copy over the files in place, and messages would be stored in a deleted inbox.

## The test

`a_database_that_is_restored_while_it_is_open_is_neither_read_nor_written` in `crates/adapter/src/database/tests.rs`. It failed with the fix taken out.

## What it costs, and what is left

Each query makes two more calls of `stat`. The adapter needs a restart after any outside write, even a checkpoint by `sqlite3`. A copy in place that begins and ends within one of the adapter's own commits is not noticed.

Together with the other changes since 0.7.0, a payment in JSON took 104 to 112 µs of the adapter's processor time, against 62 to 73 µs before. Those were three alternating runs each of 60,000 payments, over 1,000 connections
of HTTP/1.1 on a crowded machine. The rate was no lower, at 8,800 to 10,700 a second against 7,400 to 8,300. The share of each change was not measured.

`a_copy_over_the_files_during_a_commit_is_noticed` is the expected failure for the copy within a commit. The commit changes the same lengths and times, so only reading the files again after each commit would show the copy.
