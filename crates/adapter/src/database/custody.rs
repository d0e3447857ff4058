//! Tells whether anybody else has written a database's files. A running adapter then stops using it, since it no longer
//! knows what the files hold.
//!
//! Between commits, the files' lengths and times show that. A commit changes those too, so the files are also
//! [watched](super::watch).

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::RwLock;
use rusqlite::ffi;

use super::watch::Watch;

/// The files as the writer has left them.
pub struct Custody {
    pub path: PathBuf,
    left: RwLock<Left>,
    watch: Watch,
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
        Ok(Self { path: path.into(), left: RwLock::new(Left { files: see(path), is_writing: false }), watch })
    }

    pub fn check(&self) -> rusqlite::Result<()> {
        self.compare(&self.left.read()).map(drop)
    }

    /// Lets `write` change the files, which it may do even if it fails.
    pub fn change<T>(&self, write: impl FnOnce() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
        self.turn_to(true)?;
        let written = write();
        self.turn_to(false)?;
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
