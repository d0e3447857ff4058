//! Holds reads back after a start, until peers have shown that no recovery gave up the chain on this disk.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use switchyard_api::{Cause, Refusal};
use tokio::time::{Instant, sleep};

use crate::context::Context;
use crate::limits::LAG_WAIT_MAX;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Context {
    pub(crate) async fn require_confirmed(&self) -> Result<(), Refusal> {
        if self.confirmed.load(Relaxed) {
            return Ok(());
        }
        let _turn = self.turns.reads.turn(self, 1).await?;
        let deadline = Instant::now() + LAG_WAIT_MAX;
        while (self.sources.health)().unconfirmed {
            if Instant::now() >= deadline {
                let detail =
                    "this validator has heard too few peers since it started to know that its chain stands";
                return Err(self.refusal(Cause::Behind, detail));
            }
            sleep(POLL_INTERVAL).await;
        }
        self.confirmed.store(true, Relaxed);
        Ok(())
    }
}
