//! The proofs of the newest standing orders. They outlast the data, so that a rollback can keep those orders.

use std::collections::BTreeMap;

use switchyard_ledger::Ledger;
use switchyard_types::{
    AccountId, Contact, EpochChain, GenerationPlace, Handoffs, MemberOrder, NetworkId, OrderEvidence,
    OrderProof, OrderSubject, Proposal,
};

/// About so many orders on accounts fit a decision.
const ACCOUNT_ORDERS_MAX: usize = 1024;
/// A rollback that goes back past an earlier one keeps all that that one did, so few are needed.
const ROLLBACKS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Orders {
    proofs: BTreeMap<OrderSubject, OrderProof>,
    /// Oldest first.
    rollbacks: Vec<Proposal>,
    pub is_unsaved: bool,
}

impl Orders {
    pub fn all(&self) -> impl Iterator<Item = OrderEvidence> {
        let orders = self.proofs.values().cloned().map(Box::new).map(OrderEvidence::Order);
        self.rollbacks.iter().cloned().map(OrderEvidence::Rollback).chain(orders)
    }

    pub fn note(&mut self, evidence: OrderEvidence, network: &NetworkId, handoffs: &Handoffs) {
        match evidence {
            OrderEvidence::Order(proof) => self.note_order(*proof, network, handoffs),
            OrderEvidence::Rollback(proposal)
                if self.rollbacks.iter().any(|its| its.id() == proposal.id()) => {}
            OrderEvidence::Rollback(proposal) => {
                self.rollbacks.push(proposal);
                self.rollbacks.drain(..self.rollbacks.len().saturating_sub(ROLLBACKS_MAX));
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

    /// Forgets the orders in the blocks of `ledger`, whose chain has these `epochs`, that are no longer in force there.
    pub fn forget_overtaken(&mut self, ledger: &Ledger, epochs: &EpochChain) {
        let is_executed = |proof: &OrderProof| {
            proof.inclusion.height <= ledger.certified().height
                && proof.place_on(epochs.network(), epochs.handoffs()) != GenerationPlace::Unknown
                && !proof.is_given_up_on(epochs)
        };
        let overtaken =
            self.proofs.iter().filter(|(_, its)| is_executed(its) && self.is_overtaken(its, ledger, epochs));
        for subject in Vec::from_iter(overtaken.map(|(subject, _)| *subject)) {
            self.proofs.remove(&subject);
            self.is_unsaved = true;
        }
    }

    fn is_overtaken(&self, proof: &OrderProof, ledger: &Ledger, epochs: &EpochChain) -> bool {
        let rank = |its: &OrderProof| its.rank_on(epochs.network(), epochs.handoffs());
        match proof.order() {
            Some((_, &MemberOrder::FreezeAccount { account, frozen })) => {
                ledger.account(account).is_some_and(|its| its.frozen != frozen)
            }
            Some((_, &MemberOrder::RekeyAccount { account, key })) => {
                ledger.account(account).is_some_and(|its| its.key != key)
            }
            Some((member, MemberOrder::PostContact(posted))) => {
                let Some(mut present) = ledger.roster().contacts.get(&member).cloned() else { return false };
                let mut kept = present.clone();
                kept.update(Contact::clone(posted));
                // The parts that later posts give do not count.
                for later in self.proofs.values() {
                    if let Some((poster, MemberOrder::PostContact(parts))) = later.order()
                        && poster == member
                        && rank(later) > rank(proof)
                    {
                        kept.update(Contact::clone(parts));
                        present.update(Contact::clone(parts));
                    }
                }
                // A retirement has cleared this part, and a rollback may give the seat back.
                if ledger.roster().departures.iter().any(|its| its.member == member) {
                    kept.client_certificates.clone_from(&present.client_certificates);
                }
                kept != present
            }
            _ => false,
        }
    }

    /// The member with the most orders loses its oldest, so none can crowd out another's share.
    fn make_room(&mut self) {
        let mut by_member = BTreeMap::<_, Vec<_>>::new();
        for (subject, proof) in self.proofs.range(OrderSubject::Freeze(AccountId(0))..) {
            if let Some((member, _)) = proof.order() {
                by_member.entry(member).or_default().push((proof.rank(), *subject));
            }
        }
        if by_member.values().map(Vec::len).sum::<usize>() > ACCOUNT_ORDERS_MAX {
            let oldest = by_member.into_values().max_by_key(Vec::len).into_iter().flatten().min();
            self.proofs.remove(&oldest.expect("there are many").1);
        }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{
        Action, Committee, Content, Entry, FaultModel, Finality, Generation, Height, Inclusion, Outcome,
        PublicKey, Signature, Submission, SubmissionId, Terms, TestNetwork, Timestamp, ValidatorId,
    };

    use super::*;

    /// The file is written whole, and a decision must fit one proposal. The suspension after a rollback covers older orders.
    #[test]
    fn a_validator_remembers_the_newest_orders_on_accounts() {
        let genesis =
            TestNetwork::new(1, 1, 0).genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
        let (mut orders, network) = (Orders::default(), genesis.id());
        for position in 0..1025 {
            let order = MemberOrder::FreezeAccount { account: AccountId(position), frozen: true };
            let content = Content {
                id: SubmissionId::new(Timestamp(0), &[0; 10]),
                terms: Terms::of(Generation::first(&network)),
                name: None,
                action: Action::Member { member: ValidatorId(0), order },
            };
            let submission = Submission { key: PublicKey([7; 32]), signature: Signature([0; 64]), content };
            let entry = Entry { submission, index: 0, outcomes: vec![Outcome::Settled] };
            let certificate = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
            let proof = OrderProof {
                finality: Finality::new(vec![genesis.header()], certificate),
                inclusion: Inclusion { height: Height(0), position, entry, path: Vec::new() },
            };
            orders.note(OrderEvidence::Order(proof.into()), &network, &Handoffs::default());
            assert_eq!(orders.all().count(), (position as usize + 1).min(ACCOUNT_ORDERS_MAX));
        }
        assert_eq!(orders.proofs.keys().next(), Some(&OrderSubject::Freeze(AccountId(1))));
    }
}
