//! The batches that the engine has been given and has not ended.

use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_types::BatchId;

use super::ticket::Ticket;
use crate::limits::PENDING_TIME_MAX;

#[derive(Default)]
pub struct Pending(Mutex<HashMap<BatchId, PendingBatch>>);

pub struct PendingBatch {
    pub since: Instant,
    /// A retry can make the same batch again. Each copy has a slot for each submission, in order, which is
    /// empty once answered.
    pub copies: Vec<Vec<Option<Ticket>>>,
}

impl PendingBatch {
    pub fn into_tickets(self) -> impl Iterator<Item = Ticket> {
        self.copies.into_iter().flatten().flatten()
    }
}

impl Pending {
    /// Whether the batch is new, and so must be given to the engine.
    pub fn insert(&self, batch: BatchId, tickets: Vec<Ticket>) -> bool {
        let slots = tickets.into_iter().map(Some).collect();
        let mut batches = self.0.lock();
        let new = || PendingBatch { since: Instant::now(), copies: Vec::with_capacity(1) };
        let copies = &mut batches.entry(batch).or_insert_with(new).copies;
        copies.push(slots);
        copies.len() == 1
    }

    pub fn take(&self, batch: BatchId) -> Option<PendingBatch> {
        self.0.lock().remove(&batch)
    }

    /// For a batch that stays with the engine.
    pub fn visit(&self, batch: BatchId, visit: impl FnOnce(&mut PendingBatch)) {
        self.0.lock().get_mut(&batch).map(visit);
    }

    /// When the oldest batch was made.
    pub fn oldest(&self) -> Option<Instant> {
        self.0.lock().values().map(|batch| batch.since).min()
    }

    pub fn overdue(&self) -> Vec<BatchId> {
        let batches = self.0.lock();
        let overdue = batches.iter().filter(|(_, batch)| batch.since.elapsed() > PENDING_TIME_MAX);
        overdue.map(|(&id, _)| id).collect()
    }
}
