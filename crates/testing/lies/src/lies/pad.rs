//! Leads with full proposals that pay nobody, so that its followers look busy. Each names one batch of junk many
//! times, and the liars' own batches. It takes over from its engine, which would stop for want of true work.

use std::time::Duration;

use switchyard_engine::wire::{Message, WireNote};
use switchyard_types::{
    Batch, BatchRef, EpochNumber, Proposal, ProposalContent, Quorum, SEAL, Sequence, ValidatorId,
};

use super::{Lie, Metronome};
use crate::pen::Pen;

const GAP: Duration = Duration::from_millis(35);
const FILLER_TRANSFERS: usize = 300;
const REPEATS: usize = 120;
/// Only the liars' small batches are proposed, among which are those that end epochs.
const SMALL_BATCH_BYTES_MAX: u32 = 1 << 10;
const SMALL_BATCHES_MAX: usize = 16;
/// It proposes no further than this beyond the last seal that it has heard.
const PIPELINE_MAX: u64 = 6;

#[derive(Default)]
pub struct Pad {
    /// The last proposal that it sent, in the note that carried it, while it leads.
    tip: Option<(EpochNumber, WireNote)>,
    sealed: Sequence,
    filler: Option<Batch>,
    small_batches: Vec<Batch>,
    proposals: Metronome,
}

impl Lie for Pad {
    fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        match message {
            Message::Batch(batch, _)
                if !pen.cast.honest.contains(from)
                    && batch.id().bytes <= SMALL_BATCH_BYTES_MAX
                    && self.small_batches.len() < SMALL_BATCHES_MAX =>
            {
                self.small_batches.push(batch.clone())
            }
            Message::Vote { statement, .. } | Message::Quorum { quorum: Quorum { statement, .. }, .. }
                if statement.slot.kind == SEAL =>
            {
                self.sealed = self.sealed.max(statement.slot.sequence)
            }
            _ => {}
        }
    }

    /// The engine's first proposal of a round opens it, and its later ones are dropped.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        if let Message::Note { epoch, note, .. } = &message
            && let Some(proposal) = note.proposals.first().filter(|proposal| proposal.proposer == pen.cast.me)
        {
            match &self.tip {
                Some((its, tip)) if (its, tip.proposals[0].round) == (epoch, proposal.round) => {
                    if tip.proposals[0] != *proposal {
                        return;
                    }
                }
                _ => (self.tip, self.sealed) = (Some((*epoch, note.clone())), proposal.sequence),
            }
        }
        pen.send(to, &message);
    }

    fn tick(&mut self, pen: &mut Pen) {
        let Some((epoch, note)) = &mut self.tip else { return };
        let (me, tip) = (pen.cast.me, &note.proposals[0]);
        let leads = pen.leader == Some(me) && *epoch == pen.epoch.config.number;
        if !leads
            || tip.sequence.0 >= self.sealed.0.saturating_add(PIPELINE_MAX)
            || !self.proposals.beats(pen.now, GAP)
        {
            return;
        }
        self.small_batches.extend(pen.offered.take().filter(|own| own.id().bytes <= SMALL_BATCH_BYTES_MAX));
        let filler = self.filler.get_or_insert_with(|| pen.junk(FILLER_TRANSFERS)).clone();
        let named = std::iter::repeat_n(&filler, REPEATS).chain(&self.small_batches);
        let next = Proposal::new(ProposalContent {
            parent: tip.id(),
            sequence: tip.sequence.next(),
            time: pen.network_time.max(tip.time),
            batches: named.map(|batch| BatchRef { id: batch.id(), source: me }).collect(),
            ..(**tip).clone()
        });
        *note = WireNote { body: note.body.clone(), proposals: vec![next], ..WireNote::default() };
        let everybody = pen.others();
        self.small_batches.drain(..).chain([filler]).for_each(|batch| pen.offer(&everybody, batch));
        pen.send(&everybody, &Message::Note { epoch: *epoch, note: note.clone(), mark: None });
    }
}
