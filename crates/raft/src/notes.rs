//! What Raft signs, sends and saves.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_protocol::*;

pub const ACKNOWLEDGE: u8 = 1;

/// A note's body.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// With one proposal and, when repeated, the newest commit's acknowledgements.
    Append,
    /// The sender leads `term`.
    Leading {
        term: Round,
    },
    /// The sender is in `term`, and the receiver is behind.
    Stale {
        term: Round,
    },
    Request {
        ballot: Ballot,
        log: Entry,
    },
    Grant {
        ballot: Ballot,
    },
    /// The sender refuses its vote because of this log.
    BetterLog {
        log: Entry,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub term: Round,
    /// False in a pre-vote, which changes nobody's term.
    pub binding: bool,
}

/// The checkpoint.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub term: Round,
    pub voted_for: Option<ValidatorId>,
    pub leader: Option<ValidatorId>,
    pub log: Entry,
}

/// A proposal, and so the log that ends with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub term: Round,
    pub index: Sequence,
    pub id: ProposalId,
}

impl Entry {
    pub fn of(proposal: &Proposal) -> Self {
        Self { term: proposal.round, index: proposal.sequence, id: proposal.id() }
    }

    pub fn of_anchor(anchor: &Anchor) -> Self {
        Self { term: anchor.round, index: anchor.sequence, id: anchor.id }
    }

    pub fn of_quorum(quorum: &Quorum) -> Self {
        let Statement { slot, subject, .. } = quorum.statement;
        Self { term: slot.round, index: slot.sequence, id: subject }
    }

    pub fn rank(self) -> (Round, Sequence) {
        (self.term, self.index)
    }

    pub fn acknowledgement(self) -> Statement {
        let slot = Slot { kind: ACKNOWLEDGE, round: self.term, sequence: self.index };
        Statement { slot, subject: self.id, claim: Claim::None }
    }
}
