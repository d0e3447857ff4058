//! What is known of batches. It depends only on their bytes, so it is worked out once for all machines.

use std::collections::HashMap;

use switchyard_types::{Batch, BatchId, NetworkId, Verified};

/// Good verdicts hold their batches, so all is forgotten at this much.
const BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Checks {
    verdicts: HashMap<BatchId, Option<Verified<Batch>>>,
    counts: HashMap<BatchId, [u32; 2]>,
    bytes: usize,
}

impl Checks {
    pub fn verdict(&mut self, network: &NetworkId, batch: Batch) -> Option<Verified<Batch>> {
        if self.bytes > BYTES_MAX {
            *self = Self::default();
        }
        let known = self.verdicts.entry(batch.id()).or_insert_with(|| {
            self.bytes += batch.bytes().len();
            Batch::check_all(network, &[batch]).remove(0)
        });
        known.clone()
    }

    /// The batch's submissions, and their transfers.
    pub fn count(&mut self, batch: &Batch) -> [u32; 2] {
        *self.counts.entry(batch.id()).or_insert_with(|| {
            let weights = batch.submissions().map(|(submission, _)| submission.content.weight() as u32);
            weights.fold([0; 2], |[submissions, transfers], weight| [submissions + 1, transfers + weight])
        })
    }
}
