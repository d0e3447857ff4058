# A failed sync lost an adapter's later commits

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A thinly provisioned disk ran dry, so one `fsync` failed. The operator stopped the adapter, extended the disk and started it again.
Of 24 recalls that got `COMP`, three were left after the next orderly reboot.

**Cause.** Linux counts a page as clean once its sync has failed. The start read the failed commit from the page cache, and appended after it. Once the cache
was gone, SQLite ended the log at the hole. All of the adapter's databases are opened this way. The index, whose commits are mostly not synced, had the same fault without a restart.

**Fix.** The first sync of a log in each process, and the first after a failure, write all its committed frames again in place. Every start makes such a sync.
The tester suggested a checkpoint that truncates the log. That cannot run while a shell has a query open, and would not cover the index between two starts.

**Tests.** `failed_syncs.rs` in `crates/adapter/src/database/tests` draws failed syncs, restarts and reboots on a model of that page cache. The tester's script on loop devices passes too.

**Cost.** A start writes each log once more, which is usually up to 4 MB, and up to 128 MB for the index.
