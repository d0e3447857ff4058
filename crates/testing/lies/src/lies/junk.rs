//! Keeps everybody supplied with well-signed transfers that move nothing, so that a censor has work to show.

use std::time::Duration;

use super::{Lie, Metronome};
use crate::pen::Pen;

const GAP: Duration = Duration::from_millis(100);
const TRANSFERS: usize = 100;

#[derive(Default)]
pub struct Junk(Metronome);

impl Lie for Junk {
    fn tick(&mut self, pen: &mut Pen) {
        if self.0.beats(pen.now, GAP) {
            let batch = pen.junk(TRANSFERS);
            pen.offer(&pen.others(), batch);
        }
    }
}
