//! When origins relieve the leader.
//!
//! A carried batch costs the fewest packets, but every byte then passes through the leader and its dealers, and the
//! slowest of them sets the pace. Under a heavy load most batches fill packets by themselves, so their origins *spread*
//! them to everybody instead. journal/dealing-pieces.md has the figures of both routes.

use std::time::Duration;

use switchyard_types::{Committee, Time};

use crate::peers::crowd;
use crate::peers::debt::Debt;

const MEMORY: Duration = Duration::from_secs(1);
/// The peak is remembered for about a minute, so a spell of slow commits does not lower the windows that rest on it.
const PEAK_FADING: f64 = 1.0 / 64.0;
const CHANCE_BYTES: f64 = 1500.0;
const NEAR_PEAK: f64 = 0.6;
/// About 2,000 transfers a second.
const CAPACITY_BYTES_PER_SECOND_MIN: f64 = 300e3;
/// About 45,000 transfers a second.
const HEAVY_BYTES_PER_SECOND: f64 = 6.5e6;
/// A quieter origin's batches would leave their packets half empty.
const SPREAD_BYTES_PER_SECOND_MIN: f64 = 48e3;
/// An origin's copies for everybody come to at most this many times the network's load, and the leader carries the
/// rest of its batches. So every machine sends about what it receives, however uneven the members are.
const SPREAD_SHARE_MAX: f64 = 1.0;
/// A batch whose copies would take longer than this is always carried.
const SPREAD_BURST: Duration = Duration::from_millis(200);

/// The bytes a second that have lately been committed.
#[derive(Default)]
pub struct Load {
    last_commit: Time,
    all: f64,
    own: f64,
    peak: f64,
    spread: Debt,
}

impl Load {
    pub fn commit(&mut self, now: Time, all_bytes: usize, own_bytes: usize) {
        let fading = self.fading(now);
        let add = |rate: f64, bytes: usize| rate * fading + bytes as f64 / MEMORY.as_secs_f64();
        (self.last_commit, self.all, self.own) = (now, add(self.all, all_bytes), add(self.own, own_bytes));
        self.peak = self.all.max(self.peak * fading.powf(PEAK_FADING));
    }

    fn fading(&self, now: Time) -> f64 {
        (-(now - self.last_commit).div_duration_f64(MEMORY)).exp()
    }

    /// What the network commits in this `time`, if it may be at its capacity. One that commits much less than it lately has
    /// is slow for another reason, and would only commit less still if it took in less.
    pub fn capacity_bytes(&self, time: Duration) -> Option<usize> {
        let peak = self.peak.max(CAPACITY_BYTES_PER_SECOND_MIN);
        (self.all > peak * NEAR_PEAK).then_some((peak * time.as_secs_f64()) as usize)
    }

    /// Whether so many bytes of this validator's own in this `time` are over twice its usual rate, and no mere chance.
    pub fn is_surge(&self, own_bytes: usize, time: Duration) -> bool {
        own_bytes as f64 > 2.0 * self.own * time.as_secs_f64() + CHANCE_BYTES
    }

    pub fn bytes_per_second(&self, now: Time) -> f64 {
        self.all * self.fading(now)
    }

    /// The load as a multiple of a heavy one.
    pub fn weight(&self, now: Time) -> f64 {
        self.bytes_per_second(now) / HEAVY_BYTES_PER_SECOND
    }

    /// Whether a change of leader would cost little, as there is little to send again, and to few.
    pub fn is_slight(&self, now: Time, committee: Committee) -> bool {
        crowd(committee) == 0 && self.weight(now) * (committee.size() as f64) < 1.0
    }

    pub fn bytes_per_own_byte(&self) -> usize {
        ((self.all + 1.0) / (self.own + 1.0)) as usize
    }

    pub fn calls_for_spreading(&self, now: Time) -> bool {
        self.weight(now) > 1.0 && self.own > SPREAD_BYTES_PER_SECOND_MIN
    }

    /// Whether this validator can afford to spread one more batch, which is then charged.
    pub fn afford_spreading(&mut self, now: Time, batch_bytes: usize, committee: Committee) -> bool {
        let copies_bytes = (batch_bytes * (committee.size() - 1)) as f64;
        let price = Duration::from_secs_f64(copies_bytes / (self.all * SPREAD_SHARE_MAX));
        self.spread.try_charge(now, price, SPREAD_BURST)
    }

    /// Whether a leader should believe that a batch was spread. At any usual load it carries the batch anyway, so
    /// that no origin can withhold it.
    pub fn allows_spreading(&self, now: Time) -> bool {
        self.weight(now) > 0.75
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// The share of its batches that an origin spreads, with a commit and a batch of its own every 10 ms.
    fn spread_percent(all_bytes: usize, own_bytes: usize) -> usize {
        let (mut load, mut now) = (Load::default(), Time(0));
        let step = |_| {
            now = now + ms(10);
            load.commit(now, all_bytes, own_bytes);
            load.calls_for_spreading(now) && load.afford_spreading(now, own_bytes, Committee::new(49))
        };
        let spread: Vec<_> = (0..600).map(step).collect();
        assert!(!load.allows_spreading(now + ms(5_000)));
        spread[500..].iter().filter(|is_spread| **is_spread).count()
    }

    #[test]
    fn an_origin_spreads_no_more_than_a_fair_share_of_a_heavy_load() {
        assert_eq!(spread_percent(140_000, 2_800), 100);
        assert!((24..=26).contains(&spread_percent(144_000, 12_000)));
        assert_eq!([spread_percent(28_000, 600), spread_percent(140_000, 100)], [0, 0]);
    }
}
