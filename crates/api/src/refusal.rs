//! Refusals as gRPC statuses.

use std::fmt;

use prost::Message;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::{Cause, Refusal};

const TRAILER: &str = "switchyard-refusal-bin";

/// The detail of the one `busy` that concerns the submission, and not the validator's room.
pub const AWAITS_CLOCKS: &str = "holds, accepts and joins wait, since too few validators' clocks agree";
/// The details of `behind` for a read that no quorum has attested. Any other `behind` may be for a height that does not exist.
pub const NO_QUORUM_FOR_LATEST: &str = "this validator is catching up, or is not in touch with a quorum";
/// See [`NO_QUORUM_FOR_LATEST`].
pub const NO_QUORUM_FOR_CANONICAL_CHAIN: &str =
    "this validator hears too few peers to know that its chain stands";
/// Ends the detail of [`ask_by`] while the asker's own submission under that id is still possible.
pub const ID_STILL_OPEN: &str =
    ". If this account has signed a submission under that id too, that one can still settle";

/// The detail of the refusal for an account that asks by the id of a submission which its `owner` has signed.
pub fn ask_by(owner: impl fmt::Display, height: impl fmt::Display) -> String {
    format!(
        "block {height} holds a line of this account under that id, but the id belongs to whoever has signed the first line: \
         ask by account {owner}"
    )
}

impl Cause {
    /// The name that commands print, such as `not_found`.
    pub fn name(self) -> String {
        self.as_str_name().trim_start_matches("CAUSE_").to_lowercase()
    }

    pub fn code(self) -> Code {
        match self {
            Self::Busy | Self::Full | Self::OutOfNames => Code::ResourceExhausted,
            Self::Behind => Code::Unavailable,
            Self::Pruned => Code::OutOfRange,
            Self::GivenUp => Code::Aborted,
            Self::NotFound => Code::NotFound,
            Self::Malformed | Self::TooLarge | Self::BadSignature => Code::InvalidArgument,
            Self::Conflict | Self::Used | Self::Overtaken => Code::AlreadyExists,
            Self::Expired
            | Self::Early
            | Self::UnknownPayer
            | Self::OutOfOrder
            | Self::HistoryUnknown
            | Self::Paused
            | Self::NewerFormat => Code::FailedPrecondition,
            Self::Unauthorised | Self::ReadOnly => Code::PermissionDenied,
            Self::OutcomeUnknown | Self::Unspecified => Code::Unknown,
        }
    }
}

impl Refusal {
    pub fn new(cause: Cause, height: u64, detail: impl Into<String>) -> Self {
        Self { cause: cause.into(), detail: detail.into(), height }
    }

    /// None if the call failed in transport, which says nothing of a submission's fate.
    pub fn from_status(status: &Status) -> Option<Self> {
        Self::decode(status.metadata().get_bin(TRAILER)?.to_bytes().ok()?).ok()
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cause().name(), self.detail)
    }
}

impl std::error::Error for Refusal {}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        let mut status = Self::new(refusal.cause().code(), refusal.to_string());
        status.metadata_mut().insert_bin(TRAILER, MetadataValue::from_bytes(&refusal.encode_to_vec()));
        status
    }
}
