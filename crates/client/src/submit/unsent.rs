//! The submissions that no validator has had yet. A block that holds one is made after it was signed, so its receipt
//! cannot be one that an earlier recovery has undone, and it needs no [proof of freshness](crate::canonical). That follows from
//! the order of events alone. The limits on time only add a proof where the signing lies long ago.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_types::SubmissionId;

use crate::Stopwatch;

/// Bytes that are kept for longer may have been given to another sender.
const KEEPING_MAX: Duration = Duration::from_secs(1);
const SWEEP_ENTRIES_MIN: usize = 1024;

#[derive(Default)]
pub(crate) struct Unsent(Mutex<Ids>);

#[derive(Default)]
struct Ids {
    noted_at: HashMap<SubmissionId, Stopwatch>,
    sweep_at_entries: usize,
}

impl Unsent {
    pub fn note(&self, id: SubmissionId) {
        let (now, ids) = (Stopwatch::start(), &mut *self.0.lock());
        if ids.noted_at.len() >= ids.sweep_at_entries {
            ids.noted_at.retain(|_, noted_at| noted_at.until(now) <= KEEPING_MAX);
            ids.sweep_at_entries = SWEEP_ENTRIES_MIN.max(2 * ids.noted_at.len());
        }
        ids.noted_at.insert(id, now);
    }

    /// Only the first call that sends it gets a stopwatch, which starts now.
    pub fn take(&self, id: SubmissionId) -> Option<Stopwatch> {
        let (noted_at, now) = (self.0.lock().noted_at.remove(&id)?, Stopwatch::start());
        (noted_at.until(now) <= KEEPING_MAX).then_some(now)
    }
}
