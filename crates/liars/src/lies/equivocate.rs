//! Keeps up two chains. Half the honest validators see rival proposals and votes, and one sees both votes.

use std::collections::VecDeque;

use switchyard_engine::wire::Message;
use switchyard_types::*;

use super::Lie;
use crate::pen::{Ballot, Pen};

const RIVALS_KEPT: usize = 256;

#[derive(Default)]
pub struct Equivocate {
    /// Each of its recent proposals, with its rival.
    rivals: VecDeque<(ProposalId, ProposalId)>,
}

impl Equivocate {
    fn rival_of(&self, id: ProposalId) -> Option<ProposalId> {
        self.rivals.iter().rfind(|(true_id, _)| *true_id == id).map(|(_, rival)| *rival)
    }

    /// A proposal that comes with its parent's quorum must keep that parent.
    fn make_rival(&mut self, proposal: &Proposal, keeps_parent: bool) -> Proposal {
        let parent = self.rival_of(proposal.parent).filter(|_| !keeps_parent).unwrap_or(proposal.parent);
        let rival =
            Proposal::new(ProposalContent { parent, time: proposal.time.next(), ..(**proposal).clone() });
        self.rivals.push_back((proposal.id(), rival.id()));
        if self.rivals.len() > RIVALS_KEPT {
            self.rivals.pop_front();
        }
        rival
    }

    fn contradict(&mut self, pen: &Pen, truth: &Message) -> Option<Message> {
        match truth.clone() {
            Message::Vote { mut statement, mark, .. } => {
                let made_up = Digest(statement.subject.0.map(|byte| !byte));
                statement.subject = self.rival_of(statement.subject).unwrap_or(made_up);
                Some(pen.vote(Ballot { statement, mark }))
            }
            Message::Note { epoch, mut note, mark } => {
                note.proposals = vec![self.make_rival(note.proposals.first()?, !note.quorums.is_empty())];
                Some(Message::Note { epoch, note, mark })
            }
            _ => None,
        }
    }
}

impl Lie for Equivocate {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], truth: Message) {
        let Some(lie) = self.contradict(pen, &truth) else { return pen.send(to, &truth) };
        let honest = pen.honest();
        let is_deceived = |peer: &ValidatorId| honest.binary_search(peer).is_ok_and(|place| place % 2 == 1);
        let (mut deceived, others): (Vec<_>, Vec<_>) = to.iter().copied().partition(is_deceived);
        deceived.extend(others.iter().filter(|&peer| *peer == honest[0]));
        pen.send(&others, &truth);
        pen.send(&deceived, &lie);
    }
}
