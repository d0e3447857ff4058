//! A leader that keeps up two chains, each well formed.

use std::collections::BTreeMap;

use switchyard_engine::wire::Message;
use switchyard_types::{Proposal, ProposalContent, ProposalId, ValidatorSet};

use super::Liar;

/// Shows the `deceived` each of its proposals as `alter` leaves it, and votes for that rival in their sight.
pub fn equivocator(deceived: ValidatorSet, alter: impl Fn(&mut ProposalContent) + 'static) -> Liar {
    let mut rivals = BTreeMap::<ProposalId, ProposalId>::new();
    Box::new(move |pen, to, mut message| {
        if !deceived.contains(to) {
            return vec![message];
        }
        if let Message::Note { note, .. } = &mut message {
            for proposal in note.proposals.iter_mut().filter(|proposal| proposal.proposer == pen.me) {
                let parent = rivals.get(&proposal.parent).copied().unwrap_or(proposal.parent);
                let mut content = ProposalContent { parent, ..(**proposal).clone() };
                alter(&mut content);
                let rival = Proposal::new(content);
                rivals.insert(proposal.id(), rival.id());
                *proposal = rival;
            }
        }
        pen.restate(&mut message, |_, statement| {
            statement.subject = rivals.get(&statement.subject).copied().unwrap_or(statement.subject);
        });
        vec![message]
    })
}
