//! Spares a laggard the clients' signatures of a crash epoch that has ended.
//!
//! A majority's keys could certify a forged payment, so their certificate proves no check. But the exit quorum holds
//! honest validators, who seal only what they have checked. The laggard therefore follows the proposals' hashes from
//! its anchor to the certificate of such a quorum, without their batches, and keeps only the ids.

use std::collections::VecDeque;

use switchyard_types::{
    Anchor, Certificate, Committee, Proposal, ProposalId, SEAL, Sequence, Statement, Verified,
};

/// As far as a laggard replays. From further behind it takes a snapshot.
const IDS_MAX: usize = 10_000;

pub struct Trail {
    /// The anchor, and its descendants in order.
    ids: VecDeque<ProposalId>,
    /// The anchor's.
    first: Sequence,
    /// An exit quorum has sealed the last.
    is_proved: bool,
}

impl Trail {
    pub fn new(anchor: &Anchor) -> Self {
        Self { ids: [anchor.id].into(), first: anchor.sequence, is_proved: false }
    }

    /// The sequence after which it needs more proposals, if it does and has room for them.
    pub fn open_end(&self) -> Option<Sequence> {
        (!self.is_proved && self.ids.len() < IDS_MAX)
            .then(|| Sequence(self.first.0 + self.ids.len() as u64 - 1))
    }

    /// Takes a certified stretch. False if it does not lead on from the end.
    pub fn extend(
        &mut self,
        proposals: &[Proposal],
        certificate: &Verified<Certificate>,
        committee: Committee,
    ) -> bool {
        let Some(end) = self.open_end() else { return false };
        let new = &proposals[proposals.iter().take_while(|known| known.sequence <= end).count()..];
        let last = self.ids.back().copied().and_then(|end| {
            new.iter().try_fold(end, |parent, next| (next.parent == parent).then(|| next.id()))
        });
        let Statement { slot, subject, .. } = certificate.statement;
        if new.is_empty() || slot.kind != SEAL || last != Some(subject) {
            return false;
        }
        self.ids.extend(new.iter().map(Proposal::id));
        self.is_proved = certificate.signatures.len() >= committee.exit_quorum();
        true
    }

    /// Whether an honest validator has checked the batches of `proposal`.
    pub fn vouches_for(&self, proposal: &Proposal) -> bool {
        self.is_proved && self.holds(proposal.sequence, proposal.id())
    }

    fn holds(&self, sequence: Sequence, id: ProposalId) -> bool {
        sequence.0.checked_sub(self.first.0).and_then(|place| self.ids.get(place as usize)) == Some(&id)
    }

    pub fn move_anchor(&mut self, anchor: &Anchor) {
        if self.holds(anchor.sequence, anchor.id) && self.ids.back() != Some(&anchor.id) {
            self.ids.drain(..(anchor.sequence.0 - self.first.0) as usize);
            self.first = anchor.sequence;
        } else {
            *self = Self::new(anchor);
        }
    }

    /// Beyond the anchor.
    pub fn bytes(&self) -> usize {
        (self.ids.len() - 1) * size_of::<ProposalId>()
    }
}
