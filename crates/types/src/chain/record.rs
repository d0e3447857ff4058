//! What the engine writes to its log, and what it needs back at a start.

use std::cmp::Ordering;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Anchor, Batch, Certificate, Commit, EpochChain, EpochNumber, Equivocation, Execution, Header, Proposal,
    ProposalId,
};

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
    /// A log that stays short of this is taken for a restored one at the next start too.
    pub marked: Mark,
    /// Why the ledger, and with it `tip`, falls short of the log's end. The validator then signs nothing, and is
    /// started again once it has fetched what it lacks.
    pub standstill: Option<String>,
}

/// Consecutive proposals of one epoch and the certificate of the last: the unit of catch-up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stretch {
    pub proposals: Vec<Proposal>,
    pub certificate: Certificate,
}
