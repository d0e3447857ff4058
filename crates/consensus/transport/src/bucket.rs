//! A token bucket whose tokens are time.

use std::time::{Duration, Instant};

/// Whoever spends it runs into debt, which time pays off. Past the debt of `savings`, the bucket is empty.
pub(crate) struct Bucket {
    savings: Duration,
    even_at: Instant,
}

impl Bucket {
    pub fn full(now: Instant, savings: Duration) -> Self {
        Self { savings, even_at: now }
    }

    pub fn is_empty(&self, now: Instant) -> bool {
        self.even_at > now + self.savings
    }

    pub fn is_nearly_full(&self, now: Instant) -> bool {
        self.even_at <= now + self.savings / 4
    }

    pub fn spend(&mut self, now: Instant, cost: Duration) {
        self.even_at = self.even_at.max(now) + cost;
    }

    /// An empty bucket waits for a refill, so that it is not spent in tiny wake-ups.
    pub fn usable_at(&self, now: Instant) -> Instant {
        const REFILL: Duration = Duration::from_millis(1);
        if self.is_empty(now) { self.even_at + REFILL - self.savings } else { now }
    }
}
