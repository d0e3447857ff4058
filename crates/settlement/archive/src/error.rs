use std::fmt::Display;
use std::path::PathBuf;

use switchyard_store::{ReadError, StoreError};
use switchyard_types::{Height, NetworkId, ProofError};

/// None of these says anything against the chain.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("cannot use the archive {url}: {reason}")]
    Address { url: String, reason: String },
    #[error("the archive cannot be reached: {0}")]
    Unreachable(String),
    #[error("the archive's object {name} {fault}")]
    Object { name: String, fault: String },
    #[error("the archive's object {name} is of a later release: upgrade this program")]
    Newer { name: String },
    #[error("the archive lacks what lies between block {after} and block {before}")]
    Gap { after: Height, before: Height },
    #[error("the archive ends at block {0}")]
    Ends(Height),
    #[error(
        "the archive may be cut short, by this machine's record of its end: {reason}. Mount or restore the archive. To take \
         it as it is, remove {}",
        record.display()
    )]
    CutShort { reason: String, record: PathBuf },
    #[error("the archive is that of another network, {0}")]
    OtherNetwork(NetworkId),
    #[error("at block {0} the archive has another chain than this machine")]
    OtherChain(Height),
    #[error("the archive's store ignores `If-None-Match`, so two archivers could overwrite each other")]
    Overwrites,
    #[error(
        "a new archive begins only once a quorum of validators has proved that this machine's chain is canonical"
    )]
    Unproved,
    #[error("this machine's own history cannot be read yet: {0}")]
    History(#[from] ReadError),
    #[error(transparent)]
    Disk(#[from] StoreError),
}

impl ArchiveError {
    pub(crate) fn object(name: &str, fault: impl Display) -> Self {
        Self::Object { name: name.into(), fault: fault.to_string() }
    }

    /// Whether an object that anybody could add may be the cause.
    pub(crate) fn is_about_an_object(&self) -> bool {
        matches!(self, Self::Object { .. } | Self::Newer { .. } | Self::OtherNetwork(_))
    }

    pub(crate) fn out_of_order(name: &str) -> Self {
        Self::object(name, "does not follow the entry before")
    }

    pub(crate) fn unproved(name: &str, error: ProofError) -> Self {
        match error {
            ProofError::NewerFormat { .. } => Self::Newer { name: name.into() },
            _ => Self::object(name, format!("is not certified: {error}")),
        }
    }
}

/// None in place of an object that is missing, altered or false.
pub(crate) fn unless_damaged<T>(read: Result<T, ArchiveError>) -> Result<Option<T>, ArchiveError> {
    match read {
        Err(ArchiveError::Object { .. }) => Ok(None),
        read => read.map(Some),
    }
}

/// The same, and also in place of one that claims to be of a later release or of another network.
pub(crate) fn unless_flawed<T>(read: Result<T, ArchiveError>) -> Result<Option<T>, ArchiveError> {
    match read {
        Err(error) if error.is_about_an_object() => Ok(None),
        read => read.map(Some),
    }
}
