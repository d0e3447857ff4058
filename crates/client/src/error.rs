//! How a request ends without an answer.

use switchyard_api::Cause;
use switchyard_types::{Digest, Height, Outcome, SubmissionError, ValidatorId};

use crate::race::is_for_now;
use crate::{Bookmark, Confirmation, FileError};

const HAS_SUCCEEDED: &str = "a line that was to be tried again has not been refused, so nothing was sent";
const NO_REFUSAL: &str = "the chain holds no such refusal under that name, so nothing was sent. If the job is unfinished, \
                          or a recovery has undone it, run the job itself again first";

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A file cannot be read, understood or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The submission breaks the format or a limit.
    #[error(transparent)]
    Invalid(#[from] SubmissionError),
    /// The network has no validator with that number.
    #[error("there is no validator {validator}: they count from 0, and this network has {validators}")]
    NoSuchValidator { validator: ValidatorId, validators: usize },
    /// The address of a validator or an observer cannot be used.
    #[error("the address {address:?} of {} cannot be used: {reason}", owner(*.validator))]
    Address { validator: ValidatorId, address: String, reason: String },
    /// The call needs a test network's keys.
    #[error("only a test network's keys can be derived")]
    NotTestNetwork,
    /// The [`Keys`](crate::Keys) that were given lack a key that is needed.
    #[error("{detail}")]
    Signing { detail: String },
    /// A key's device has not signed, and nothing that the call has sent can still take effect. If the trouble `may_pass`, as
    /// when the device is absent or slow, the same call can succeed later. Otherwise somebody must see to it.
    #[error("{detail}")]
    Device { detail: String, may_pass: bool },
    /// A retry has sent nothing, since the chain does not hold the refusal of this `line`, or does not hold the whole job.
    #[error("{}", if *has_succeeded { HAS_SUCCEEDED } else { NO_REFUSAL })]
    NotRefused { line: Option<usize>, has_succeeded: bool },

    /// More validators have signed this refusal than can lie. A client that is bound to one validator takes that one's
    /// word for every cause but [`Cause::Expired`].
    #[error("{}: {detail}", cause.name())]
    Refused { cause: Cause, detail: String },
    /// The name had the same contents over a week ago, under release 0.3.0, which would have paid them again now.
    #[error(
        "used_before_upgrade: nothing was paid now, since block {} has this name from before the upgrade. If you mean \
         a new payment, give it a new name",
        first.height()
    )]
    UsedBeforeUpgrade { first: Confirmation },
    /// An earlier version began the job, so its name takes no further line. `open` has the places of the lines without a
    /// result, counted from 0. The old records do not show whether they were paid.
    #[error(
        "an earlier release began this job, and its name has been closed since the upgrade. {} of its lines have no result, but \
         may have been paid. If only one validator was asked, ask them all. Otherwise check a statement of that time before \
         you pay any under a new name",
        open.len()
    )]
    UnfinishedAtUpgrade { open: Vec<usize> },
    /// The ledger's refusal of an order, for calls that go on after its receipt.
    #[error("the ledger refused it: {}", outcome.name())]
    Rejected { outcome: Outcome },
    /// Every validator has answered, and too few hold that height.
    #[error("{detail}")]
    Pruned { detail: String },
    /// A recovery gave up blocks that a follower has read. Unless `is_certain`, it was not told its last block, and so only
    /// may have. What it read up to `kept_height` is canonical, and any later canonical block comes again.
    #[error(
        "a recovery gave up blocks after block {kept_height}, and {}. Undo all that you took after it, and go on from \
         block {} with {kept_block} as the last block",
        if *is_certain { "some were read" } else { "without the last block's hash, any that were read may be among them" },
        kept_height.next()
    )]
    GivenUp { kept_height: Height, kept_block: Bookmark, is_certain: bool },
    /// More validators gave false answers than can lie, and none gave a good one.
    #[error("{detail}")]
    Wrong { detail: String },
    /// More validators answer in a newer format than can lie. A submission gets [`Self::Unknown`] instead, with the cause
    /// [`Cause::NewerFormat`], since it may have settled.
    #[error("{detail}")]
    NewerFormat { detail: String },

    /// The validators have not reached what was asked for. Nothing was submitted.
    #[error("{detail}")]
    Behind { detail: String },
    /// No answer can be had now. Nothing was submitted.
    #[error("{detail}")]
    Unavailable { detail: String },
    /// Another list is claiming the same name, and neither has won yet. No line was submitted.
    #[error("{detail}")]
    Undecided { detail: String },
    /// More validators have pruned that height than can lie, but one that gives no answer now may hold it.
    #[error("{detail}")]
    MaybePruned { detail: String },

    /// The ledger has no record of the hold or the deal. It may have ended in any way, or may never have begun.
    #[error(
        "the ledger has no record of {id}. It was never placed, or a recovery has undone it, or it had no name and has \
         ended long ago. It may have settled: a statement of that time shows whether it did"
    )]
    UnknownHold { id: Digest },
    /// The submission has left this process, so it may have settled or may yet. `last` is the cause that a validator
    /// last gave, if any. The error comes at the timeout, or at once for `unauthorised`, `unknown_payer` and `paused`,
    /// which [`Self::refusal_for_now`] then gives. After the submission's minute, this client gives [`Self::Refused`]
    /// for those.
    #[error("no receipt came in time: {detail}")]
    Unknown { last: Option<Cause>, detail: String },
}

impl Error {
    /// [`Cause::Unauthorised`], [`Cause::UnknownPayer`] or [`Cause::Paused`], if more validators say so than can lie. The error then comes
    /// at once. It is not final, since the submission can settle if that changes within its minute.
    pub fn refusal_for_now(&self) -> Option<Cause> {
        if let Self::Unknown { last, .. } = self { last.filter(|cause| is_for_now(*cause)) } else { None }
    }

    /// For the error of one step of a call, if an earlier step may have sent something that can still settle. No such error
    /// says that nothing was sent.
    pub(crate) fn after_sending(self, has_sent: bool) -> Self {
        let says_unsent = match &self {
            Self::File(_)
            | Self::Invalid(_)
            | Self::NoSuchValidator { .. }
            | Self::Address { .. }
            | Self::NotTestNetwork
            | Self::Signing { .. }
            | Self::Device { .. }
            | Self::Behind { .. }
            | Self::Unavailable { .. }
            | Self::Undecided { .. }
            | Self::MaybePruned { .. } => true,
            Self::NotRefused { .. }
            | Self::Refused { .. }
            | Self::UsedBeforeUpgrade { .. }
            | Self::UnfinishedAtUpgrade { .. }
            | Self::Rejected { .. }
            | Self::Pruned { .. }
            | Self::GivenUp { .. }
            | Self::Wrong { .. }
            | Self::NewerFormat { .. }
            | Self::UnknownHold { .. }
            | Self::Unknown { .. } => false,
        };
        if has_sent && says_unsent { Self::Unknown { last: None, detail: self.to_string() } } else { self }
    }

    pub fn is_refusal(&self, wanted: Cause) -> bool {
        matches!(self, Self::Refused { cause, .. } if *cause == wanted)
    }
}

pub(crate) fn owner(of_address: ValidatorId) -> String {
    if of_address == ValidatorId::OBSERVER { "an observer".into() } else { format!("validator {of_address}") }
}
