//! What shows a rollback to those whose seats it has undone, however many recoveries follow.
//!
//! Undone newcomers may be a quorum of their own chain, and know too few of the members that are left. Only the approvals of the
//! rollback that undid them convince them, since no later decision needs theirs. So that decision is kept for good, with a
//! chain that holds its recovery. If a later rollback has superseded that chain, a checker goes over to it first, and on from
//! there.
//!
//! This adds no way to believe a recovery. Anybody who had kept such a proof could always show it.

use crate::{Approved, Decision, EpochChain, EpochNumber, FormatVersion, Handoffs, encode};

#[derive(Clone, Debug)]
pub struct RollbackProof {
    pub epochs: EpochChain,
    /// Whoever is shown its approvals checks them.
    pub decision: Approved<Decision>,
}

impl RollbackProof {
    /// None unless `epochs` hold the recovery of that `decision`, and some checker may need its approvals.
    pub fn new(epochs: &EpochChain, decision: &Approved<Decision>) -> Option<Self> {
        let (Decision { accepts_loss, undone, .. }, round) = (&decision.motion, decision.motion.round());
        let has_undone_seats = !undone.member_sets.is_empty() || !undone.kept_seats.is_empty();
        let is_needed = *accepts_loss && (has_undone_seats || undone.version < Some(FormatVersion::V5));
        let is_held = epochs.handoffs().recoveries().any(|its| its.certificate.statement.slot.round == round);
        (is_needed && is_held)
            .then(|| Self { epochs: epochs.before(EpochNumber(u64::MAX)), decision: decision.clone() })
    }

    pub fn encode(&self) -> Vec<u8> {
        encode(&(self.epochs.handoffs(), &self.decision))
    }

    /// Checks the handoffs that the `known` chain lacks.
    pub fn decode(bytes: &[u8], known: &EpochChain) -> Option<Self> {
        let (handoffs, decision): (Handoffs, Approved<Decision>) = borsh::from_slice(bytes).ok()?;
        Self::new(&known.before(handoffs.epoch()).branch(&handoffs).ok()?, &decision)
    }

    pub fn convinces(&self, checker: &EpochChain) -> bool {
        checker.gives_way_to(&self.epochs, Some(&self.decision))
    }
}
