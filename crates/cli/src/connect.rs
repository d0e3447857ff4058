//! From a command's options to a client, and from the client's errors to exit statuses.

use switchyard_client::{Cause, Client, Error, FileError, Network, Options};

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::user::receipts::LAPSED;

pub const UNFINISHED_AT_UPGRADE: &str = "unfinished_at_upgrade";
const ACCOUNTS_READ_QUICKLY_MAX: usize = 100_000;

impl NetOptions {
    pub fn of_folder(net: std::path::PathBuf) -> Self {
        Self {
            net,
            validator: None,
            observer: Vec::new(),
            as_institution: None,
            timeout: Options::default().timeout,
        }
    }

    pub fn network(&self) -> Result<Network, Failure> {
        let mut network = Network::load(&self.net)?;
        if let Some(bic) = &self.as_institution {
            network = network.for_institution(bic);
        }
        Ok(if self.observer.is_empty() { network } else { network.through(&self.observer) })
    }

    pub fn connect(&self) -> Result<Client, Failure> {
        let network = self.network()?;
        if network.genesis.accounts.len() > ACCOUNTS_READ_QUICKLY_MAX {
            note!("commands start sooner after: switchyard genesis shorten --net {}", self.net.display());
        }
        Ok(Client::new(network, Options { only: self.validator, timeout: self.timeout })?)
    }
}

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
