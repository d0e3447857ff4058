//! The JSON files that users pass to each other. Each says what it is and which version.

use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::failure::Failure;

pub trait Document: Serialize + DeserializeOwned {
    const FORMAT: &str;
    const VERSION: u32;

    fn read(path: &Path) -> Result<Self, Failure> {
        let bytes = std::fs::read(path).map_err(|error| Failure::file(path, error))?;
        let unreadable = |error| Failure::file(path, format!("not a {} file: {error}", Self::FORMAT));
        let Envelope { format, version, body } =
            serde_json::from_slice::<Envelope<serde_json::Value>>(&bytes).map_err(unreadable)?;
        if format != Self::FORMAT {
            return Err(Failure::file(path, format!("it is a {format:?} file, not a {} file", Self::FORMAT)));
        }
        if version != Self::VERSION {
            let reason =
                format!("its version is {version}, and this release reads version {}", Self::VERSION);
            return Err(Failure::file(path, reason));
        }
        serde_json::from_value(body).map_err(unreadable)
    }

    fn to_text(&self) -> String {
        let envelope = Envelope { format: Self::FORMAT.into(), version: Self::VERSION, body: self };
        serde_json::to_string_pretty(&envelope).expect("a document is plain data") + "\n"
    }

    fn write(&self, path: &Path) -> Result<(), Failure> {
        Destination::reserve(path)?.write(&self.to_text())
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format: String,
    version: u32,
    #[serde(flatten)]
    body: T,
}

/// A file that appears whole or not at all. Reserving it before anything is sent finds a bad path while
/// that is still harmless.
pub struct Destination {
    path: PathBuf,
    draft: NamedTempFile,
}

impl Destination {
    pub fn reserve(path: &Path) -> Result<Self, Failure> {
        if path.metadata().is_ok_and(|existing| !existing.is_file()) {
            return Err(Failure::file(path, "it is not a regular file"));
        }
        let draft = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(path.parent().unwrap_or(Path::new("")))
            .map_err(|error| Failure::file(path, format!("it cannot be written: {}", error.kind())))?;
        Ok(Self { path: path.into(), draft })
    }

    pub fn write(mut self, text: &str) -> Result<(), Failure> {
        let written = self.draft.write_all(text.as_bytes()).and_then(|()| self.draft.as_file().sync_all());
        let placed = written.and_then(|()| self.draft.persist(&self.path).map_err(|failed| failed.error));
        placed.map(drop).map_err(|error| Failure::file(&self.path, error))
    }

    /// For a command that has moved money, whose exit status must go on saying so.
    pub fn write_or_warn(self, text: &str) -> bool {
        let path = self.path.clone();
        let written = self.write(text).is_ok();
        if !written {
            eprintln!("warning: {} could not be written; the outcome stands", path.display());
        }
        written
    }
}
