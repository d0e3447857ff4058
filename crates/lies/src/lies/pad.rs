//! Names the largest batch of each of its proposals again and again, so that its followers look busy.

use switchyard_engine::wire::Message;
use switchyard_types::limits::{PROPOSAL_BATCHES_MAX, PROPOSAL_BYTES_MAX};
use switchyard_types::*;

use super::Lie;
use super::rivals::Rivals;
use crate::pen::Pen;

const REPEATS_MAX: usize = 120;

#[derive(Default)]
pub struct Pad(Rivals);

impl Lie for Pad {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], truth: Message) {
        let padded = self.0.restate(pen, &truth, pad, |subject| subject);
        pen.send(to, &padded.unwrap_or(truth));
    }
}

fn pad(proposal: &mut ProposalContent) {
    let Some(&largest) = proposal.batches.iter().max_by_key(|batch| batch.id.bytes) else { return };
    let bytes: usize = proposal.batches.iter().map(|batch| batch.id.bytes as usize).sum();
    let fit = PROPOSAL_BYTES_MAX.saturating_sub(bytes) / largest.id.bytes.max(1) as usize;
    let repeats = fit.min(REPEATS_MAX).min(PROPOSAL_BATCHES_MAX.saturating_sub(proposal.batches.len()));
    proposal.batches.extend(std::iter::repeat_n(largest, repeats));
}
