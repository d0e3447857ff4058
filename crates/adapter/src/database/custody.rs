//! Stops the use of a database once anybody else has written its files, since what is stored from then on might be lost.
//!
//! Between commits, the files' lengths and times show that, unless a `touch` explains the times. A commit changes those too, so the files are also
//! [watched](super::watch). No answer rests on either, since [every page is checked](super::checked) as it is read.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::RwLock;
use rusqlite::ffi;

use super::checked::CheckedFiles;
use super::watch::Watch;

/// The files as the writer has left them.
pub struct Custody {
    pub path: PathBuf,
    pub files: Arc<CheckedFiles>,
    left: RwLock<Left>,
    watch: Watch,
}

struct Left {
    files: Option<[Seen; 2]>,
    /// The writer is changing their contents.
    is_writing: bool,
    /// So many had come before the look at the files.
    touches: u64,
}

#[derive(Clone, Copy)]
struct Seen {
    file: (u64, u64),
    length: u64,
    modified: (i64, i64),
}

impl Custody {
    pub fn take(path: &Path, files: Arc<CheckedFiles>) -> io::Result<Self> {
        let watch = Watch::begin(path)?;
        let left = RwLock::new(Left { files: see(path), is_writing: false, touches: 0 });
        Ok(Self { path: path.into(), files, left, watch })
    }

    pub fn check(&self) -> rusqlite::Result<()> {
        self.compare(&self.left.read()).map(drop)
    }

    /// Leaves out the look at the lengths and times.
    pub fn check_briefly(&self) -> rusqlite::Result<()> {
        if self.files.is_altered() || self.watch.has_heard() { Err(replaced(&self.path)) } else { Ok(()) }
    }

    /// Gives the reason for a failure, if that is somebody else's write.
    pub fn explain(&self, error: rusqlite::Error) -> rusqlite::Error {
        self.check().err().unwrap_or(error)
    }

    /// Lets `write` change the files, which it may do even if it fails. What shows only afterwards fails the next call.
    pub fn change<T>(&self, write: impl FnOnce() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
        self.turn_to(true)?;
        let written = write();
        self.turn_to(false).ok();
        written.map_err(|error| self.explain(error))
    }

    fn turn_to(&self, is_writing: bool) -> rusqlite::Result<()> {
        let left = &mut *self.left.write();
        let touches = self.watch.touches();
        *left = Left { files: Some(self.compare(left)?), is_writing, touches };
        Ok(())
    }

    /// A failure lasts.
    fn compare(&self, left: &Left) -> rusqlite::Result<[Seen; 2]> {
        let fits = |(old, new): (&Seen, &Seen)| {
            let is_on_time = || old.modified == new.modified || self.watch.touches() > left.touches;
            old.file == new.file && (left.is_writing || old.length == new.length && is_on_time())
        };
        match left.files.zip(see(&self.path)) {
            Some((old, new)) if old.iter().zip(&new).all(fits) => self.check_briefly().map(|()| new),
            _ => {
                self.files.note_altered();
                Err(replaced(&self.path))
            }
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
        Some(Seen {
            file: (its.dev(), its.ino()),
            length: its.len(),
            modified: (its.mtime(), its.mtime_nsec()),
        })
    };
    Some([of(path)?, of(&path.with_extension("db-wal"))?])
}
