//! The network's time, from which dates and deadlines count. This machine's clock may be slow by many seconds and still pay.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::Client;
use switchyard_types::Timestamp;
use switchyard_types::limits::ID_LATE_MAX;
use tokio::time::{Instant, sleep};

use crate::problem::{Result, require};

const CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub struct Clock {
    client: Client,
    /// The network's time at the last check. No step of this machine's clock moves an `Instant`.
    checked: Mutex<Option<(Timestamp, Instant)>>,
    checking: tokio::sync::Mutex<Option<(Instant, Result<()>)>>,
}

impl Clock {
    pub fn new(client: Client) -> Self {
        Self { client, checked: Mutex::default(), checking: Default::default() }
    }

    /// It is too late only while this machine's clock is fast, and no block takes what is signed then before its time.
    pub fn now(&self) -> Timestamp {
        let own = self.client.id_time();
        self.checked.lock().map_or(own, |(time, then)| (time + then.elapsed()).clamp(own, own + ID_LATE_MAX))
    }

    /// Compares this machine's clock with the network's, and fails if it is far off. Calls that overlap share a check.
    pub async fn check(&self) -> Result<()> {
        let asked = Instant::now();
        let last = &mut *self.checking.lock().await;
        if let Some((_, result)) = last.as_ref().filter(|(began, _)| *began >= asked) {
            return result.clone();
        }
        let (began, before) = (Instant::now(), switchyard_client::now());
        let result = Box::pin(self.client.network_time()).await.map(|after| {
            // The clock may have been set since the validator agreed with it, but a block's time is the network's own.
            let newest = self.client.header_seen().map_or(Timestamp(0), |header| header.time);
            *self.checked.lock() = Some((after.min(before + began.elapsed()).max(newest), Instant::now()));
        });
        last.insert((began, result.map_err(Into::into))).1.clone()
    }

    /// For a moment at which the newest block is known to be recent.
    pub fn note_fresh_block(&self) {
        *self.checked.lock() = self.client.header_seen().map(|newest| (newest.time, Instant::now()));
    }

    pub async fn keep_checking(&self) -> Infallible {
        loop {
            sleep(CHECK_INTERVAL).await;
            self.check().await.ok();
        }
    }

    /// Waits for a block whose time `has_come`, which must be true of the present. No later block is dated earlier.
    pub async fn await_block(&self, has_come: impl Fn(Timestamp) -> bool) -> Result<()> {
        if !self.client.header_seen().is_some_and(|newest| has_come(newest.time)) {
            let newest = Box::pin(self.client.close_period(self.now())).await?;
            require!(has_come(newest.time), Unavailable, "this machine's clock has been set back");
        }
        Ok(())
    }
}
