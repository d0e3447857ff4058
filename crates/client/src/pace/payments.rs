//! Tells the paces of [separate](Client::separate) clients, which share a line and a processor, that payments are held up.
//!
//! A payment is held up if it waits for a place, if its timer is late, or if echoes on its connection are. The reads' own echoes
//! miss the last case when reads spread over many connections: each then has a short queue, and the receipts get only one share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use switchyard_types::ValidatorId;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::echo;
use crate::Client;

/// One validator's echoes count here, so it allows for more than that validator's noise.
const DELAY_TOLERATED: Duration = Duration::from_millis(50);

/// Payments wait for no lock in it, since a thread of low priority might hold that.
#[derive(Default)]
pub(crate) struct Payments {
    hold_ups: AtomicU64,
    /// Payments send echoes only while reads are heavy.
    pub(super) wants_echo: AtomicBool,
    /// Whether the last echo was late. It is held while one is on its way.
    was_late: Arc<Mutex<bool>>,
    /// Each pace that has been used holds a clone.
    pub(super) readers: Arc<()>,
}

impl Payments {
    pub fn note_hold_up(&self) {
        self.hold_ups.fetch_add(1, Relaxed);
    }

    pub(super) fn hold_ups(&self) -> u64 {
        self.hold_ups.load(Relaxed)
    }

    /// Has an echo follow a submission to `validator`, if one is wanted.
    pub fn follow(self: &Arc<Self>, client: &Client, validator: ValidatorId) {
        if self.wants_echo.load(Relaxed)
            && self.wants_echo.swap(false, Relaxed)
            && let Ok(mut was_late) = self.was_late.clone().try_lock_owned()
        {
            let (payments, delay) = (self.clone(), echo::send(client, [validator].into_iter().collect()));
            tokio::spawn(async move {
                let is_late = delay.await.is_some_and(|delay| delay > DELAY_TOLERATED);
                if std::mem::replace(&mut *was_late, is_late) && is_late {
                    payments.note_hold_up();
                }
                sleep(echo::INTERVAL_MIN).await;
            });
        }
    }
}
