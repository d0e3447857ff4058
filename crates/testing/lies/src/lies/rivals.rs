//! A second chain, which a lying leader keeps up beside its engine's.

use std::collections::VecDeque;

use switchyard_engine::wire::Message;
use switchyard_types::{Proposal, ProposalContent, ProposalId};

use crate::pen::{Ballot, Pen};

const RIVALS_KEPT: usize = 256;

/// Each of the liar's recent proposals, with its rival.
#[derive(Default)]
pub struct Rivals(VecDeque<(ProposalId, ProposalId)>);

impl Rivals {
    /// The message as it reads on the second chain, if it is a vote or carries the liar's proposal. `alter`
    /// makes a rival of a proposal, and `stranger` gives the subject of a vote for a proposal that has none.
    pub fn restate(
        &mut self,
        pen: &Pen,
        truth: &Message,
        alter: impl FnOnce(&mut ProposalContent),
        stranger: impl FnOnce(ProposalId) -> ProposalId,
    ) -> Option<Message> {
        match truth.clone() {
            Message::Vote { epoch, mut statement, mark, .. } if epoch == pen.epoch.config.number => {
                statement.subject = self.of(statement.subject).unwrap_or(stranger(statement.subject));
                Some(pen.vote(Ballot { statement, mark }))
            }
            Message::Note { epoch, mut note, mark } => {
                let proposal = note.proposals.first().filter(|proposal| proposal.proposer == pen.cast.me)?;
                // A proposal that comes with its parent's quorum must keep that parent.
                let parent = self.of(proposal.parent).filter(|_| note.quorums.is_empty());
                let mut content =
                    ProposalContent { parent: parent.unwrap_or(proposal.parent), ..(**proposal).clone() };
                alter(&mut content);
                let rival = Proposal::new(content);
                self.0.push_back((proposal.id(), rival.id()));
                if self.0.len() > RIVALS_KEPT {
                    self.0.pop_front();
                }
                note.proposals = vec![rival];
                Some(Message::Note { epoch, note, mark })
            }
            _ => None,
        }
    }

    fn of(&self, id: ProposalId) -> Option<ProposalId> {
        self.0.iter().rfind(|(true_id, _)| *true_id == id).map(|(_, rival)| *rival)
    }
}
