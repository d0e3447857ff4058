//! A token bucket whose tokens are time.

use std::ops::{Add, Sub};
use std::time::Duration;

use switchyard_types::Time;

/// Work is priced as the time that the permitted rate needs for it, and passing time pays the debt off.
/// The most that may be owed is the burst. `T` is a clock's reading, whose differences stop at zero.
#[derive(Clone, Copy, Default)]
pub struct Debt<T = Time> {
    repaid: T,
}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Output = Duration>> Debt<T> {
    pub fn none(now: T) -> Self {
        Self { repaid: now }
    }

    pub fn owed(self, now: T) -> Duration {
        self.repaid - now
    }

    /// For work that has been done already.
    pub fn charge(&mut self, now: T, price: Duration) {
        self.repaid = self.repaid.max(now) + price;
    }

    /// Charges nothing, and returns false, if the debt would pass `burst`.
    pub fn try_charge(&mut self, now: T, price: Duration, burst: Duration) -> bool {
        let is_affordable = self.owed(now) + price <= burst;
        if is_affordable {
            self.charge(now, price);
        }
        is_affordable
    }
}

impl Debt {
    /// For work that has turned out useful.
    pub fn forgive(&mut self, price: Duration) {
        self.repaid = self.falls_to(price);
    }

    /// When the debt will have fallen to `burst`.
    pub fn falls_to(self, burst: Duration) -> Time {
        Time(self.repaid.0.saturating_sub(burst.as_micros() as u64))
    }
}
