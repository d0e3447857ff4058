//! How heavy the load is, by what has lately been committed.

use std::time::Duration;

use switchyard_types::{Committee, Time};

use crate::peers::crowd;
use crate::tuning::BURST_MEMORY;

/// The peak is remembered for about a minute, so a spell of slow commits does not lower the windows that rest on it.
const PEAK_FADING: f64 = 1.0 / 64.0;
const CHANCE_BYTES: f64 = 1500.0;
const NEAR_PEAK: f64 = 0.6;
/// About 2,000 transfers a second.
const CAPACITY_BYTES_PER_SECOND_MIN: f64 = 300e3;
/// About 7,000 transfers a second.
const CONSIDERABLE_BYTES_PER_SECOND: f64 = 1e6;
/// About 45,000 transfers a second.
const HEAVY_BYTES_PER_SECOND: f64 = 6.5e6;

/// The bytes a second that have lately been committed.
#[derive(Default)]
pub struct Load {
    last_commit: Time,
    all: f64,
    own: f64,
    peak: f64,
}

impl Load {
    pub fn commit(&mut self, now: Time, all_bytes: usize, own_bytes: usize) {
        let fading = self.fading(now);
        let add = |rate: f64, bytes: usize| rate * fading + bytes as f64 / BURST_MEMORY.as_secs_f64();
        (self.last_commit, self.all, self.own) = (now, add(self.all, all_bytes), add(self.own, own_bytes));
        self.peak = self.all.max(self.peak * fading.powf(PEAK_FADING));
    }

    /// Leaves `time` out of the gap before the next commit.
    pub fn skip(&mut self, time: Duration) {
        self.last_commit = self.last_commit + time;
    }

    /// The same as [`Self::weight`], but it does not fall while nothing commits.
    pub fn last_weight(&self) -> f64 {
        self.weight(self.last_commit)
    }

    fn fading(&self, now: Time) -> f64 {
        (-(now - self.last_commit).div_duration_f64(BURST_MEMORY)).exp()
    }

    /// What the network commits in this `time`, if it may be at its capacity. One that commits much less than it lately has
    /// is slow for another reason, and would only commit less still if it took in less.
    pub fn capacity_bytes(&self, time: Duration) -> Option<usize> {
        let peak = self.peak.max(CAPACITY_BYTES_PER_SECOND_MIN);
        (self.all > peak * NEAR_PEAK).then_some((peak * time.as_secs_f64()) as usize)
    }

    /// What the network has lately committed in this `time` at best. The load falls while a member fails over, but this stays.
    pub fn peak_bytes(&self, time: Duration) -> f64 {
        self.peak * time.as_secs_f64()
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

    /// It goes by the peak, since a collapse commits little.
    pub fn is_considerable(&self) -> bool {
        self.peak > CONSIDERABLE_BYTES_PER_SECOND
    }

    pub fn bytes_per_own_byte(&self) -> usize {
        ((self.all + 1.0) / (self.own + 1.0)) as usize
    }
}
