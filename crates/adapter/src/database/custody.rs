//! Tells whether anybody else has written a database's files. A running adapter then stops using it, since it no longer
//! knows what the files hold. If nobody has, a restart is spared the check of the seal, which reads everything.
//!
//! After each commit, a note takes the files' inode numbers and times of change. The system sets those, so no copy has
//! them. A note that is lost or out of date only costs that check, so it is not synced.
//!
//! A kill during a commit leaves that note out of date. So another is taken before the commit, of the main file and of the
//! seals before and after. If the main file is unchanged, the log's own checksums and either seal vouch for the rest.
//!
//! A commit's checkpoint changes the main file too. But each commit puts a random stamp into the file's header, which the checkpoint
//! writes first. A copy with that stamp cannot have begun before the checkpoint, so the log has every page that it may lack.
//!
//! All that holds only until the machine starts anew. An image of a running disk keeps the inodes and times too, and may have
//! taken the files' contents at another moment.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use rusqlite::ffi;

const NOTE: &str = "db-custody";
const INTENT: &str = "db-intent";
/// Where SQLite's header has the `application_id`.
const STAMP_OFFSET: u64 = 68;
const NOTING_SECONDS_MAX: u64 = 3;

/// A file's device, inode, length and time of change.
type Identity = (u64, u64, u64, i64, i64);

#[derive(BorshSerialize, BorshDeserialize)]
struct Intent {
    files: [Identity; 2],
    seals: [i64; 2],
    stamp: i32,
    /// In seconds. A note that has been restored has a later time of change.
    taken: i64,
    boot: String,
}

/// The kernel's id for the time between two starts of the machine.
pub(super) static BOOT: LazyLock<Option<String>> =
    LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").ok());

/// The files as the writer has left them.
pub struct Custody {
    pub path: PathBuf,
    left: RwLock<Left>,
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
    pub fn take(path: &Path) -> Self {
        note(path).ok();
        Self { path: path.into(), left: RwLock::new(Left { files: see(path), is_writing: false }) }
    }

    pub fn check(&self) -> rusqlite::Result<()> {
        self.compare(&self.left.read()).map(drop)
    }

    /// Lets `write` change the files, which it may do even if it fails.
    pub fn change<T>(&self, write: impl FnOnce() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
        self.turn_to(true)?;
        let written = write();
        self.turn_to(false)?;
        written.inspect(|_| drop(note(&self.path)))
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
            Some((old, new)) if old.iter().zip(&new).all(fits) => Ok(new),
            _ => Err(replaced(&self.path)),
        }
    }
}

pub fn replaced(path: &Path) -> rusqlite::Error {
    let advice =
        format!("{} was changed or removed while the adapter ran, so restart the adapter", path.display());
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_READONLY_DBMOVED), Some(advice))
}

fn see(path: &Path) -> Option<[Seen; 2]> {
    let of = |path: &Path| {
        let its = fs::metadata(path).ok()?;
        Some(Seen { file: (its.dev(), its.ino()), contents: (its.len(), its.mtime(), its.mtime_nsec()) })
    };
    Some([of(path)?, of(&path.with_extension("db-wal"))?])
}

pub(super) fn note(path: &Path) -> io::Result<()> {
    overwrite(&path.with_extension(NOTE), &identities(path)?)
}

pub fn note_intent(path: &Path, seals: [i64; 2], stamp: i32) -> io::Result<()> {
    let (taken, boot) = (jiff::Timestamp::now().as_second(), BOOT.clone().unwrap_or_default());
    overwrite(&path.with_extension(INTENT), &Intent { files: identities(path)?, seals, stamp, taken, boot })
}

fn overwrite(path: &Path, value: &impl borsh::BorshSerialize) -> io::Result<()> {
    File::options().create(true).write(true).truncate(false).open(path)?.write_all(&borsh::to_vec(value)?)
}

fn read<T: borsh::BorshDeserialize>(path: &Path) -> Option<T> {
    borsh::from_slice(&fs::read(path).ok()?).ok()
}

pub fn is_unbroken(path: &Path) -> bool {
    identities(path).is_ok_and(|found| read(&path.with_extension(NOTE)) == Some(found))
}

/// The seals of which the database must have one, if only its last commit has written it since that began.
pub fn intended_seals(path: &Path) -> Option<[i64; 2]> {
    let Intent { files: [main, log], seals, stamp, taken, .. } = read(&path.with_extension(INTENT))
        .filter(|its: &Intent| BOOT.as_ref().is_none_or(|boot| *boot == its.boot))?;
    let [main_now, log_now] = identities(path).ok()?;
    let is_same_file = |old: Identity, new: Identity| (old.0, old.1) == (new.0, new.1) && old.2 <= new.2;
    if main == main_now {
        return is_same_file(log, log_now).then_some(seals);
    }
    let mut found = [0; 4];
    File::open(path).and_then(|file| file.read_exact_at(&mut found, STAMP_OFFSET)).ok()?;
    let was_cut_short =
        read::<[Identity; 2]>(&path.with_extension(NOTE)).is_none_or(|[noted, _]| noted == main);
    let is_own_checkpoint = was_cut_short
        && i32::from_be_bytes(found) == stamp
        && fs::metadata(path.with_extension(INTENT)).ok()?.ctime().abs_diff(taken) <= NOTING_SECONDS_MAX
        && is_same_file(main, main_now)
        && is_same_file(log, log_now);
    is_own_checkpoint.then_some([seals[1]; 2])
}

fn identities(path: &Path) -> io::Result<[Identity; 2]> {
    let of = |path: &Path| {
        fs::metadata(path).map(|file| (file.dev(), file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
    };
    Ok([of(path)?, of(&path.with_extension("db-wal"))?])
}
