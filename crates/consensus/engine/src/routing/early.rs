//! Unchecked pieces that have overtaken their plan.

use std::collections::BTreeMap;

use bytes::Bytes;
use switchyard_types::ValidatorId;

use crate::budget::PIECES_EARLY_BYTES_MAX;

struct Waiting {
    from: ValidatorId,
    author: ValidatorId,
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
    pub fn keep(&mut self, from: ValidatorId, author: ValidatorId, frame: &[u8]) {
        *self.bytes_of.entry(from).or_default() += frame.len();
        self.pieces.push(Waiting { from, author, frame: Bytes::copy_from_slice(frame) });
        while self.bytes() > PIECES_EARLY_BYTES_MAX {
            let (greediest, bytes) =
                self.bytes_of.iter_mut().max_by_key(|(_, bytes)| **bytes).expect("some are kept");
            let oldest = self.pieces.iter().position(|piece| piece.from == *greediest);
            *bytes -= self.pieces.remove(oldest.expect("it has one")).frame.len();
        }
    }

    /// The frames of the author's pieces, with who delivered them.
    pub fn take(&mut self, author: ValidatorId) -> impl Iterator<Item = (ValidatorId, Bytes)> {
        self.pieces.extract_if(.., move |piece| piece.author == author).map(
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
