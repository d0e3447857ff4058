//! Floods with frames of nearly the largest size. One honest validator a tick gets one, so 6 MB a second in all.
//!
//! Among them are well-signed batches that no other validator gets, and that pay nobody.

use switchyard_engine::wire::{BatchNumber, Message};
use switchyard_types::limits::{BATCH_BYTES_MAX, SUBMISSION_TRANSFERS_MAX};

use super::Lie;
use crate::pen::Pen;

#[derive(Default)]
pub struct FloodBytes {
    turn: usize,
}

impl Lie for FloodBytes {
    fn tick(&mut self, pen: &mut Pen) {
        self.turn += 1;
        let honest = pen.honest();
        let message = match pen.dice.below(4) {
            0 => Message::Stored(vec![0; BATCH_BYTES_MAX]),
            1 => Message::Fetched(pen.junk(SUBMISSION_TRANSFERS_MAX), BatchNumber::default()),
            _ => Message::Batch(pen.junk(SUBMISSION_TRANSFERS_MAX), BatchNumber::default()),
        };
        pen.send(&[honest[self.turn % honest.len()]], &message);
    }
}
