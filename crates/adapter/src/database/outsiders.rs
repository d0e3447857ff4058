//! Other programs that read a database, such as the `sqlite3` shell.
//!
//! They share the `-shm` file with every run of the adapter, since the last of them to close moves the log into the main file by
//! the index that it finds there. Their marks in that index do not bound the adapter's checkpoints, so those wait for them.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::process::{Flock, FlockType, fcntl_getlk};

/// SQLite's five locks for readers are on these bytes of the `-shm` file.
const READ_LOCKS: std::ops::Range<u64> = 123..128;

pub struct Outsiders(File);

impl Outsiders {
    pub fn of(database: &Path) -> io::Result<Self> {
        File::open(database.with_extension("db-shm")).map(Self)
    }

    /// A query that begins later sees every commit so far, so a checkpoint of those changes nothing for it.
    pub fn may_be_reading(&self) -> bool {
        let (start, length) = (READ_LOCKS.start, READ_LOCKS.end - READ_LOCKS.start);
        // The kernel leaves out the locks of the process that asks.
        !matches!(fcntl_getlk(&self.0, &Flock { start, length, ..FlockType::WriteLock.into() }), Ok(None))
    }
}
