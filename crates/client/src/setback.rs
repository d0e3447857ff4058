//! Why one validator's answer to one attempt is of no use.

use std::fmt::{self, Display};
use std::time::Duration;

use borsh::BorshDeserialize;
use switchyard_api::{Cause, NO_QUORUM_FOR_CANONICAL_CHAIN, NO_QUORUM_FOR_LATEST, Refusal};
use switchyard_types::{Height, NewerFormat, ProofError};

use crate::race::is_final;

/// A validator's text is cut to this length.
const DETAIL_CHARS_MAX: usize = 300;
/// The libraries' words, which are all that reaches us, and what they mean.
const TLS_FAILURES: [(&str, &str); 11] = [
    ("certificate expired", "its certificate, or an authority's above it, has expired"),
    ("certificate not valid yet", "its certificate, or an authority's above it, is not valid yet"),
    ("certificate: Revoked", "its certificate, or an authority's above it, is revoked"),
    ("certificate not valid for name", "its certificate is not for this address"),
    ("certificate: UnknownIssuer", "its certificate is not in api-ca.pem"),
    (
        "CertificateExpired",
        "this client's certificate, or an authority's above it, has expired or is not valid yet",
    ),
    ("CertificateRevoked", "this client's certificate, or an authority's above it, is revoked"),
    (
        "alert: UnknownCA",
        "it does not admit this client: its member must add client.pem to its clients.pem, but an institution's belongs only in its record",
    ),
    ("received fatal alert", "it does not admit this client, whose certificate it cannot use"),
    ("InvalidContentType", "it does not serve TLS, which this client uses since its folder holds api-ca.pem"),
    ("frame with invalid size", "it may want TLS, which needs api-ca.pem, client.pem and client.key"),
];

#[derive(Clone, Debug)]
pub(crate) enum Setback {
    /// `sent` is false only if the request certainly did not leave this process.
    Unreachable { reason: String, sent: bool },
    /// If the cause is final or `pruned`, the validator has signed it.
    Refused { cause: Cause, detail: String },
    /// A refusal that would count, but that nobody has signed.
    Hearsay { refusal: String },
    /// Its clocks are so far from this machine's that it would take no submission from here.
    OtherTime { gap: Duration },
    /// An answer that only a later release could judge.
    Newer,
    /// An answer that no honest validator gives.
    Lie { reason: String },
}

impl Setback {
    pub fn unreachable(reason: impl Display) -> Self {
        Self::Unreachable { reason: printable(reason), sent: true }
    }

    pub fn refused(cause: Cause, detail: impl Display) -> Self {
        Self::Refused { cause, detail: printable(detail) }
    }

    /// For a latest state from before the block at `seen`, which this client had proved when it asked.
    pub fn older_than_seen(answered: Height, seen: Height) -> Self {
        Self::refused(
            Cause::Behind,
            format!("it answered from block {answered}, and this client has seen block {seen}"),
        )
    }

    pub fn lie(reason: impl Display) -> Self {
        Self::Lie { reason: printable(reason) }
    }

    pub fn lacks_quorum(&self) -> bool {
        matches!(self, Self::Refused { cause: Cause::Behind, detail }
            if [NO_QUORUM_FOR_LATEST, NO_QUORUM_FOR_CANONICAL_CHAIN].contains(&detail.as_str()))
    }

    pub fn cause(&self) -> Option<Cause> {
        if let Self::Refused { cause, .. } = self { Some(*cause) } else { None }
    }
}

/// Keeps a liar's text from driving the user's terminal.
fn printable(text: impl Display) -> String {
    text.to_string().chars().take(DETAIL_CHARS_MAX).map(|c| if c.is_control() { ' ' } else { c }).collect()
}

pub(crate) fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Setback> {
    borsh::from_slice(bytes).map_err(undecodable)
}

pub(crate) fn undecodable(error: std::io::Error) -> Setback {
    match NewerFormat::explains(&error) {
        true => Setback::Newer,
        false => Setback::lie(format!("it cannot be decoded: {error}")),
    }
}

impl Display for Setback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreachable { reason, .. } => write!(f, "cannot be used: {reason}"),
            Self::Refused { cause, detail } => write!(f, "says {}: {detail}", cause.name()),
            Self::Hearsay { refusal } => write!(f, "says, without signing it, {refusal}"),
            Self::OtherTime { gap } => write!(
                f,
                "says that the validators' clocks and this machine's differ by {} s: set whichever are wrong",
                gap.as_secs()
            ),
            Self::Newer => write!(f, "answers in a newer format than this release reads"),
            Self::Lie { reason } => write!(f, "gave a false answer: {reason}"),
        }
    }
}

impl From<Refusal> for Setback {
    fn from(refusal: Refusal) -> Self {
        match is_final(refusal.cause()) || refusal.cause() == Cause::Pruned {
            true => Self::Hearsay { refusal: printable(refusal) },
            false => Self::refused(refusal.cause(), refusal.detail),
        }
    }
}

impl From<ProofError> for Setback {
    fn from(error: ProofError) -> Self {
        match error {
            // The answer may well be true. This client has chosen not to believe such old keys.
            ProofError::BeforeCheckpoint { .. } => Self::refused(Cause::Pruned, error),
            ProofError::NewerFormat { .. } => Self::Newer,
            _ => Self::lie(error),
        }
    }
}

impl From<tonic::Status> for Setback {
    fn from(status: tonic::Status) -> Self {
        if let Some(refusal) = Refusal::from_status(&status) {
            return refusal.into();
        }
        let causes = std::iter::successors(std::error::Error::source(&status), |error| error.source());
        let cause = causes.last().map_or_else(|| status.message().into(), ToString::to_string);
        match TLS_FAILURES.iter().find(|(words, _)| cause.contains(words)) {
            Some((_, advice)) => Self::unreachable(format!("{advice} ({cause})")),
            None => Self::unreachable(cause),
        }
    }
}
