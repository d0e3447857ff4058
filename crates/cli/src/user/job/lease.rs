//! Lets a job send, and send again, only while it has just heard that no recovery has come.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use switchyard_client::{Client, Error, now};
use switchyard_types::Timestamp;
use switchyard_types::limits::ID_EARLY_MAX;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::Recoveries;

/// No recovery is decided and carried out in less. It is measured by the wall clock, which goes on while a machine sleeps.
const TERM: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(100);

pub struct Lease {
    client: Client,
    recoveries: Recoveries,
    patience: Duration,
    /// A [`Timestamp`].
    renewed_at: AtomicU64,
    /// Whoever holds it asks for all. Once it is an error, it stays one.
    renewal: Mutex<Result<(), Error>>,
}

fn is_recent(time: Timestamp) -> bool {
    (time..time + TERM).contains(&now())
}

/// Ends once this process has been paused.
async fn pause_noticed() {
    loop {
        let before = now();
        sleep(PAUSE).await;
        if !is_recent(before) {
            return;
        }
    }
}

impl Lease {
    pub fn new(client: Client, recoveries: Recoveries, patience: Duration) -> Self {
        Self { client, recoveries, patience, renewed_at: AtomicU64::new(0), renewal: Mutex::new(Ok(())) }
    }

    /// The ledger refuses ids from before an accepted loss. This time is before any loss that comes after the lease has let
    /// a submission go, even if this machine's clock is as fast as the ledger allows.
    pub fn id_time(&self) -> Timestamp {
        let earliest = Timestamp(0) + (now() - Timestamp(0)).saturating_sub(ID_EARLY_MAX + TERM);
        self.client.newest_block_time().max(earliest)
    }

    /// Lets `work` take each step only under the lease.
    pub async fn run(&self, work: impl Future<Output = Result<(), Error>>) -> Result<(), Error> {
        let mut work = pin!(work);
        loop {
            let step = poll_fn(|context| {
                if self.is_held() { work.as_mut().poll(context).map(Some) } else { Poll::Ready(None) }
            });
            if let Some(result) = step.await {
                return result;
            }
            let mut renewal = self.renewal.lock().await;
            if renewal.is_ok() && !self.is_held() {
                *renewal = self.renew().await;
            }
            renewal.clone()?;
        }
    }

    fn is_held(&self) -> bool {
        is_recent(Timestamp(self.renewed_at.load(Relaxed)))
    }

    async fn renew(&self) -> Result<(), Error> {
        let deadline = Instant::now() + self.patience;
        loop {
            let heard = tokio::select! {
                biased;
                // An answer may then be one from before.
                () = pause_noticed() => continue,
                heard = self.client.latest_header() => heard,
            };
            let heard_at = now();
            self.recoveries.require_no_more(&self.client)?;
            match heard {
                Ok(_) => {
                    self.renewed_at.store(heard_at.0, Relaxed);
                    return Ok(());
                }
                Err(_) if Instant::now() < deadline => sleep(PAUSE).await,
                Err(error) => return Err(Error::Unknown { last: None, detail: error.to_string() }),
            }
        }
    }
}
