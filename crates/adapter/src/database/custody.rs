//! Spares a restart the check of the seal, which reads everything, if nobody else has written the files.
//!
//! After each commit, a note takes the files' inode numbers and times of change. The system sets those, so no copy has
//! them. A note that is lost or out of date only costs that check, so it is not synced.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const NOTE: &str = "db-custody";

pub fn note(path: &Path) -> io::Result<()> {
    let mut note =
        File::options().create(true).write(true).truncate(false).open(path.with_extension(NOTE))?;
    note.write_all(&identity(path)?)
}

pub fn is_unbroken(path: &Path) -> bool {
    matches!((fs::read(path.with_extension(NOTE)), identity(path)), (Ok(noted), Ok(found)) if noted == found)
}

fn identity(path: &Path) -> io::Result<Vec<u8>> {
    let of = |path: &Path| {
        fs::metadata(path).map(|file| (file.dev(), file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
    };
    borsh::to_vec(&(of(path)?, of(&path.with_extension("db-wal"))?))
}
