//! The roster and the registry as the state holds them, and the orders that change the roster.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::{
    Committee, Contact, Digest, HolderCell, Membership, MembershipMotion, Outcome, REGISTRY_PAGE, Registry,
    RegistryMark, Roster, RosterMark, Timestamp, ValidatorId, encode,
};

use crate::Ledger;
use crate::lines::{Verdict, require};
use crate::snapshot::PIECE_BYTES_MAX;
use crate::state::State;

const PIECE: HashDomain = HashDomain::new("switchyard 1 roster piece");

/// A large network's roster fills several pieces of a snapshot, and each page of the registry is one more. Only their hashes are
/// encoded with the outline, so no block hashes the roster again.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Members {
    pieces: Vec<Digest>,
    /// How many of those are the roster's.
    #[borsh(skip)]
    roster_pieces: usize,
    #[borsh(skip)]
    pub roster: Arc<Roster>,
    #[borsh(skip)]
    pub mark: RosterMark,
    #[borsh(skip)]
    pub registry: Arc<Registry>,
    #[borsh(skip)]
    pub registry_mark: RegistryMark,
}

impl Members {
    fn set_roster(&mut self, roster: Roster) {
        let pieces = Vec::from_iter(encode(&roster).chunks(PIECE_BYTES_MAX).map(|piece| PIECE.hash(piece)));
        let replaced = std::mem::replace(&mut self.roster_pieces, pieces.len());
        self.pieces.splice(..replaced, pieces);
        (self.mark, self.roster) = (roster.mark(), roster.into());
    }

    fn amend_registry(&mut self, amend: impl FnOnce(&mut Registry)) {
        amend(Arc::make_mut(&mut self.registry));
        self.pieces.splice(self.roster_pieces.., self.registry.page_digests());
        self.registry_mark = self.registry.mark();
    }

    /// Fills in what an outline leaves out, from all the `pieces` that it [has](Self::has_piece).
    pub fn restored(&self, pieces: &[Vec<u8>]) -> Option<Self> {
        let of_roster =
            pieces.iter().zip(&self.pieces).take_while(|(piece, hash)| PIECE.hash(piece) == **hash);
        let ((roster, pages), mut members) = (pieces.split_at(of_roster.count()), Self::default());
        if !roster.is_empty() {
            members.set_roster(borsh::from_slice(&roster.concat()).ok()?);
        }
        let registry = Registry::default().with_pages(pages)?;
        members.amend_registry(|its| *its = registry);
        Some(members)
    }

    pub fn piece_count(&self) -> usize {
        self.pieces.len()
    }

    pub fn piece(&self, number: usize) -> Vec<u8> {
        if let Some(page) = number.checked_sub(self.roster_pieces) {
            return self.registry.page(page);
        }
        encode(&*self.roster).chunks(PIECE_BYTES_MAX).nth(number).expect("each hash has its piece").to_vec()
    }

    pub fn has_piece(&self, number: usize, piece: &[u8]) -> bool {
        [PIECE, REGISTRY_PAGE].iter().any(|domain| self.pieces[number] == domain.hash(piece))
    }
}

impl Ledger {
    /// The roster at the certified height.
    pub fn roster(&self) -> Arc<Roster> {
        self.certified_version().outline.added.members.roster.clone()
    }

    /// The registry at the certified height.
    pub fn registry(&self) -> Arc<Registry> {
        self.certified_version().outline.added.members.registry.clone()
    }
}

impl State {
    pub fn committee(&self) -> Committee {
        self.governance.epoch.committee()
    }

    /// By its member's order, or because the member that answers for it has left without a successor.
    #[inline]
    pub fn is_frozen(&self, holder: HolderCell) -> bool {
        let leavers = &self.added.members.mark.frozen;
        holder.frozen || !leavers.is_empty() && leavers.binary_search(&self.answering_member(holder)).is_ok()
    }

    /// The member on whose shares the accounts of `member` draw.
    pub fn sponsor(&self, member: ValidatorId) -> ValidatorId {
        self.added.members.roster.keeper(member).unwrap_or(member)
    }

    pub fn amend_roster(&mut self, amend: impl FnOnce(&mut Roster)) {
        let mut roster = Roster::clone(&self.added.members.roster);
        amend(&mut roster);
        Arc::make_mut(&mut self.added.members).set_roster(roster);
    }

    #[inline]
    pub fn registry(&self) -> &Registry {
        &self.added.members.registry
    }

    pub fn amend_registry(&mut self, amend: impl FnOnce(&mut Registry)) {
        Arc::make_mut(&mut self.added.members).amend_registry(amend);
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
