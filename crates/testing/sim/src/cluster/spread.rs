//! Times how long large batches take from their origins to a quorum of honest validators.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::wire::DISPERSED_BYTES_MIN;
use switchyard_types::{Batch, BatchId, Time};

#[derive(Default)]
pub(super) struct Spread {
    /// When each batch was made, and how many have it.
    under_way: BTreeMap<BatchId, (Time, usize)>,
    pub times: Vec<Duration>,
}

impl Spread {
    pub fn begin(&mut self, now: Time, batch: BatchId) {
        if batch.bytes as usize >= DISPERSED_BYTES_MIN {
            self.under_way.insert(batch, (now, 1));
        }
    }

    /// One more validator has begun to check the batches, which it does within a proposal's interval of getting them.
    pub fn reach(&mut self, now: Time, batches: &[Batch], quorum: usize) {
        for id in batches.iter().map(Batch::id) {
            let Some((made, holders)) = self.under_way.get_mut(&id) else { continue };
            *holders += 1;
            if *holders >= quorum {
                self.times.push(now - *made);
                self.under_way.remove(&id);
            }
        }
    }
}
