//! The roster as the state holds it, and the orders that change it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use crate::Ledger;
use crate::lines::{Verdict, require};
use crate::snapshot::PIECE_BYTES_MAX;
use crate::state::State;

const PIECE: HashDomain = HashDomain::new("switchyard 1 roster piece");

/// A large network's roster fills several pieces of a snapshot. Only their hashes are encoded with the outline, so no block
/// hashes the roster again.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Members {
    pieces: Vec<Digest>,
    #[borsh(skip)]
    pub roster: Arc<Roster>,
    #[borsh(skip)]
    pub mark: RosterMark,
}

impl Members {
    pub fn new(roster: Roster) -> Self {
        let pieces = encode(&roster).chunks(PIECE_BYTES_MAX).map(|piece| PIECE.hash(piece)).collect();
        Self { pieces, mark: roster.mark(), roster: roster.into() }
    }

    pub fn piece_count(&self) -> usize {
        self.pieces.len()
    }

    pub fn piece(&self, number: usize) -> Vec<u8> {
        encode(&*self.roster).chunks(PIECE_BYTES_MAX).nth(number).expect("each hash has its piece").to_vec()
    }

    pub fn has_piece(&self, number: usize, piece: &[u8]) -> bool {
        self.pieces[number] == PIECE.hash(piece)
    }
}

impl Ledger {
    /// The roster at the certified height.
    pub fn roster(&self) -> Arc<Roster> {
        self.certified_version().outline.added.members.roster.clone()
    }
}

impl State {
    pub fn committee(&self) -> Committee {
        self.governance.epoch.committee()
    }

    /// By its member's order, or because that member has left without a successor.
    #[inline]
    pub fn is_frozen(&self, holder: HolderCell) -> bool {
        holder.frozen || self.added.members.mark.frozen.binary_search(&holder.member).is_ok()
    }

    /// The member on whose shares the accounts of `member` draw.
    pub fn sponsor(&self, member: ValidatorId) -> ValidatorId {
        self.added.members.roster.keeper(member).unwrap_or(member)
    }

    pub fn amend_roster(&mut self, amend: impl FnOnce(&mut Roster)) {
        let mut roster = Roster::clone(&self.added.members.roster);
        amend(&mut roster);
        self.added.members = Members::new(roster).into();
    }

    pub fn post_contact(&mut self, member: ValidatorId, contact: &Contact, now: Timestamp) -> Verdict {
        require(self.governance_mut().draw_post(member, now), Outcome::TooSoon)?;
        self.amend_roster(|roster| roster.contacts.entry(member).or_default().update(contact.clone()));
        Ok(Outcome::Settled)
    }

    /// The outcome that the motion would have with enough approvals.
    pub fn weigh_membership(&self, motion: &MembershipMotion) -> Outcome {
        let present = Membership {
            founders: &self.charter.founders,
            epoch: &self.governance.epoch,
            roster: &self.added.members.roster,
            motions: self.governance.motions,
            pending_switch: self.governance.pending_switch.as_ref(),
        };
        motion.flaw(&present).map_or_else(|| self.governance.weigh_membership(motion), |(outcome, _)| outcome)
    }
}
