//! Tells each peer something else, and nothing that it could be convicted of. Some peers get its votes and
//! batches and others do not, and only the followers hear that it holds those batches.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_engine::wire::{Heartbeat, Message, Overdue};
use switchyard_types::{BatchRef, ValidatorId, ValidatorSet};

use super::{Lie, Metronome};
use crate::pen::Pen;

const SPELL: Duration = Duration::from_millis(500);
const BAITS_KEPT: usize = 16;

#[derive(Default)]
pub struct TwoFaced {
    spell: Metronome,
    /// The honest validators that get only heartbeats for now.
    snubbed: ValidatorSet,
    /// The liars' latest batches.
    baits: VecDeque<BatchRef>,
}

impl TwoFaced {
    fn keep(&mut self, bait: BatchRef) {
        self.baits.push_back(bait);
        if self.baits.len() > BAITS_KEPT {
            self.baits.pop_front();
        }
    }

    fn tailor(&self, pen: &mut Pen, peer: ValidatorId, heartbeat: &mut Heartbeat) {
        let leads = pen.leader == Some(peer);
        heartbeat.overdue =
            self.baits.iter().filter(|_| !leads).map(|&batch| Overdue { batch, available: true }).collect();
        heartbeat.withholders =
            pen.accomplices().into_iter().chain([pen.cast.me]).filter(|_| leads).collect();
        if self.snubbed.contains(peer) {
            heartbeat.voting = pen.dice.percent(50);
            heartbeat.position.sequence.0 =
                heartbeat.position.sequence.0.saturating_sub(pen.dice.below(9) as u64);
        }
    }
}

impl Lie for TwoFaced {
    fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        if let (false, Message::Batch(batch, _)) = (pen.cast.honest.contains(from), message) {
            self.keep(BatchRef { id: batch.id(), source: from });
        }
    }

    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let Message::Heartbeat(truth) = message else {
            let favoured: Vec<_> = to.iter().copied().filter(|&peer| !self.snubbed.contains(peer)).collect();
            return pen.send(&favoured, &message);
        };
        for &peer in to {
            let mut heartbeat = truth.clone();
            if pen.cast.honest.contains(peer) {
                self.tailor(pen, peer, &mut heartbeat);
            }
            pen.send(&[peer], &Message::Heartbeat(heartbeat));
        }
    }

    /// Each bait goes to just enough honest validators to make a quorum with the liars.
    fn tick(&mut self, pen: &mut Pen) {
        if !self.spell.beats(pen.now, SPELL) {
            return;
        }
        let (honest, accomplices, bait) = (pen.honest(), pen.accomplices(), pen.junk(1));
        let count = pen.dice.below(honest.len());
        self.snubbed = pen.dice.sample(honest.clone(), count).into_iter().collect();
        let holders = pen.dice.sample(honest, pen.epoch.quorum().saturating_sub(accomplices.len() + 1));
        self.keep(BatchRef { id: bait.id(), source: pen.cast.me });
        pen.offer(&[holders, accomplices].concat(), bait);
    }
}
