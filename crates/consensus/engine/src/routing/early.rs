//! Unchecked shards that have overtaken their plan or their cover.

use std::collections::BTreeMap;

use bytes::Bytes;
use switchyard_types::ValidatorId;
use switchyard_types::link::SHARD_FRAME_BYTES;

use crate::budget::SHARDS_EARLY_BYTES_MAX;
use crate::wire::{Label, ShardFrame};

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
    shards: Vec<Waiting>,
    count_of: BTreeMap<ValidatorId, usize>,
}

impl Early {
    /// Whoever has sent the most makes room, so a liar pushes out only its own.
    pub fn keep(&mut self, from: ValidatorId, shard: &ShardFrame, awaited: Awaited) {
        *self.count_of.entry(from).or_default() += 1;
        self.shards.push(Waiting {
            from,
            label: shard.label,
            awaited,
            frame: Bytes::copy_from_slice(shard.frame),
        });
        if self.bytes() > SHARDS_EARLY_BYTES_MAX {
            let (greediest, count) =
                self.count_of.iter_mut().max_by_key(|(_, count)| **count).expect("some are kept");
            let oldest = self.shards.iter().position(|shard| shard.from == *greediest);
            self.shards.remove(oldest.expect("it has one"));
            *count -= 1;
        }
    }

    /// The frames whose wait is over, with who delivered them. Reading any others again would let a liar's short
    /// plans take the whole thread.
    pub fn take(
        &mut self,
        has_come: impl Fn(&Label, Awaited) -> bool,
    ) -> impl Iterator<Item = (ValidatorId, Bytes)> {
        self.shards.extract_if(.., move |shard| has_come(&shard.label, shard.awaited)).map(
            |Waiting { from, frame, .. }| {
                *self.count_of.entry(from).or_default() -= 1;
                (from, frame)
            },
        )
    }

    pub fn count(&self, label: &Label) -> usize {
        self.shards.iter().filter(|shard| shard.label == *label).count()
    }

    pub fn bytes(&self) -> usize {
        self.shards.len() * SHARD_FRAME_BYTES
    }
}
