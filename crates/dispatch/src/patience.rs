//! How long a receipt normally takes.

use std::time::Duration;

const WAIT_ASSUMED: Duration = Duration::from_millis(250);
const PATIENCE_MIN: Duration = Duration::from_millis(250);
const PATIENCE_MAX: Duration = Duration::from_secs(3);
/// After a stall, honest validators answer within about this time of each other.
pub(crate) const OVERTAKING_MARGIN: Duration = Duration::from_millis(100);
/// One wait moves the normal one by this share of their difference at most, once so many are known.
const SAMPLES_MAX: u32 = 8;
/// Longer waits become normal only over this time, so the backlog of a stall does not blind the client.
const RISE_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Patience {
    normal: Duration,
    samples: u32,
    sampled_at: Duration,
}

impl Patience {
    pub fn new() -> Self {
        Self { normal: WAIT_ASSUMED, samples: 0, sampled_at: Duration::ZERO }
    }

    /// A submission that has waited longer is overdue.
    pub fn get(&self) -> Duration {
        (2 * self.normal).clamp(PATIENCE_MIN, PATIENCE_MAX)
    }

    /// By how much another validator must be quicker to show that one is at fault.
    pub fn margin(&self) -> Duration {
        OVERTAKING_MARGIN.max(self.get() / 2)
    }

    pub fn record(&mut self, now: Duration, wait: Duration) {
        let since = now.saturating_sub(std::mem::replace(&mut self.sampled_at, now));
        let wait = wait.min(2 * self.get());
        self.samples = SAMPLES_MAX.min(self.samples + 1);
        if wait < self.normal {
            self.normal -= (self.normal - wait) / self.samples;
        } else if self.samples < SAMPLES_MAX {
            self.normal += (wait - self.normal) / self.samples;
        } else {
            let share = since.div_duration_f64(RISE_TIME).min(1.0 / f64::from(SAMPLES_MAX));
            self.normal += (wait - self.normal).mul_f64(share);
        }
    }
}
