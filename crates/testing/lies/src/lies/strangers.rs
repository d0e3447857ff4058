//! Leads with proposals that name a validator that does not exist: in the next panel, or else as a batch's source.

use switchyard_engine::wire::Message;
use switchyard_pbft::panel::{PROTOCOL, Seating};
use switchyard_types::limits::VALIDATORS_MAX;
use switchyard_types::{Proposal, ProposalContent, ValidatorId};

use super::Lie;
use crate::pen::Pen;

const STRANGER: ValidatorId = ValidatorId(VALIDATORS_MAX as u16 - 1);

pub struct Strangers;

impl Lie for Strangers {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if let Message::Note { note, .. } = &mut message
            && let Some(proposal) = note.proposals.first_mut().filter(|its| !its.batches.is_empty())
        {
            let mut content = ProposalContent::clone(proposal);
            if pen.epoch.config.protocol == PROTOCOL.name {
                let seating = Seating::read(&content.memo, pen.cast.committee).unwrap_or_default();
                let next = pen.cast.committee.validators().chain([STRANGER]).collect();
                content.memo = Seating { handover: Some(Some(next)), ..seating }.memo();
            } else {
                content.batches[0].source = STRANGER;
            }
            *proposal = Proposal::new(content);
        }
        pen.send(to, &message);
    }
}
