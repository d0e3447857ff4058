//! A token bucket with its size.

use std::time::{Duration, Instant};

use switchyard_limits::Debt;

/// Whoever spends it runs into debt, which time pays off. Past the debt of `savings`, the bucket is empty.
pub(crate) struct Bucket {
    savings: Duration,
    debt: Debt<Instant>,
}

impl Bucket {
    pub fn full(now: Instant, savings: Duration) -> Self {
        Self { savings, debt: Debt::none(now) }
    }

    pub fn is_empty(&self, now: Instant) -> bool {
        self.debt.owed(now) > self.savings
    }

    pub fn is_nearly_full(&self, now: Instant) -> bool {
        self.debt.owed(now) <= self.savings / 4
    }

    pub fn spend(&mut self, now: Instant, cost: Duration) {
        self.debt.charge(now, cost);
    }

    /// An empty bucket waits for a refill, so that it is not spent in tiny wake-ups.
    pub fn usable_at(&self, now: Instant) -> Instant {
        const REFILL: Duration = Duration::from_millis(1);
        if self.is_empty(now) { now + self.debt.owed(now) + REFILL - self.savings } else { now }
    }
}
