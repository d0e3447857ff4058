//! Why a request has no result.

use std::fmt::Display;

use switchyard_client::{Cause, Error};
use switchyard_iso20022::fault::{self, Fault};

pub type Result<T, E = Problem> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    pub kind: Kind,
    pub message: String,
    /// Where a feed goes on after [`Kind::GivenUp`].
    pub kept: Option<(u64, String)>,
}

macro_rules! kinds {
    ($($kind:ident = $status:literal $name:literal $reason:expr,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Kind { $($kind),* }

        impl Kind {
            pub fn http_status(self) -> u16 { match self { $(Self::$kind => $status),* } }
            pub fn name(self) -> &'static str { match self { $(Self::$kind => $name),* } }
            /// ISO 20022's status reason code.
            pub fn reason(self) -> &'static str { match self { $(Self::$kind => $reason),* } }
        }
    };
}

kinds! {
    Malformed = 400 "malformed" fault::Kind::Malformed.reason(),
    NoSuchRoute = 400 "no_such_route" "FF01",
    Incomplete = 400 "incomplete" fault::Kind::Incomplete.reason(),
    WrongCount = 400 "wrong_count" fault::Kind::WrongCount.reason(),
    WrongSum = 400 "wrong_sum" fault::Kind::WrongSum.reason(),
    BadDate = 400 "bad_date" fault::Kind::BadDate.reason(),
    TooLate = 400 "too_late" fault::Kind::TooLate.reason(),
    Unsupported = 400 "unsupported" fault::Kind::Unsupported.reason(),
    UnknownBank = 400 "unknown_bank" "RC01",
    Mismatch = 400 "mismatch" fault::Kind::Mismatch.reason(),
    BadAmount = 400 "bad_amount" fault::Kind::BadAmount.reason(),
    ZeroAmount = 400 "zero_amount" fault::Kind::ZeroAmount.reason(),
    TooManyDecimals = 400 "too_many_decimals" fault::Kind::TooManyDecimals.reason(),
    WrongCurrency = 400 "wrong_currency" fault::Kind::WrongCurrency.reason(),
    Unauthenticated = 401 "unauthenticated" "AG01",
    Forbidden = 403 "forbidden" "AG01",
    OverLimit = 403 "over_limit" "AM02",
    NotFound = 404 "not_found" "NOOR",
    Conflict = 409 "conflict" "AM05",
    GivenUp = 409 "given_up" "NARR",
    Frozen = 409 "frozen" "AC06",
    SignedOff = 409 "signed_off" "AB08",
    ExceedsOriginal = 409 "exceeds_original" "AM09",
    TooOld = 410 "too_old" "NARR",
    TooLarge = 413 "too_large" fault::Kind::TooLarge.reason(),
    WrongContentType = 415 "wrong_content_type" "FF01",
    Database = 500 "database" "NARR",
    Unavailable = 503 "unavailable" "NARR",
    Paused = 503 "paused" "NARR",
    Superseded = 503 "superseded" "NARR",
    Standby = 503 "standby" "NARR",
    HistoryMissing = 503 "history_missing" "NARR",
    WrongKey = 503 "wrong_key" "NARR",
    Device = 503 "device" "NARR",
    Unknown = 504 "unknown" "NARR",
}

impl Kind {
    pub fn because(self, message: impl Display) -> Problem {
        Problem { kind: self, message: message.to_string(), kept: None }
    }

    /// Whether the adapter leaves the keys to another until it is promoted.
    pub fn is_passive(self) -> bool {
        matches!(self, Self::Superseded | Self::Standby)
    }

    /// Whether the request itself is at fault. Any other problem leaves open whether a payment has been made.
    pub fn is_refusal(self) -> bool {
        self.http_status() < 500
    }
}

/// Ends the function with a problem of this kind and this message, unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($message:tt)*) => {
        let holds: bool = $condition;
        if !holds {
            Err($crate::problem::Kind::$kind.because(format_args!($($message)*)))?;
        }
    };
}
pub(crate) use require;

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let kind = match &error {
            Error::Invalid(_) => Kind::Malformed,
            Error::Refused { cause: Cause::NotFound, .. } => Kind::NotFound,
            Error::Refused { cause: Cause::Paused, .. } => Kind::Paused,
            Error::Device { .. } => Kind::Device,
            Error::Pruned { .. } => Kind::TooOld,
            Error::Unknown { .. } | Error::UnknownHold { .. } => Kind::Unknown,
            _ => Kind::Unavailable,
        };
        kind.because(error)
    }
}

impl From<Fault> for Problem {
    fn from(Fault { kind, message }: Fault) -> Self {
        let kind = match kind {
            fault::Kind::Malformed => Kind::Malformed,
            fault::Kind::Incomplete => Kind::Incomplete,
            fault::Kind::WrongCount => Kind::WrongCount,
            fault::Kind::WrongSum => Kind::WrongSum,
            fault::Kind::BadDate => Kind::BadDate,
            fault::Kind::TooLate => Kind::TooLate,
            fault::Kind::Unsupported => Kind::Unsupported,
            fault::Kind::Mismatch => Kind::Mismatch,
            fault::Kind::BadAmount => Kind::BadAmount,
            fault::Kind::ZeroAmount => Kind::ZeroAmount,
            fault::Kind::TooManyDecimals => Kind::TooManyDecimals,
            fault::Kind::TooLarge => Kind::TooLarge,
            fault::Kind::WrongCurrency => Kind::WrongCurrency,
        };
        Self { kind, message, kept: None }
    }
}

impl From<rusqlite::Error> for Problem {
    fn from(error: rusqlite::Error) -> Self {
        Kind::Database.because(format_args!("the adapter's database has failed: {error}"))
    }
}
