//! The engine's one rate limiter, for the signature checks, the answers and the junk that a peer costs.

use std::time::Duration;

use switchyard_types::Time;

/// Work is priced as the time that the peer's permitted rate needs for it, and passing time pays the debt off.
/// The most that a peer may owe is its burst.
#[derive(Clone, Copy, Default)]
pub struct Debt {
    repaid: Time,
}

impl Debt {
    pub fn owed(self, now: Time) -> Duration {
        self.repaid - now
    }

    /// For work that has been done already.
    pub fn charge(&mut self, now: Time, price: Duration) {
        self.repaid = self.repaid.max(now) + price;
    }

    /// For work that has turned out useful.
    pub fn forgive(&mut self, price: Duration) {
        self.repaid = Time(self.repaid.0.saturating_sub(price.as_micros() as u64));
    }

    /// Charges nothing, and returns false, if the debt would pass `burst`.
    pub fn try_charge(&mut self, now: Time, price: Duration, burst: Duration) -> bool {
        let is_affordable = self.owed(now) + price <= burst;
        if is_affordable {
            self.charge(now, price);
        }
        is_affordable
    }

    /// When the debt will have fallen to `burst`.
    pub fn falls_to(self, burst: Duration) -> Time {
        Time(self.repaid.0.saturating_sub(burst.as_micros() as u64))
    }
}
