//! Why a validator did not start, or stopped.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot {action} at {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is not a valid {kind}: {reason}", path.display())]
    Content { kind: &'static str, path: PathBuf, reason: String },
}

impl NodeError {
    /// Whether the operator's input is at fault, rather than the machine or the network.
    pub fn is_bad_input(&self) -> bool {
        matches!(self, Self::File { .. } | Self::Content { .. })
    }

    pub(crate) fn file(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { action, path: path.into(), cause }
    }

    pub(crate) fn content<E: ToString>(kind: &'static str, path: &Path) -> impl FnOnce(E) -> Self {
        move |error| Self::Content { kind, path: path.into(), reason: error.to_string() }
    }
}
