//! Second names for a database's files, under which its writer opens them, and which are then removed.
//!
//! The kernel reports a write to the folder in which the file was opened. So the [watch](super::watch) on the real folder hears
//! every other program's writes, and none of the adapter's own.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub const ENDINGS: [&str; 3] = ["db", "db-wal", "db-shm"];

pub struct Alias {
    real: PathBuf,
    folder: PathBuf,
}

impl Alias {
    pub fn make(real: &Path) -> io::Result<Self> {
        let alias = Self { folder: real.with_extension("opening"), real: real.into() };
        unless(ErrorKind::NotFound, fs::remove_dir_all(&alias.folder))?;
        fs::create_dir(&alias.folder)?;
        // Whatever else is left belongs to a database that has been removed.
        if !real.try_exists()? {
            return Ok(alias);
        }
        // Another program that has the database open, or opens it now, must have the same three files.
        for ending in ENDINGS {
            let real = real.with_extension(ending);
            unless(ErrorKind::AlreadyExists, File::create_new(&real).map(drop))?;
            unless(ErrorKind::NotFound, fs::hard_link(real, alias.path().with_extension(ending)))?;
        }
        Ok(alias)
    }

    pub fn path(&self) -> PathBuf {
        self.folder.join("own.db")
    }

    /// Gives the files that SQLite has made their real names. Nothing may be committed before that.
    pub fn publish(self) -> io::Result<()> {
        for ending in ENDINGS {
            // Moving the name that is open would have the writes reported in the real folder.
            let spare = self.folder.join(ending);
            fs::hard_link(self.path().with_extension(ending), &spare)?;
            fs::rename(spare, self.real.with_extension(ending))?;
        }
        File::open(self.real.parent().expect("a database is in a folder"))?.sync_all()
    }
}

impl Drop for Alias {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.folder).ok();
    }
}

fn unless(harmless: ErrorKind, done: io::Result<()>) -> io::Result<()> {
    done.or_else(|error| if error.kind() == harmless { Ok(()) } else { Err(error) })
}
