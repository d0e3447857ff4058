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
    /// The sender's complaint, and the view that gave rise to it.
    Complaint { of: Round },
    /// Enough complaints to make the receiver leave for `view`.
    Summons { view: Round },
    /// The sender's claim, and the quorum behind it. In a large network that may follow in a repeat.
    ViewChange,
    /// A quorum of claims, and the quorum behind the highest.
    NewView { view: Round },
    /// The sender needs no summons to `view`.
    Entered { view: Round },
}

/// The checkpoint's body. Its quorum is the lock. Its votes are the summons of a view without a tip, and the backstop's.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub view: Round,
    /// None until the view has started.
    pub tip: Option<Place>,
    /// The view that this validator last asked for.
    pub wished: Round,
}

pub fn complaint(wished: Round, origin: ProposalId) -> Statement {
    Place { round: wished, sequence: Sequence(0), id: origin }.vote(COMPLAINT)
}

pub fn view_change(view: Round, lock: Place) -> Statement {
    Statement {
        slot: Slot { kind: VIEW_CHANGE, round: view, sequence: Sequence(0) },
        subject: lock.id,
        claim: Claim::Lock { round: lock.round, sequence: lock.sequence },
    }
}

/// The lock that a view change names. Any other statement names none that [`view_change`] would turn back into it.
pub fn claimed(claim: &Statement) -> Place {
    let (round, sequence) = match claim.claim {
        Claim::Lock { round, sequence } => (round, sequence),
        _ => Default::default(),
    };
    Place { round, sequence, id: claim.subject }
}

/// The note's only vote, which is its sender's.
pub fn vote_in(note: &Note, sender: ValidatorId) -> Result<&Verified<Vote>, Misbehaviour> {
    match &note.votes[..] {
        [vote] if vote.signer == sender => Ok(vote),
        _ => Err(Misbehaviour::Malformed),
    }
}
