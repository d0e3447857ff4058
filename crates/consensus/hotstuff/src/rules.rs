//! The numbered rules of the crate's documentation.

use switchyard_protocol::*;

use crate::notes::{TIMEOUT, Timeout};

/// Rule 1.
pub fn may_vote_in(round: Round, voted: Round, timed_out: Round) -> bool {
    round > voted && round > timed_out
}

/// Rule 2: the lowest round that the parent of a proposal in `round` may have. None if `timeouts` are
/// offered but do not end the round before.
pub fn parent_floor(committee: Committee, round: Round, timeouts: &[Verified<Vote>]) -> Option<Round> {
    let before = Round(round.0.checked_sub(1)?);
    if timeouts.is_empty() {
        return Some(before);
    }
    let mut floor = Round(0);
    for vote in timeouts {
        floor = floor.max(Timeout::of(vote).filter(|timeout| timeout.round >= before)?.claim);
    }
    let signers: ValidatorSet = timeouts.iter().map(|vote| vote.signer).collect();
    (signers.len() >= committee.quorum(FaultModel::Byzantine)).then_some(floor)
}

/// Rule 2, for a `parent` that is known to have a quorum.
pub fn extends(proposal: &Proposal, parent: Place, floor: Round) -> bool {
    proposal.parent == parent.id
        && proposal.sequence == parent.sequence.next()
        && (floor..proposal.round).contains(&parent.round)
}

/// Rule 2, for a proposal that is put to the vote again in `round`.
pub fn repeats(round: Round, backed: Place, floor: Round) -> bool {
    (floor..round).contains(&backed.round)
}

/// Rule 3.
pub fn timeout(round: Round, lock: Place, unfit: Digest) -> Statement {
    Statement {
        slot: Slot { kind: TIMEOUT, round, sequence: Sequence(0) },
        subject: unfit,
        claim: Claim::Lock { round: lock.round, sequence: lock.sequence },
    }
}

/// Rule 4.
pub fn may_seal(backed: Place, lock: Place, timed_out: Round) -> bool {
    backed.round <= lock.round && backed.round > timed_out
}

/// Rule 5, for a `child` that has a quorum.
pub fn is_two_chain(parent: Place, child: &Proposal) -> bool {
    child.parent == parent.id && child.round == parent.round.next()
}
