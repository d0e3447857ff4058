//! Waiting for a hold to end. The follower tells those who wait, so that thousands of them need not ask after each block.

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_client::FeedBlock;
use switchyard_types::{HoldId, HoldState};
use tokio::sync::watch;

use super::booked::Booked;
use crate::problem::Result;
use crate::service::Adapter;

#[derive(Default)]
pub struct Awaited(Mutex<HashMap<HoldId, watch::Sender<Option<Booked>>>>);

/// The last one to wait for a hold removes its entry.
struct Leaving<'a>(&'a Awaited, HoldId);

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        let awaited = &mut *self.0.0.lock();
        if awaited.get(&self.1).is_some_and(watch::Sender::is_closed) {
            awaited.remove(&self.1);
        }
    }
}

impl Awaited {
    /// The follower announces accepts before it writes the blocks, so that no payer waits for the index. It announces all ends
    /// afterwards, since a rejection counts only once it is stored.
    pub fn announce(&self, blocks: &[FeedBlock], is_due: impl Fn(HoldState) -> bool) {
        for row in blocks.iter().flat_map(|block| &block.rows) {
            if let Some(waiting) = row.hold.and_then(|hold| self.0.lock().get(&hold).cloned())
                && let booked = Booked::from(row.clone())
                && booked.hold_end().is_some_and(&is_due)
            {
                waiting.send_replace(Some(booked));
            }
        }
    }
}

impl Adapter {
    /// The line that ends a hold which the caller has just found open.
    pub async fn await_end(&self, hold: HoldId) -> Result<Booked> {
        let _leaving = Leaving(&self.awaited, hold);
        let mut announced = self.awaited.0.lock().entry(hold).or_default().subscribe();
        if let Some(end) = self.index.end_of(hold)? {
            return Ok(end);
        }
        let end = announced.wait_for(Option::is_some).await.ok().and_then(|end| end.clone());
        Ok(end.expect("the entry stays while anyone waits"))
    }
}
