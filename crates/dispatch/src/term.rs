//! Keeps a busy member's load together while the whole network is late.
//!
//! Any validator with a backlog loses to a single copy at an idle rival, since origins take turns. But the load brings the
//! backlog with it, and each move costs the network copies and a cold start. So a failover validator has a *term*, in which being late
//! does not cost it its office. That holds only while it serves half as much as the route has lately been served at best.

use std::time::Duration;

/// The term is twice as long if the route has lately had another failover validator.
const TERM: Duration = Duration::from_secs(4);
const STAND_IN_MEMORY: Duration = Duration::from_secs(30);
const RATE_MEMORY: Duration = Duration::from_secs(1);
const BEST_MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Term {
    ends_at: Option<Duration>,
    /// How many submissions have lately ended, and the most that this has been.
    served: f64,
    best: f64,
    /// When that was counted, and how many had ended in all.
    counted: (Duration, u64),
}

impl Term {
    pub fn begin(&mut self, now: Duration) {
        let is_restless = self.ends_at.is_some_and(|last| now < last + STAND_IN_MEMORY);
        self.ends_at = Some(now + if is_restless { 2 * TERM } else { TERM });
    }

    pub fn count(&mut self, now: Duration, ended: u64) {
        let (then, before) = std::mem::replace(&mut self.counted, (now, ended));
        let kept = |memory| (-now.saturating_sub(then).div_duration_f64(memory)).exp();
        self.served = self.served * kept(RATE_MEMORY) + (ended - before) as f64;
        self.best = self.served.max(self.best * kept(BEST_MEMORY));
    }

    pub fn holds(&self, now: Duration) -> bool {
        self.ends_at.is_some_and(|end| now < end) && 2.0 * self.served >= self.best
    }
}
