//! The numbered rules of the crate's documentation.

use switchyard_protocol::*;

use crate::notes::{self, COMPLAINT, VIEW_CHANGE};

/// Rule 1.
pub fn may_prepare(view: Round, leader: ValidatorId, tip: Place, proposal: &Proposal) -> bool {
    proposal.round == view
        && proposal.proposer == leader
        && proposal.parent == tip.id
        && proposal.sequence == tip.sequence.next()
}

/// Rule 1, for a view's first tip: the only one of an earlier view.
pub fn prepare_again(view: Round, tip: Place, anchor: Place) -> Option<Place> {
    (tip.round < view && tip.fills_pipeline(anchor.sequence)).then_some(Place { round: view, ..tip })
}

/// Rule 2.
pub fn may_follow(view: Round, tip: Option<Place>, prepared: Place) -> bool {
    prepared.round > view
        || (prepared.round == view && tip.is_none_or(|tip| prepared.sequence >= tip.sequence))
}

/// Rule 3.
pub fn may_commit(view: Round, lock: Place, prepared: Place) -> bool {
    prepared.round == view && lock.rank() >= prepared.rank()
}

/// Rule 4. One more than can lie would do, but liars could then change the leader on any honest validator's passing doubt.
pub fn complaints_needed(committee: Committee) -> usize {
    committee.quorum(FaultModel::Crash)
}

/// Rule 4.
pub fn is_summons(committee: Committee, view: Round, complaints: &[Verified<Vote>]) -> bool {
    let asks = |slot: Slot| slot.kind == COMPLAINT && slot.round >= view;
    complaints.iter().all(|vote| asks(vote.statement.slot))
        && signers(complaints) >= complaints_needed(committee)
}

/// Rule 5.
pub fn is_proved_claim(claim: &Statement, lock: Place) -> bool {
    *claim == notes::view_change(claim.slot.round, lock) && lock.round < claim.slot.round
}

/// Rule 6.
pub fn may_start_view(committee: Committee, view: Round, claims: &[Verified<Vote>], base: Place) -> bool {
    let is_covered = |Statement { slot, claim, .. }: Statement| {
        (slot.kind, slot.round) == (VIEW_CHANGE, view)
            && matches!(claim, Claim::Lock { round, sequence } if (round, sequence) <= base.rank())
    };
    base.round < view
        && claims.iter().all(|vote| is_covered(vote.statement))
        && signers(claims) >= committee.quorum(FaultModel::Byzantine)
}

fn signers(votes: &[Verified<Vote>]) -> usize {
    votes.iter().map(|vote| vote.signer).collect::<ValidatorSet>().len()
}
