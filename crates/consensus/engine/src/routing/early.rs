//! Unchecked pieces that have overtaken their plan or their cover.

use std::collections::BTreeMap;

use bytes::Bytes;
use switchyard_types::ValidatorId;
use switchyard_types::link::PIECE_FRAME_BYTES;

use crate::budget::PIECES_EARLY_BYTES_MAX;
use crate::wire::{Label, PieceFrame};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    Plan,
    /// At this index.
    Cover(usize),
}

struct Waiting {
    from: ValidatorId,
    label: Label,
    awaited: Awaited,
    frame: Bytes,
}

#[derive(Default)]
pub struct Early {
    /// Oldest first. Each counts as a full one, which keeps the list short.
    pieces: Vec<Waiting>,
    count_of: BTreeMap<ValidatorId, usize>,
}

impl Early {
    /// Whoever has sent the most makes room, so a liar pushes out only its own.
    pub fn keep(&mut self, from: ValidatorId, piece: &PieceFrame, awaited: Awaited) {
        *self.count_of.entry(from).or_default() += 1;
        self.pieces.push(Waiting {
            from,
            label: piece.label,
            awaited,
            frame: Bytes::copy_from_slice(piece.frame),
        });
        if self.bytes() > PIECES_EARLY_BYTES_MAX {
            let (greediest, count) =
                self.count_of.iter_mut().max_by_key(|(_, count)| **count).expect("some are kept");
            let oldest = self.pieces.iter().position(|piece| piece.from == *greediest);
            self.pieces.remove(oldest.expect("it has one"));
            *count -= 1;
        }
    }

    /// The frames whose wait is over, with who delivered them. Reading any others again would let a liar's short
    /// plans take the whole thread.
    pub fn take(
        &mut self,
        has_come: impl Fn(&Label, Awaited) -> bool,
    ) -> impl Iterator<Item = (ValidatorId, Bytes)> {
        self.pieces.extract_if(.., move |piece| has_come(&piece.label, piece.awaited)).map(
            |Waiting { from, frame, .. }| {
                *self.count_of.entry(from).or_default() -= 1;
                (from, frame)
            },
        )
    }

    pub fn count(&self, label: &Label) -> usize {
        self.pieces.iter().filter(|piece| piece.label == *label).count()
    }

    pub fn bytes(&self) -> usize {
        self.pieces.len() * PIECE_FRAME_BYTES
    }
}
