//! Why a validator did not start, or stopped.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use switchyard_engine::Halt;
use switchyard_engine::budget::CapTooSmall;
use switchyard_gateway::StartError;
use switchyard_replica::{ReplicaError, StoreError};
use switchyard_types::ValidatorId;

use crate::observer::ObserverError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot {action} at {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is not a valid {kind}: {reason}", path.display())]
    Content { kind: &'static str, path: PathBuf, reason: String },
    #[error(transparent)]
    NetworkFile(#[from] switchyard_client::FileError),
    #[error(
        "`validator` is {validator}, but the genesis has {members} members, counted from 0, and `peers` has no place for a newcomer with that number"
    )]
    UnknownValidator { validator: ValidatorId, members: usize },
    #[error("`validator` is {validator}, but {} holds the key of validator {owner}: mend `validator` or `key`", path.display())]
    OthersKey { validator: ValidatorId, owner: ValidatorId, path: PathBuf },
    #[error("`peers` lists {addresses} addresses, but the genesis has {members} members")]
    PeerCount { addresses: usize, members: usize },
    #[error("`peers` lists {address:?}, which is not host:port")]
    PeerAddress { address: String },
    #[error("the [test] settings are for test networks, and this genesis is not one")]
    NotTestNetwork,
    #[error("{0}: set `buffer_cap_mib` to at least {mib}, or leave it out", mib = .0.needed_bytes.div_ceil(1 << 20))]
    Cap(#[from] CapTooSmall),
    #[error(
        "it may open only {limit} files, and needs {needed}: raise `ulimit -Hn` or the unit's `LimitNOFILE`"
    )]
    TooFewFiles { limit: usize, needed: usize },
    #[error("another validator process is using {}: stop it first", path.display())]
    InUse { path: PathBuf },
    #[error("cannot listen on {address}, which is `listen.{setting}`: {cause}")]
    Listen { setting: &'static str, address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Gateway(#[from] StartError),
    #[error("its storage failed: {0}")]
    Storage(#[source] ReplicaError),
    #[error("the validator halted: {0}")]
    Halted(#[from] Halt),
    #[error(
        "the validator halted on a fork or a chain that was given up, and stays down while {} records it: see \"A fork\" in the runbooks",
        path.display()
    )]
    Forked { path: PathBuf },
    #[error(transparent)]
    Observer(#[from] ObserverError),
    #[error(transparent)]
    Archive(#[from] switchyard_archive::ArchiveError),
    #[error("the system refused a thread, a socket or a timer: {0}")]
    System(#[from] io::Error),
}

impl NodeError {
    /// Whether it is the machine that failed, so that a later start may succeed with nothing changed.
    pub fn may_pass(&self) -> bool {
        use ErrorKind::*;
        match self {
            // A start makes up for a file that was removed under the running validator.
            Self::Storage(ReplicaError::Store(StoreError::Io { cause, .. })) if cause.kind() == NotFound => {
                true
            }
            // A file system that fails turns read-only.
            Self::File { cause, .. }
            | Self::Listen { cause, .. }
            | Self::Storage(ReplicaError::Store(StoreError::Io { cause, .. })) => !matches!(
                cause.kind(),
                NotFound | PermissionDenied | IsADirectory | NotADirectory | InvalidData
            ),
            Self::Storage(ReplicaError::Store(
                StoreError::OtherNetwork { .. } | StoreError::UnknownVersion { .. },
            )) => false,
            Self::Storage(_) | Self::InUse { .. } | Self::Gateway(StartError::Io(_)) | Self::System(_) => {
                true
            }
            Self::Observer(ObserverError::NoGenesis(_)) => true,
            _ => false,
        }
    }

    pub(crate) fn file(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { action, path: path.into(), cause }
    }

    pub(crate) fn content<E: ToString>(kind: &'static str, path: &Path) -> impl FnOnce(E) -> Self {
        move |error| Self::Content { kind, path: path.into(), reason: error.to_string() }
    }
}

impl From<StoreError> for NodeError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::GivenUp { height } => Self::Halted(Halt::Stranded { height }),
            StoreError::Outdated(outdated) => Self::Halted(Halt::Outdated(outdated)),
            error => Self::Storage(error.into()),
        }
    }
}

impl From<ReplicaError> for NodeError {
    fn from(error: ReplicaError) -> Self {
        match error {
            ReplicaError::Store(outdated @ StoreError::Outdated(_)) => outdated.into(),
            error => Self::Storage(error),
        }
    }
}
