//! How late this process itself runs.
//!
//! A client that is short of processor time reads its answers late, and those on its busiest connection latest. If it blamed
//! that validator, the copies and the stand-ins' proofs would make it later still, and it would never recover.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Timers are this late in a process with time to spare.
const IGNORED: Duration = Duration::from_millis(4);
/// A request and its answer pass several tasks, and a backlog takes each of them several turns.
const WEIGHT: u32 = 24;
/// So much longer a liar can delay a client that is late itself.
const ALLOWANCE_MAX: Duration = Duration::from_secs(2);
const MEMORY: Duration = Duration::from_secs(1);

/// The allowance, and when it was last raised.
pub(crate) struct Lateness(Mutex<(Duration, Instant)>);

impl Lateness {
    pub fn new() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }

    /// Takes a timer that was `due` earlier.
    pub fn note(&self, due: Instant, now: Instant) {
        let allowance = ALLOWANCE_MAX.min((now - due).saturating_sub(IGNORED) * WEIGHT);
        if !allowance.is_zero() && allowance > self.allowance(now) {
            *self.0.lock() = (allowance, now);
        }
    }

    /// How much of a wait may be this process's own fault.
    pub fn allowance(&self, now: Instant) -> Duration {
        let (allowance, since) = *self.0.lock();
        allowance.mul_f64((-(now - since).div_duration_f64(MEMORY)).exp())
    }
}
