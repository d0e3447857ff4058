//! Files that survive a power cut, and errors that name the file they concern.

use std::fmt::Display;
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{}: {reason}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub reason: String,
}

impl FileError {
    pub fn new(path: &Path, reason: impl Display) -> Self {
        Self { path: path.into(), reason: reason.to_string() }
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String, FileError> {
    let text = std::fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    // Some editors begin a file with a byte-order mark.
    Ok(text.strip_prefix('\u{feff}').map(String::from).unwrap_or(text))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// Takes the place of a file that is there.
    Replace,
    /// Fails if a file is there.
    New,
    /// As `New`, and only its owner can read it.
    Secret,
    /// As `Replace`, and only its owner can read it.
    ReplaceSecret,
}

/// A file that is being written. It appears whole or not at all, unless it is mounted by itself.
pub struct Draft {
    path: PathBuf,
    placement: Placement,
    file: NamedTempFile,
}

impl Draft {
    /// A file that it replaces passes on its owners and permissions, so a private one stays private.
    pub fn create(path: &Path, placement: Placement) -> io::Result<Self> {
        let is_secret = matches!(placement, Placement::Secret | Placement::ReplaceSecret);
        let kept = path.metadata().ok().filter(|_| !is_secret);
        let mode = Permissions::from_mode(if is_secret || kept.is_some() { 0o600 } else { 0o666 });
        let file = tempfile::Builder::new().permissions(mode).tempfile_in(folder_of(path))?;
        kept.map_or(Ok(()), |kept| inherit(file.as_file(), &kept))?;
        Ok(Self { path: path.into(), placement, file })
    }

    pub fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)
    }

    /// The file is in place, and on the disk, when this returns.
    pub fn finish(self) -> io::Result<()> {
        self.file.as_file().sync_all()?;
        match self.placement {
            Placement::Replace | Placement::ReplaceSecret => match self.file.persist(&self.path) {
                // Nothing can take the place of a file that is mounted into a container, so that is written over.
                Err(failed) if failed.error.kind() == io::ErrorKind::ResourceBusy => {
                    let (mut draft, mut mounted) = (failed.file.reopen()?, File::create(&self.path)?);
                    return io::copy(&mut draft, &mut mounted).and_then(|_| mounted.sync_all());
                }
                placed => placed?,
            },
            Placement::New | Placement::Secret => self.file.persist_noclobber(&self.path)?,
        };
        sync_folder_of(&self.path)
    }
}

/// Only root can give a file away. If its group cannot be kept either, the new group gets no more than everybody had.
fn inherit(file: &File, old: &Metadata) -> io::Result<()> {
    let group = Some(old.gid());
    let has_group = fchown(file, Some(old.uid()), group).or_else(|_| fchown(file, None, group)).is_ok();
    let mode = if has_group { old.mode() } else { old.mode() & !0o070 | (old.mode() & 0o007) << 3 };
    file.set_permissions(Permissions::from_mode(mode))
}

/// Writes a whole [`Draft`].
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>, placement: Placement) -> Result<(), FileError> {
    let write = || {
        let mut draft = Draft::create(path, placement)?;
        draft.push(contents.as_ref())?;
        draft.finish()
    };
    write().map_err(|error| FileError::new(path, error))
}

/// Makes the folder and any that are missing above it. They are on the disk when this returns.
pub fn create_folder(path: &Path) -> Result<(), FileError> {
    let is_missing = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
    let missing: Vec<_> = path.ancestors().take_while(is_missing).collect();
    let created = fs::create_dir_all(path).and_then(|()| missing.into_iter().try_for_each(sync_folder_of));
    created.map_err(|error| FileError::new(path, error))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// A file's name is part of its folder, which is synced apart from it.
fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}
