//! A folder of the operating system's.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::{Disk, File};
use crate::StoreError;

pub struct RealDisk(RealFile);

struct RealFile {
    handle: fs::File,
    path: PathBuf,
}

fn failed(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |cause| StoreError::Io { action, path: path.into(), cause }
}

/// What Linux says when a device or a file system cannot give back what was stored. Any other error, such as
/// a missing permission, says nothing against the data, so nothing may be thrown away for it.
const MEDIUM_ERRORS: [i32; 5] = [libc::EIO, libc::EBADMSG, libc::EUCLEAN, libc::ENODATA, libc::EILSEQ];

pub fn is_medium_error(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| MEDIUM_ERRORS.contains(&code))
}

fn unreadable(action: &'static str, path: &Path, offset: u64) -> impl FnOnce(io::Error) -> StoreError {
    move |cause| {
        if !is_medium_error(&cause) {
            return failed(action, path)(cause);
        }
        tracing::warn!(file = %path.display(), offset, %cause, "the disk cannot read a file");
        StoreError::Damaged { file: path.file_name().unwrap_or_default().to_string_lossy().into(), offset }
    }
}

impl RealDisk {
    /// Creates the folder, durably, if it is missing.
    pub fn new(path: &Path) -> Result<Self, StoreError> {
        if !path.is_dir() {
            fs::create_dir_all(path).map_err(failed("create", path))?;
            Self::new(&path.join(".."))?.sync()?;
        }
        let handle = fs::File::open(path).map_err(failed("open", path))?;
        Ok(Self(RealFile { handle, path: path.into() }))
    }

    pub(super) fn lock(&self) -> Result<(), StoreError> {
        self.0.handle.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => StoreError::InUse { path: self.0.path.clone() },
            fs::TryLockError::Error(cause) => failed("lock", &self.0.path)(cause),
        })
    }
}

/// A child that another thread is starting has a copy of the handle for a moment, so closing it would not end the lock.
impl Drop for RealDisk {
    fn drop(&mut self) {
        self.0.handle.unlock().ok();
    }
}

impl Disk for RealDisk {
    fn list(&self) -> Result<Vec<String>, StoreError> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        let names = fs::read_dir(&self.0.path).and_then(|entries| entries.map(name).collect());
        let mut names: Vec<String> = names.map_err(failed("list", &self.0.path))?;
        names.sort();
        Ok(names)
    }

    fn open(&self, name: &str) -> Result<Option<Box<dyn File>>, StoreError> {
        let path = self.0.path.join(name);
        match fs::File::options().read(true).write(true).open(&path) {
            Ok(handle) => Ok(Some(Box::new(RealFile { handle, path }))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(unreadable("open", &path, 0)(error)),
        }
    }

    fn create(&self, name: &str) -> Result<Box<dyn File>, StoreError> {
        let path = self.0.path.join(name);
        let handle = fs::File::create_new(&path).map_err(failed("create", &path))?;
        Ok(Box::new(RealFile { handle, path }))
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), StoreError> {
        let from = self.0.path.join(from);
        fs::rename(&from, self.0.path.join(to)).map_err(failed("rename", &from))
    }

    fn remove(&self, name: &str) -> Result<(), StoreError> {
        let path = self.0.path.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(failed("remove", &path)(error)),
            _ => Ok(()),
        }
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.0.handle.sync_all().map_err(failed("sync", &self.0.path))
    }
}

impl File for RealFile {
    fn size(&self) -> Result<u64, StoreError> {
        Ok(self.handle.metadata().map_err(unreadable("measure", &self.path, 0))?.len())
    }

    fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        let (mut bytes, mut filled) = (vec![0; length], 0);
        while filled < length {
            match self.handle.read_at(&mut bytes[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(unreadable("read", &self.path, offset + filled as u64)(error)),
            }
        }
        bytes.truncate(filled);
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, length: usize) {
        let length = std::num::NonZeroU64::new(length as u64);
        rustix::fs::fadvise(&self.handle, offset, length, rustix::fs::Advice::WillNeed).ok();
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        self.handle.write_all_at(bytes, offset).map_err(failed("write", &self.path))
    }

    fn truncate(&self, size: u64) -> Result<(), StoreError> {
        self.handle.set_len(size).map_err(failed("truncate", &self.path))
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.handle.sync_data().map_err(failed("sync", &self.path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_with_its_disk_although_a_child_still_has_the_handle() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second] = [(); 2].map(|()| RealDisk::new(folder.path()).unwrap());
        first.lock().unwrap();
        let _inherited = first.0.handle.try_clone().unwrap();
        assert!(second.lock().is_err());
        drop(first);
        second.lock().unwrap();
    }
}
