//! What lies between a signal to stop and the engine's end.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use switchyard_engine::{DRAIN_MAX, Engine, Input};
use switchyard_gateway::Gateway;
use switchyard_types::Time;

/// The last answers get so long to reach their sockets.
const LINGER: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct PlannedStop {
    began: Option<Time>,
    /// When a client was last owed an answer.
    owed: Time,
}

impl PlannedStop {
    /// Begins to drain once the process is `signalled`. True when it should end.
    pub fn is_due(
        &mut self,
        signalled: &AtomicBool,
        engine: &mut Engine,
        gateway: &Gateway,
        now: Time,
    ) -> bool {
        if !signalled.load(Relaxed) {
            return false;
        }
        let began = *self.began.get_or_insert_with(|| {
            tracing::info!("handing over its duties");
            engine.handle(now, Input::Drain);
            gateway.set_draining();
            now
        });
        if !gateway.owes_nothing() {
            self.owed = now;
        }
        let is_late = now - began >= DRAIN_MAX;
        if is_late {
            let (duty, owes_answers) = (engine.duty(), self.owed == now);
            tracing::warn!(duty, owes_answers, "stopping although it has not handed everything over");
        }
        is_late || engine.is_drained() && now - self.owed.max(began) >= LINGER
    }
}
