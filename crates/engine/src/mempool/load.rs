//! When origins relieve the leader.
//!
//! A carried batch costs the fewest packets, but every byte then passes through the leader and its dealers, and the
//! slowest of them sets the pace. Under a heavy load most batches fill packets by themselves, so their origins *spread*
//! them to everybody instead. journal/dealing-pieces.md has the figures of both routes.

use std::time::Duration;

use switchyard_types::{Committee, Time};

const MEMORY: Duration = Duration::from_secs(1);
/// About 45,000 transfers a second.
const HEAVY_BYTES_PER_SECOND: f64 = 6.5e6;
/// A quieter origin's batches would leave their packets half empty.
const SPREAD_BYTES_PER_SECOND_MIN: f64 = 48e3;
/// An origin spreads only while that costs it no more than so many times the network's load.
const SPREAD_COPIES_MAX: f64 = 2.5;

/// The bytes a second that have lately been committed.
#[derive(Default)]
pub struct Load {
    last_commit: Time,
    all: f64,
    own: f64,
}

impl Load {
    pub fn commit(&mut self, now: Time, all_bytes: usize, own_bytes: usize) {
        let fading = self.fading(now);
        let add = |rate: f64, bytes: usize| rate * fading + bytes as f64 / MEMORY.as_secs_f64();
        *self = Self { last_commit: now, all: add(self.all, all_bytes), own: add(self.own, own_bytes) };
    }

    fn fading(&self, now: Time) -> f64 {
        (-(now - self.last_commit).div_duration_f64(MEMORY)).exp()
    }

    pub fn calls_for_spreading(&self, now: Time, committee: Committee) -> bool {
        self.all * self.fading(now) > HEAVY_BYTES_PER_SECOND
            && self.own > SPREAD_BYTES_PER_SECOND_MIN
            && self.own * committee.size() as f64 <= self.all * SPREAD_COPIES_MAX
    }

    /// Whether a leader should believe that a batch was spread. At any usual load it carries the batch anyway, so
    /// that no origin can withhold it.
    pub fn allows_spreading(&self, now: Time) -> bool {
        self.all * self.fading(now) > HEAVY_BYTES_PER_SECOND * 0.75
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn only_an_origin_with_a_fair_share_of_a_heavy_load_spreads() {
        let spreads = |all_bytes, own_bytes| {
            let (mut load, mut now) = (Load::default(), Time(0));
            for _ in 0..300 {
                now = now + ms(10);
                load.commit(now, all_bytes, own_bytes);
            }
            assert!(!load.allows_spreading(now + ms(5_000)));
            load.calls_for_spreading(now, Committee::new(49))
        };
        assert!(spreads(140_000, 3_000));
        assert!(!spreads(28_000, 600) && !spreads(140_000, 100) && !spreads(140_000, 30_000));
    }
}
