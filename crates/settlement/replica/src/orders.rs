//! The proofs of the newest standing orders. They outlast the data, so that a loss can keep those orders.

use std::collections::BTreeMap;

use switchyard_types::*;

/// About so many orders on accounts fit a decision.
const ACCOUNT_ORDERS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Orders {
    proofs: BTreeMap<OrderSubject, OrderProof>,
    pub is_unsaved: bool,
}

impl Orders {
    pub fn proofs(&self) -> impl Iterator<Item = &OrderProof> {
        self.proofs.values()
    }

    pub fn note(&mut self, proof: OrderProof, network: &NetworkId, handoffs: &Handoffs) {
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
