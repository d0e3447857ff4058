//! What the engine writes to its log, and what it needs back at a start.

use std::cmp::Ordering;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// How far a validator's signing has come. It rises with every checkpoint, and a log that ends short of
/// a mark known elsewhere is an old log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub epoch: EpochNumber,
    pub serial: u64,
}

/// The serial comes first, since a recovery may go back to an earlier epoch.
impl Ord for Mark {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.serial, self.epoch).cmp(&(other.serial, other.epoch))
    }
}

impl PartialOrd for Mark {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// All that a validator must remember of its own signing. Only the newest matters.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub mark: Mark,
    /// Opaque to the store.
    pub state: Vec<u8>,
}

#[derive(Clone, Debug)]
pub enum Record {
    /// Precedes any vote for the proposal, and follows its parent's record. It must be kept until a commit
    /// includes the proposal, reaches its sequence or ends its epoch. A batch may recur in several.
    Proposal {
        epoch: EpochNumber,
        proposal: Proposal,
        batches: Vec<Batch>,
    },
    /// Follows the proposal's record and precedes any seal of it.
    Execution(Arc<Execution>),
    Checkpoint(Checkpoint),
    /// Follows the records of its proposals and executions, so only the certificate is new.
    Commit(Arc<Commit>),
    Evidence(Box<Equivocation>),
    /// These proposals are rivals of a certified one, and need be kept no longer.
    Abandoned(Vec<ProposalId>),
}

/// The end of the certified chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub header: Header,
    /// In the current epoch: its origin if `header` ended the one before and nothing has followed.
    pub anchor: Anchor,
}

/// The amnesia of a validator that began with nothing. Until it is readmitted, all that it holds is a copy of its peers'.
pub const EMPTY_DISK: &str = "the data folder was empty";
/// How the amnesia begins if the log is sound and the validator's own, but ends early.
pub const SHORT_OF_MARK: &str = "the log is older than the mark";

/// What a validator's disk held at a start.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub epochs: EpochChain,
    pub tip: Tip,
    /// None on a newly set up disk, and perhaps on one that has lost data.
    pub checkpoint: Option<Checkpoint>,
    /// The current epoch's logged proposals beyond the tip, parents first, with their batches.
    pub uncertified: Vec<(Proposal, Vec<Batch>)>,
    pub evidence: Vec<Equivocation>,
    /// Why the disk may have forgotten a vote: empty, damaged, short of the mark, or without a mark.
    pub amnesia: Option<String>,
    /// Why the ledger, and with it `tip`, falls short of the log's end. The validator then signs nothing, and is
    /// started again once it has fetched what it lacks.
    pub standstill: Option<String>,
}

impl Recovered {
    /// Whether nothing is amiss but that the log began empty. It stays short of the mark until the validator is
    /// readmitted. A checkpoint's state begins with the amnesia that it was saved under.
    pub fn is_still_a_copy(&self) -> bool {
        self.amnesia.as_ref().is_some_and(|reason| reason.starts_with(SHORT_OF_MARK))
            && self.checkpoint.as_ref().is_some_and(|its| its.state.starts_with(&encode(&Some(EMPTY_DISK))))
    }
}

/// Consecutive proposals of one epoch and the certificate of the last: the unit of catch-up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stretch {
    pub proposals: Vec<Proposal>,
    pub certificate: Certificate,
}
