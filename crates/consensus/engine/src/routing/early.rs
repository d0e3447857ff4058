//! Unchecked pieces that have overtaken their plan.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use switchyard_types::ValidatorId;

use crate::budget::PIECES_EARLY_BYTES_MAX;

#[derive(Default)]
pub struct Early {
    /// With who delivered them, oldest first.
    pub frames: VecDeque<(ValidatorId, Bytes)>,
    bytes_of: BTreeMap<ValidatorId, usize>,
}

impl Early {
    /// Whoever has sent the most makes room, so a liar pushes out only its own.
    pub fn keep(&mut self, from: ValidatorId, frame: &[u8]) {
        *self.bytes_of.entry(from).or_default() += frame.len();
        self.frames.push_back((from, Bytes::copy_from_slice(frame)));
        while self.bytes() > PIECES_EARLY_BYTES_MAX {
            let (greediest, bytes) =
                self.bytes_of.iter_mut().max_by_key(|(_, bytes)| **bytes).expect("some are kept");
            let oldest = self.frames.iter().position(|(sender, _)| sender == greediest);
            *bytes -= oldest.and_then(|place| self.frames.remove(place)).expect("it has one").1.len();
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes_of.values().sum()
    }
}
