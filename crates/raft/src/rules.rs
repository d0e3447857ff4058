//! The numbered rules of the crate's documentation.

use switchyard_protocol::*;

use crate::notes::Saved;

/// Rule 1.
pub fn may_vote(state: &Saved, term: Round, candidate: ValidatorId, log: Place) -> bool {
    term == state.term
        && state.voted_for.is_none_or(|voted| voted == candidate)
        && log.rank() >= state.log.rank()
}

/// Rule 2, for an election.
pub fn is_elected(committee: Committee, votes: ValidatorSet) -> bool {
    votes.len() >= committee.quorum(FaultModel::Crash)
}

/// Rule 2, for a start.
pub fn leads_unelected(start: &Start) -> bool {
    start.me == start.first_leader && start.saved.is_none() && start.anchor.id == start.origin
}

/// Rule 3.
pub fn may_adopt(state: &Saved, log: Place) -> bool {
    log.rank() > state.log.rank() && log.round <= state.term
}

/// Rule 4.
pub fn may_acknowledge(state: &Saved, entry: Place) -> bool {
    entry == state.log && entry.round == state.term
}
