//! Holds answers back while this validator hears too few peers to know that no recovery has given up its chain.

use std::time::{Duration, Instant};

use switchyard_api::{Cause, Refusal};
use tokio::time::sleep;

use crate::context::Context;
use crate::limits::LAG_WAIT_MAX;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
pub(crate) const UNCONFIRMED: &str = "this validator hears too few peers to know that its chain stands";

impl Context {
    pub(crate) fn is_confirmed(&self) -> bool {
        self.has_sealed_decision().is_some()
    }

    /// None while the chain is unconfirmed.
    pub(crate) fn has_sealed_decision(&self) -> Option<bool> {
        let mut confirmed = self.confirmed.lock();
        if confirmed.is_none_or(|(last, _)| last.elapsed() > POLL_INTERVAL) {
            let health = (self.sources.health)();
            *confirmed = (!health.unconfirmed).then(|| (Instant::now(), health.has_sealed_decision));
        }
        confirmed.map(|(_, has_sealed)| has_sealed)
    }

    pub(crate) async fn require_confirmed(&self) -> Result<(), Refusal> {
        if self.is_confirmed() {
            return Ok(());
        }
        let _turn = self.turns.reads.turn(self, 1).await?;
        let deadline = Instant::now() + LAG_WAIT_MAX;
        while !self.is_confirmed() {
            if Instant::now() >= deadline {
                return Err(self.refusal(Cause::Behind, UNCONFIRMED));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
