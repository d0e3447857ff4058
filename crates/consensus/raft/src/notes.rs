//! What Raft signs, sends and saves.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_protocol::*;

pub const ACKNOWLEDGE: u8 = 1;

/// A note's body.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// With one proposal and, when repeated, the newest commit's acknowledgements.
    Append,
    /// The sender leads `term`. It may come with the newest commit's acknowledgements.
    Leading {
        term: Round,
    },
    /// The sender is in `term`, and the receiver is behind.
    Stale {
        term: Round,
    },
    Request {
        ballot: Ballot,
        log: Place,
    },
    Grant {
        ballot: Ballot,
    },
    /// The sender refuses its vote because of this log.
    BetterLog {
        log: Place,
    },
    /// The sender no longer leads `term`.
    Resigned {
        term: Round,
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
    pub log: Place,
}
