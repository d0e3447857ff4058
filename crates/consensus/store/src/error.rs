use std::io;
use std::path::PathBuf;

use switchyard_types::{Height, NetworkId, Outdated, ProofError};

use crate::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is in use by another process", path.display())]
    InUse { path: PathBuf },
    #[error("the file {file} belongs to network {found}, but the genesis is that of {expected}")]
    OtherNetwork { file: String, found: NetworkId, expected: NetworkId },
    #[error(
        "the file {file} has format version {found}, and this release reads versions 1 to {FORMAT_VERSION}"
    )]
    UnknownVersion { file: String, found: u32 },
    #[error(transparent)]
    Outdated(#[from] Outdated),
    #[error("this validator is set up already: it has the file {file}")]
    AlreadySetUp { file: String },
    #[error("the file {file} is damaged at byte {offset}")]
    Damaged { file: String, offset: u64 },
    #[error("a stored handoff proves nothing: {0}")]
    BadHandoff(#[from] ProofError),
    #[error("a recovery has given up the log's blocks, up to {height}")]
    GivenUp { height: Height },
    #[error("an earlier write to the log failed")]
    Stopped,
}

impl StoreError {
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("this validator's history ends at block {newest}")]
    Behind { newest: Height },
    #[error("this validator's history starts at block {oldest}")]
    Pruned { oldest: Height },
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl ReadError {
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Store(error) if error.is_damage())
    }
}
