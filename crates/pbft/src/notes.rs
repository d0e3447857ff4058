//! What PBFT signs, sends and saves.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_protocol::*;

pub const PREPARE: u8 = 1;
pub const COMPLAINT: u8 = 2;
pub const VIEW_CHANGE: u8 = 3;

/// A note's body. The rest is in its votes, quorums and proposals.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// One proposal and, when repeated, the leader's lock.
    PrePrepare,
    /// The sender's complaint.
    Complaint,
    /// Enough complaints to make the receiver leave for `view`.
    Summons { view: Round },
    /// The sender's claim, and the quorum behind it.
    ViewChange,
    /// A quorum of claims, and the quorum behind the highest.
    NewView { view: Round },
}

/// The checkpoint's body. Its quorum is the lock, and its votes are the summons of a view without a tip.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub view: Round,
    /// None until the view has started.
    pub tip: Option<Place>,
    /// The furthest view that this validator has asked for.
    pub wished: Round,
}

/// A proposal, with the view that it was made in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub view: Round,
    pub sequence: Sequence,
    pub id: ProposalId,
}

impl Place {
    pub fn of(proposal: &Proposal) -> Self {
        Self { view: proposal.round, sequence: proposal.sequence, id: proposal.id() }
    }

    pub fn of_anchor(anchor: &Anchor) -> Self {
        Self { view: anchor.round, sequence: anchor.sequence, id: anchor.id }
    }

    pub fn of_quorum(quorum: &Quorum) -> Self {
        let Statement { slot, subject, .. } = quorum.statement;
        Self { view: slot.round, sequence: slot.sequence, id: subject }
    }

    /// A validator without a lock is locked on the epoch's origin.
    pub fn of_lock(lock: Option<&Verified<Quorum>>, origin: ProposalId) -> Self {
        lock.map_or(Self { view: Round(0), sequence: Sequence(0), id: origin }, |lock| Self::of_quorum(lock))
    }

    pub fn rank(self) -> (Round, Sequence) {
        (self.view, self.sequence)
    }

    pub fn vote(self, kind: u8) -> Statement {
        let slot = Slot { kind, round: self.view, sequence: self.sequence };
        Statement { slot, subject: self.id, claim: Claim::None }
    }
}

pub fn complaint(wished: Round, origin: ProposalId) -> Statement {
    Place { view: wished, sequence: Sequence(0), id: origin }.vote(COMPLAINT)
}

pub fn view_change(view: Round, lock: Place) -> Statement {
    Statement {
        slot: Slot { kind: VIEW_CHANGE, round: view, sequence: Sequence(0) },
        subject: lock.id,
        claim: Claim::Lock { round: lock.view, sequence: lock.sequence },
    }
}

/// The note's prepare quorum, if it carries a quorum.
pub fn lock_in(note: &Note) -> Result<Option<&Verified<Quorum>>, Misbehaviour> {
    match &note.quorums[..] {
        [] => Ok(None),
        [lock] if lock.statement.slot.kind == PREPARE => Ok(Some(lock)),
        _ => Err(Misbehaviour::Malformed),
    }
}

/// The note's only vote, which is its sender's.
pub fn vote_in(note: &Note, sender: ValidatorId) -> Result<&Verified<Vote>, Misbehaviour> {
    match &note.votes[..] {
        [vote] if vote.signer == sender => Ok(vote),
        _ => Err(Misbehaviour::Malformed),
    }
}
