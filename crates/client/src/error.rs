//! How a request ends without an answer.

use switchyard_api::Cause;
use switchyard_types::*;

use crate::race::is_for_now;
use crate::{Bookmark, Confirmation, FileError};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Invalid(#[from] SubmissionError),
    #[error("there is no validator {validator}: they count from 0, and this network has {validators}")]
    NoSuchValidator { validator: ValidatorId, validators: usize },
    #[error("the address {address:?} of validator {validator} cannot be used: {reason}")]
    Address { validator: ValidatorId, address: String, reason: String },
    #[error("only a test network's keys can be derived")]
    NotTestNetwork,

    /// More validators say so than can lie. A client bound to one validator takes that one's word for
    /// every cause but [`Cause::Expired`].
    #[error("{}: {detail}", cause.name())]
    Refused { cause: Cause, detail: String },
    /// The name had the same contents over a week ago, under release 0.3.0, which would have paid them again now.
    #[error(
        "used_before_upgrade: nothing was paid now, since block {} has this name from before the upgrade. If you mean \
         a new payment, give it a new name",
        first.height()
    )]
    UsedBeforeUpgrade { first: Confirmation },
    /// The ledger's refusal of an order, for calls that go on after its receipt.
    #[error("the ledger refused it: {}", outcome.name())]
    Rejected { outcome: Outcome },
    /// Every validator has answered, and too few hold it.
    #[error("{detail}")]
    Pruned { detail: String },
    /// A recovery gave up the blocks after `kept_height`, and a follower has read some. Unless `is_certain`, it was
    /// not told its last block, and so only may have.
    #[error(
        "a recovery gave up the blocks after block {kept_height}, and {}. Undo what you took from them, and go on from \
         block {} with {kept_block} as the last block",
        if *is_certain { "some were read" } else { "without the last block's hash, any that were read may be among them" },
        kept_height.next()
    )]
    GivenUp { kept_height: Height, kept_block: Bookmark, is_certain: bool },
    /// More validators gave false answers than can lie, and none gave a good one.
    #[error("{detail}")]
    Wrong { detail: String },

    /// Nothing was submitted.
    #[error("{detail}")]
    Behind { detail: String },
    /// Nothing was submitted.
    #[error("{detail}")]
    Unavailable { detail: String },
    /// More validators have pruned it than can lie, but one that gives no answer now may hold it.
    #[error("{detail}")]
    MaybePruned { detail: String },

    /// The submission has left this process, so it may have settled or may yet. `last` is the cause that
    /// a validator last gave, if any. See also [`Self::refusal_for_now`].
    #[error("no receipt came in time: {detail}")]
    Unknown { last: Option<Cause>, detail: String },
}

impl Error {
    /// [`Cause::Unauthorised`] or [`Cause::UnknownPayer`], if more validators say so than can lie. The error then comes
    /// at once. It is not final, since the submission can settle if that changes within its minute.
    pub fn refusal_for_now(&self) -> Option<Cause> {
        if let Self::Unknown { last, .. } = self { last.filter(|cause| is_for_now(*cause)) } else { None }
    }

    pub fn is_refusal(&self, wanted: Cause) -> bool {
        matches!(self, Self::Refused { cause, .. } if *cause == wanted)
    }
}
