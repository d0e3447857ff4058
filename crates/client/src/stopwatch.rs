//! Measures a wait by both of this machine's clocks. The steady one stops while the machine sleeps, and the other can be
//! set back. Both can stop in a paused virtual machine, so a stopwatch may only ever add a check to those that are promised.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

#[derive(Clone, Copy, Debug)]
pub struct Stopwatch(Instant, SystemTime);

impl Stopwatch {
    pub fn start() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    pub fn elapsed(&self) -> Duration {
        self.until(Self::start())
    }

    pub(crate) fn until(&self, later: Self) -> Duration {
        later.0.duration_since(self.0).max(later.1.duration_since(self.1).unwrap_or_default())
    }
}
