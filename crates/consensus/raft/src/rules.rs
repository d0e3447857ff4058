//! The numbered rules of the crate's documentation.

use switchyard_protocol::*;

use crate::notes::Saved;

/// Rule 1.
pub fn may_vote(state: &Saved, floor: Place, term: Round, candidate: ValidatorId, log: Place) -> bool {
    term == state.term
        && state.voted_for.is_none_or(|voted| voted == candidate)
        && log.rank() >= bar(state, floor).rank()
}

/// Rule 2, for an election.
pub fn is_elected(committee: Committee, votes: ValidatorSet) -> bool {
    votes.len() >= committee.quorum(FaultModel::Crash)
}

/// Rule 2, for a start.
pub fn leads_unelected(start: &Start) -> bool {
    start.me == start.first_leader
        && start.saved.is_none()
        && start.anchor.id == start.origin
        && reported(start).all(|its| its.term == Round(0) && its.log.id == start.origin)
}

/// Rule 3.
pub fn may_adopt(state: &Saved, log: Place) -> bool {
    log.rank() > state.log.rank() && log.round <= state.term
}

/// Rule 4.
pub fn may_acknowledge(state: &Saved, entry: Place) -> bool {
    entry == state.log && entry.round == state.term
}

/// Rule 5: the last entry that a peer has sealed, which is committed.
pub fn floor(start: &Start) -> Place {
    let sealed = start.reported.iter().filter_map(|peer| peer.sealed);
    sealed.max_by_key(|entry| entry.rank()).unwrap_or(Place::of_anchor(&start.anchor))
}

/// Rule 5: the latest term in which this validator may have voted without knowing it.
pub fn spent_term(start: &Start) -> Option<Round> {
    reported(start).map(|its| its.term).max()
}

/// Rules 1 and 5: the lowest log that gets this validator's vote.
pub fn bar(state: &Saved, floor: Place) -> Place {
    std::cmp::max_by_key(floor, state.log, |log| log.rank())
}

fn reported(start: &Start) -> impl Iterator<Item = Saved> {
    start.reported.iter().filter_map(|peer| borsh::from_slice(&peer.saved).ok())
}
