//! The proofs of the newest standing orders. They outlast the data, so that a loss can keep those orders.

use std::collections::BTreeMap;

use switchyard_types::*;

/// About so many orders on accounts fit a decision.
const ACCOUNT_ORDERS_MAX: usize = 1024;
/// A loss that goes back past an earlier one keeps all that that one did, so few are needed.
const LOSSES_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Orders {
    proofs: BTreeMap<OrderSubject, OrderProof>,
    /// Oldest first.
    losses: Vec<Proposal>,
    pub is_unsaved: bool,
}

impl Orders {
    pub fn all(&self) -> impl Iterator<Item = OrderEvidence> {
        let orders = self.proofs.values().cloned().map(Box::new).map(OrderEvidence::Order);
        self.losses.iter().cloned().map(OrderEvidence::Loss).chain(orders)
    }

    pub fn note(&mut self, evidence: OrderEvidence, network: &NetworkId, handoffs: &Handoffs) {
        match evidence {
            OrderEvidence::Order(proof) => self.note_order(*proof, network, handoffs),
            OrderEvidence::Loss(proposal) if self.losses.iter().any(|its| its.id() == proposal.id()) => {}
            OrderEvidence::Loss(proposal) => {
                self.losses.push(proposal);
                self.losses.drain(..self.losses.len().saturating_sub(LOSSES_MAX));
                self.is_unsaved = true;
            }
        }
    }

    fn note_order(&mut self, proof: OrderProof, network: &NetworkId, handoffs: &Handoffs) {
        let rank = |its: &OrderProof| its.rank_on(network, handoffs);
        let Some(subject) = proof.subject() else { return };
        if self.proofs.get(&subject).is_none_or(|old| rank(old) < rank(&proof)) {
            self.proofs.insert(subject, proof);
            self.is_unsaved = true;
            self.make_room();
        }
    }

    /// The member with the most orders loses its oldest, so none can crowd out another's share.
    fn make_room(&mut self) {
        let mut by_member = BTreeMap::<_, Vec<_>>::new();
        for (subject, proof) in self.proofs.range(OrderSubject::Freeze(AccountId(0))..) {
            if let Action::Member { member, .. } = proof.inclusion.entry.submission.content.action {
                by_member.entry(member).or_default().push((proof.rank(), *subject));
            }
        }
        if by_member.values().map(Vec::len).sum::<usize>() > ACCOUNT_ORDERS_MAX {
            let oldest = by_member.into_values().max_by_key(Vec::len).into_iter().flatten().min();
            self.proofs.remove(&oldest.expect("there are many").1);
        }
    }
}
