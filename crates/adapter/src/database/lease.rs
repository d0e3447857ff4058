//! Spares a start after a loss of power the check of the seal. The notes of [custody](super::custody) are not synced, so they
//! are then out of date, as they would be after a restore.
//!
//! While the writer commits, it syncs a lease each second, which says that the files' changes of the next seconds are its own.
//! If the machine has started anew since, and the files have no other time of change, they are as the loss of power left them.
//! Without a new start the lease counts for nothing, since a script can kill an adapter and restore its files within seconds.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

const NOTE: &str = "db-lease";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const LIFE_SECONDS: i64 = 3;
/// The disk may have an earlier time of change than the lease has seen.
const LAG_SECONDS_MAX: i64 = 60;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Lease {
    /// The kernel's id for the time between two starts of the machine.
    pub boot: String,
    /// In seconds.
    pub taken: i64,
    /// The inode and the time of change of the main file and of the log. A new start may give the device another number.
    pub files: [(u64, i64); 2],
}

fn boot() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

pub(super) fn files(path: &Path) -> io::Result<[(u64, i64); 2]> {
    let of = |path: &Path| fs::metadata(path).map(|file| (file.ino(), file.ctime()));
    Ok([of(path)?, of(&path.with_extension("db-wal"))?])
}

impl Lease {
    pub fn read(path: &Path) -> Option<Self> {
        borsh::from_slice(&fs::read(path.with_extension(NOTE)).ok()?).ok()
    }

    /// Whether the files are the writer's own, if they are `found` so and the lease's file was `written` in that second.
    pub fn covers(&self, written: i64, found: [(u64, i64); 2]) -> bool {
        let is_covered =
            |time: i64| (-LAG_SECONDS_MAX..=LIFE_SECONDS).contains(&time.saturating_sub(self.taken));
        let is_own = |(noted, found): (&(u64, i64), (u64, i64))| {
            noted.0 == found.0 && (noted.1 == found.1 || is_covered(found.1))
        };
        is_covered(written) && self.files.iter().zip(found).all(is_own)
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        let mut file =
            File::options().create(true).write(true).truncate(false).open(path.with_extension(NOTE))?;
        file.write_all(&borsh::to_vec(self)?)?;
        file.sync_all()?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    }
}

pub fn has_outlasted_the_machine(path: &Path) -> bool {
    let (Some(lease), Ok(boot), Ok(found), Ok(note)) =
        (Lease::read(path), boot(), files(path), fs::metadata(path.with_extension(NOTE)))
    else {
        return false;
    };
    lease.boot != boot && lease.covers(note.ctime(), found)
}

/// Files that somebody else may have written must not get by at a later start either.
pub fn revoke(path: &Path) {
    if fs::remove_file(path.with_extension(NOTE)).is_ok() {
        File::open(path.parent().unwrap_or(path)).and_then(|folder| folder.sync_all()).ok();
    }
}

/// No commit waits for the sync, since a lease that is late only costs the check.
#[derive(Default)]
pub struct Renewer(Option<(Instant, JoinHandle<()>)>);

impl Renewer {
    /// The writer calls this while it knows the files to be its own.
    pub fn renew(&mut self, path: &Path) {
        let is_due = |(last, sync): &(Instant, JoinHandle<()>)| {
            last.elapsed() >= RENEWAL_INTERVAL && sync.is_finished()
        };
        if self.0.as_ref().is_none_or(is_due)
            && let (Ok(boot), Ok(files)) = (boot(), files(path))
        {
            let (lease, path) =
                (Lease { boot, taken: jiff::Timestamp::now().as_second(), files }, PathBuf::from(path));
            let sync =
                std::thread::Builder::new().name("lease".into()).spawn(move || drop(lease.write(&path)));
            self.0 = sync.ok().map(|sync| (Instant::now(), sync));
        }
    }
}

impl Drop for Renewer {
    fn drop(&mut self) {
        self.0.take().map(|(_, sync)| sync.join());
    }
}
