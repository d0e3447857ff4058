# A shell that only read erased an adapter's messages

**Found by** a tester, a model, on release 0.9.0. Earlier checks had noted the torn backup and the `touch`.

**How it showed.** A `sqlite3` shell ran a `SELECT`, stayed open across a restart, and was closed while the adapter was stopped. Of 23 recalls, three remained.
A long query or a `.backup` could also see parts of later commits, and a `touch` stopped the adapter until a restart.

**Cause.** The last program to close a database moves the log into the main file, by the index in its `-shm` file. Each start gave that name to a new file, so the
shell kept an index whose header nobody cleared. The header was also cleared only after a commit, which a kill could skip. The adapter's checkpoints go by its private
index, which lacks other programs' marks. And a new modification time counted as a write.

**Fix.** A start keeps all three files, and makes any that is missing before it opens the database. The header is cleared when the write lock is taken. A checkpoint
waits while another process has a reader's lock. A new time counts for nothing if the kernel has reported a change of attributes.

**Tests.** `outsiders.rs` in `crates/adapter/src/database/tests`.

**Cost.** The log grows while another program keeps a transaction open. Linux reports `touch -m` as a write, so that still stops the adapter until a restart.
