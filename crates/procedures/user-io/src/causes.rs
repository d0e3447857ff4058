//! The code and the exit status for each error of the client or of an archive.

use switchyard_client::{Cause, Error, FileError};

use crate::Failure;

pub const UNFINISHED_AT_UPGRADE: &str = "unfinished_at_upgrade";
/// The error of a name that has lapsed, and what it means.
pub const LAPSED: &str = "used_before_upgrade";
pub const LAPSED_ADVICE: &str = "the name was used for the same contents over a week ago, under release 0.3.0, and \
    what is shown is that run's result. If you mean a new payment, give it a new name";

impl From<FileError> for Failure {
    fn from(error: FileError) -> Self {
        Self::file(&error.path, error.reason)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match &error {
            Error::File(file) => file.clone().into(),
            Error::Invalid(_) => Self::input("invalid", error),
            Error::NoSuchValidator { .. } => Self::input(
                "usage",
                format!("{error}. If it is a newcomer's, run `switchyard member list` first"),
            ),
            Error::NotTestNetwork => Self::input("usage", error),
            Error::Address { .. } => Self::input("bad_address", error),
            Error::Signing { .. } => Self::refused("unauthorised", format!("{error}, so nothing was sent")),
            Error::Device { may_pass: true, .. } => {
                Self::not_now("device_unavailable", format!("nothing was sent: {error}"))
            }
            Error::Device { may_pass: false, .. } => {
                Self::input("device_refused", format!("nothing was sent: {error}"))
            }
            Error::NotRefused { .. } => Self::refused("not_refused", error),
            Error::UnfinishedAtUpgrade { .. } => Self::unknown(UNFINISHED_AT_UPGRADE, error),
            Error::Undecided { .. } => Self::not_now("undecided", error),
            Error::Refused { cause: Cause::HistoryUnknown, .. } => Self::not_now("history_unknown", error),
            Error::Refused { cause, .. } => Self::refused(refusal_code(*cause), error),
            Error::UsedBeforeUpgrade { .. } => Self::refused(LAPSED, error),
            Error::Rejected { outcome } => Self::refused(outcome.name(), error),
            Error::Pruned { .. } => Self::refused("pruned", error),
            Error::GivenUp { kept_height, kept_block, .. } => Self::refused("given_up", &error)
                .with("kept_height", kept_height)
                .with("kept_block", kept_block),
            Error::Wrong { .. } => Self::refused("wrong", error),
            Error::NewerFormat { .. } => Self::newer_format(error),
            Error::Behind { .. } => Self::not_now("behind", error),
            Error::Unavailable { .. } | Error::MaybePruned { .. } => Self::not_now("unavailable", error),
            Error::UnknownHold { .. } => Self::unknown("unknown", error).with("state", "unknown"),
            Error::Unknown { .. } => Self::unknown("unknown", error),
        }
    }
}

pub fn refusal_code(cause: Cause) -> &'static str {
    match cause {
        Cause::NotFound => "not_found",
        Cause::Malformed => "malformed",
        Cause::TooLarge => "too_large",
        Cause::BadSignature => "bad_signature",
        Cause::Conflict => "conflict",
        Cause::Expired => "expired",
        Cause::UnknownPayer => "unknown_payer",
        Cause::Unauthorised => "unauthorised",
        Cause::Used => "used",
        Cause::Paused => "paused",
        Cause::OutOfNames => "out_of_names",
        _ => "refused",
    }
}

/// What an archive lacks says nothing about the chain, so none of these reads as a refusal.
#[cfg(feature = "archive")]
impl From<switchyard_archive::ArchiveError> for Failure {
    fn from(error: switchyard_archive::ArchiveError) -> Self {
        use switchyard_archive::ArchiveError::*;
        match &error {
            Address { .. } | OtherNetwork(_) => Self::input("bad_archive", error),
            Object { name, .. } => Self::not_now("damaged_archive", &error).with("object", name),
            Newer { .. } => Self::newer_format(error),
            Ends(_) | CutShort { .. } => Self::not_now("behind", error),
            Unreachable(_) | Gap { .. } | OtherChain(_) | Overwrites | Unproved | History(_) | Disk(_) => {
                Self::not_now("unavailable", error)
            }
        }
    }
}
