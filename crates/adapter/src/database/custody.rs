//! Tells whether anybody else has written a database's files. A running adapter then stops using it, since it no longer
//! knows what the files hold.
//!
//! Between commits, the files' lengths and times show that. A commit changes those too, so the files are also
//! [watched](super::watch). If the watch cannot tell a query from a write, the [seal] decides. That reads the whole database,
//! and everybody waits for it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use parking_lot::{Mutex, RwLock};
use rusqlite::ErrorCode::{DatabaseBusy, OutOfMemory};
use rusqlite::{Connection, Transaction, ffi};

use super::watch::Watch;
use super::{open_reader, seal};

/// The files as the writer has left them.
pub struct Custody {
    pub path: PathBuf,
    left: RwLock<Left>,
    watch: Watch,
    /// Nothing is committed while another thread holds it.
    sealed: Mutex<Sealed>,
    /// So many of the watch's closes have proved harmless.
    cleared: AtomicU64,
}

#[derive(Default)]
struct Sealed {
    /// That of the last commit, once there has been one.
    value: Option<i64>,
    /// It stays open, since the watch would count its close too.
    reader: Option<Connection>,
}

struct Left {
    files: Option<[Seen; 2]>,
    /// The writer is changing their contents.
    is_writing: bool,
}

#[derive(Clone, Copy)]
struct Seen {
    file: (u64, u64),
    /// A new owner or mode leaves these alone.
    contents: (u64, i64, i64),
}

impl Custody {
    pub fn take(path: &Path) -> io::Result<Self> {
        let watch = Watch::begin(path)?;
        let left = RwLock::new(Left { files: see(path), is_writing: false });
        Ok(Self { path: path.into(), left, watch, sealed: Mutex::default(), cleared: 0.into() })
    }

    pub fn check(&self) -> rusqlite::Result<()> {
        self.compare(&self.left.read())?;
        self.clear_closes()
    }

    fn clear_closes(&self) -> rusqlite::Result<()> {
        let heard = self.watch.closes();
        if self.cleared.load(Ordering::SeqCst) >= heard {
            return Ok(());
        }
        let Sealed { value, reader } = &mut *self.sealed.lock();
        self.require(!self.watch.has_heard())?;
        let (heard, is_cleared) = (self.watch.closes(), self.cleared.load(Ordering::SeqCst) >= heard);
        if let Some(value) = value.filter(|_| !is_cleared) {
            let reader = match reader {
                Some(reader) => reader,
                None => reader.insert(open_reader(&self.path)?),
            };
            reader.execute_batch("PRAGMA shrink_memory")?;
            match seal::is_intact(reader).and_then(|is_intact| Ok(is_intact && seal::value(reader)? == value))
            {
                // These say nothing of the file, so the next request looks again.
                Err(error) if matches!(error.sqlite_error_code(), Some(DatabaseBusy | OutOfMemory)) => {
                    return Err(error);
                }
                is_own => self.require(is_own == Ok(true))?,
            }
            self.cleared.store(heard, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Makes sure that `transaction` builds on the last commit.
    pub fn check_beginning(&self, transaction: &Transaction) -> rusqlite::Result<()> {
        let found = seal::value(transaction)?;
        self.require(self.sealed.lock().value == Some(found))
    }

    pub fn commit(&self, transaction: Transaction) -> rusqlite::Result<()> {
        let (value, mut sealed) = (seal::value(&transaction)?, self.sealed.lock());
        transaction.commit().map(|()| sealed.value = Some(value))
    }

    /// A failure lasts.
    fn require(&self, is_own: bool) -> rusqlite::Result<()> {
        if !is_own {
            self.watch.note_write();
            return Err(replaced(&self.path));
        }
        Ok(())
    }

    /// Lets `write` change the files, which it may do even if it fails.
    pub fn change<T>(&self, write: impl FnOnce() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
        self.turn_to(true)?;
        let written = write();
        self.turn_to(false)?;
        self.clear_closes()?;
        written
    }

    fn turn_to(&self, is_writing: bool) -> rusqlite::Result<()> {
        let left = &mut *self.left.write();
        *left = Left { files: Some(self.compare(left)?), is_writing };
        Ok(())
    }

    fn compare(&self, left: &Left) -> rusqlite::Result<[Seen; 2]> {
        let fits = |(old, new): (&Seen, &Seen)| {
            old.file == new.file && (left.is_writing || old.contents == new.contents)
        };
        match left.files.zip(see(&self.path)) {
            Some((old, new)) if old.iter().zip(&new).all(fits) && !self.watch.has_heard() => Ok(new),
            _ => Err(replaced(&self.path)),
        }
    }
}

fn replaced(path: &Path) -> rusqlite::Error {
    let advice = format!(
        "another program has written or removed {} while the adapter ran, so restart the adapter",
        path.display()
    );
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_READONLY_DBMOVED), Some(advice))
}

fn see(path: &Path) -> Option<[Seen; 2]> {
    let of = |path: &Path| {
        let its = fs::metadata(path).ok()?;
        Some(Seen { file: (its.dev(), its.ino()), contents: (its.len(), its.mtime(), its.mtime_nsec()) })
    };
    Some([of(path)?, of(&path.with_extension("db-wal"))?])
}
