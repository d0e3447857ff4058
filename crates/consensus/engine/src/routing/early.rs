//! Unchecked pieces that have overtaken their plan.

use std::collections::BTreeMap;

use bytes::Bytes;
use switchyard_types::ValidatorId;

use crate::budget::PIECES_EARLY_BYTES_MAX;
use crate::wire::Label;

struct Waiting {
    from: ValidatorId,
    label: Label,
    frame: Bytes,
}

#[derive(Default)]
pub struct Early {
    /// Oldest first.
    pieces: Vec<Waiting>,
    bytes_of: BTreeMap<ValidatorId, usize>,
}

impl Early {
    /// Whoever has sent the most makes room, so a liar pushes out only its own.
    pub fn keep(&mut self, from: ValidatorId, label: Label, frame: &[u8]) {
        *self.bytes_of.entry(from).or_default() += frame.len();
        self.pieces.push(Waiting { from, label, frame: Bytes::copy_from_slice(frame) });
        while self.bytes() > PIECES_EARLY_BYTES_MAX {
            let (greediest, bytes) =
                self.bytes_of.iter_mut().max_by_key(|(_, bytes)| **bytes).expect("some are kept");
            let oldest = self.pieces.iter().position(|piece| piece.from == *greediest);
            *bytes -= self.pieces.remove(oldest.expect("it has one")).frame.len();
        }
    }

    /// The frames whose plan has come, with who delivered them. Reading any others again would let a liar's short
    /// plans take the whole thread.
    pub fn take(&mut self, has_plan: impl Fn(&Label) -> bool) -> impl Iterator<Item = (ValidatorId, Bytes)> {
        self.pieces.extract_if(.., move |piece| has_plan(&piece.label)).map(
            |Waiting { from, frame, .. }| {
                *self.bytes_of.entry(from).or_default() -= frame.len();
                (from, frame)
            },
        )
    }

    pub fn bytes(&self) -> usize {
        self.bytes_of.values().sum()
    }
}
