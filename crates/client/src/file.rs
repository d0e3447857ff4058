//! Files that survive a power cut, and errors that name the file they concern.

use std::fmt::Display;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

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
    std::fs::read_to_string(path).map_err(|error| FileError::new(path, error))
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

/// The file appears whole or not at all, and is on the disk when this returns.
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>, placement: Placement) -> Result<(), FileError> {
    let write = || {
        let is_secret = matches!(placement, Placement::Secret | Placement::ReplaceSecret);
        let mode = Permissions::from_mode(if is_secret { 0o600 } else { 0o666 });
        let mut draft = tempfile::Builder::new().permissions(mode).tempfile_in(folder_of(path))?;
        draft.write_all(contents.as_ref())?;
        draft.as_file().sync_all()?;
        match placement {
            Placement::Replace | Placement::ReplaceSecret => draft.persist(path)?,
            Placement::New | Placement::Secret => draft.persist_noclobber(path)?,
        };
        sync_folder_of(path)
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
