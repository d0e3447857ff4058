//! A histogram of waits that merges exactly.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How an endless wait is reported, since JSON has no infinity. It fails any comparison with a target.
pub const ENDLESS_MS: f64 = 1e9;
/// A wait is rounded up to this many significant bits, which adds less than 0.4%.
const SIGNIFICANT_BITS: u32 = 9;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// Counts, by microseconds.
    answered: BTreeMap<u64, u64>,
    endless: u64,
}

impl Waits {
    /// A wait of `None` is endless.
    pub fn record(&mut self, wait: Option<Duration>, count: u64) {
        let Some(wait) = wait else { return self.endless += count };
        let micros = wait.as_micros() as u64;
        let step = 1 << (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.answered.entry(micros.next_multiple_of(step)).or_default() += count;
    }

    pub fn merge(&mut self, other: &Self) {
        for (micros, count) in &other.answered {
            *self.answered.entry(*micros).or_default() += count;
        }
        self.endless += other.endless;
    }

    pub fn count(&self) -> u64 {
        self.answered() + self.endless
    }

    pub fn answered(&self) -> u64 {
        self.answered.values().sum()
    }

    pub fn share_over(&self, limit: Duration) -> f64 {
        let within: u64 = self.answered.range(..=limit.as_micros() as u64).map(|(_, count)| count).sum();
        (self.count() - within) as f64 / self.count().max(1) as f64
    }

    pub fn quantile_if_any_ms(&self, quantile: f64) -> Option<f64> {
        (self.count() > 0).then(|| self.quantile_ms(quantile))
    }

    /// The shortest wait that at least `quantile` of all waits do not exceed; zero if there are none.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (self.count() as f64 * quantile).ceil() as u64;
        let mut seen = 0;
        for (micros, count) in &self.answered {
            seen += count;
            if seen >= rank {
                return *micros as f64 / 1000.0;
            }
        }
        if self.endless > 0 { ENDLESS_MS } else { 0.0 }
    }
}

impl<'a> std::iter::Sum<&'a Self> for Waits {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.for_each(|part| all.merge(part));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(millis: impl Iterator<Item = u64>) -> Waits {
        let mut waits = Waits::default();
        millis.for_each(|millis| waits.record(Some(Duration::from_millis(millis)), 1));
        waits
    }

    #[test]
    fn quantiles_err_upwards_by_less_than_half_a_percent() {
        let waits = of(1..=1000);
        for (quantile, exact) in [(0.5, 500.0), (0.99, 990.0), (1.0, 1000.0)] {
            assert!((exact..exact * 1.005).contains(&waits.quantile_ms(quantile)));
        }
    }

    #[test]
    fn unanswered_transfers_wait_for_ever() {
        let mut waits = of(1..=98);
        waits.record(None, 2);
        assert!(waits.quantile_ms(0.98) < 99.0);
        assert_eq!(waits.quantile_ms(0.99), ENDLESS_MS);
    }

    #[test]
    fn merging_equals_recording_in_one_place() {
        let mut merged = of(1..400);
        merged.merge(&of(400..=1000));
        assert_eq!(merged, of(1..=1000));
    }
}
