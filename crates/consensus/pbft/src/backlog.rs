//! How long ready proposals have waited. A stall shows only when nothing moves, and a panel can let one quorum
//! through at a time while a whole window of proposals queues behind it.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_protocol::*;

/// When each sequence beyond the anchor first had a ready proposal of this view, and the bytes of its batches.
#[derive(Default)]
pub struct Backlog(BTreeMap<Sequence, (Time, usize)>);

impl Backlog {
    pub fn add(&mut self, now: Time, ready: &Proposal) {
        self.0.entry(ready.sequence).or_insert((now, ready.batch_bytes()));
    }

    pub fn has(&self, sequence: Sequence) -> bool {
        self.0.contains_key(&sequence)
    }

    pub fn bytes_beyond(&self, reached: Sequence) -> usize {
        self.0.range(reached.next()..).map(|(_, (_, bytes))| bytes).sum()
    }

    pub fn settle(&mut self, certified: Sequence) {
        self.0.retain(|sequence, _| *sequence > certified);
    }

    /// How long the first proposal after `reached` has been ready.
    pub fn age_beyond(&self, now: Time, reached: Sequence) -> Duration {
        self.0.range(reached.next()..).next().map_or(Duration::ZERO, |(_, (since, _))| now - *since)
    }
}
