//! Keeps a leader's dealing within what the narrowest line on the way can carry.
//!
//! Pieces cross many links, each with too few of them to notice a bottleneck soon. Heartbeats wait in the same queue,
//! so their round trips show it before it overflows. A backlog then stays with the leader, where origins take turns,
//! and no parcel is lost. Every validator keeps this, so that a new leader starts from what the last one found.

use std::time::Duration;

use switchyard_types::Time;

use crate::ms;

/// A queue that is this much longer than usual is taken for a bottleneck's.
const QUEUE_MAX: Duration = ms(20);
/// A delay that no cut removes is jitter or somebody else's queue, and becomes the usual one in about this time.
const USUAL_MEMORY: Duration = ms(8000);
/// The effect of a cut takes about this long to show in heartbeats.
const CUT_INTERVAL: Duration = ms(300);
const CUT_SHARE: f64 = 0.8;
/// After a cut, the limit grows slowly through the rate that was too much, and then ever faster: 2.7 times in this time,
/// and 55 times in twice as long.
const RECOVERY: Duration = ms(2500);
const BYTES_PER_SECOND_MIN: f64 = 250e3;

#[derive(Default)]
pub struct Throttle {
    usual_queue: Option<Duration>,
    reviewed: Time,
    /// The rate of proposed bytes, as of the last review, and the bytes since.
    bytes_per_second: f64,
    fresh_bytes: usize,
    /// When the limit was last cut, and to what.
    cut: Option<(Time, f64)>,
    leaders_line_full_until: Time,
}

impl Throttle {
    pub fn note_proposed(&mut self, bytes: usize) {
        self.fresh_bytes += bytes;
    }

    /// Call it every tick, with how long heartbeats now `queue`.
    pub fn review(&mut self, now: Time, queue: Duration) {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        self.bytes_per_second = self.bytes_per_second * (-elapsed.div_duration_f64(CUT_INTERVAL)).exp()
            + std::mem::take(&mut self.fresh_bytes) as f64 / CUT_INTERVAL.as_secs_f64();
        let usual = self.usual_queue.unwrap_or(queue).min(queue);
        self.usual_queue =
            Some(usual + (queue - usual).mul_f64(elapsed.div_duration_f64(USUAL_MEMORY).min(1.0)));
        if queue > usual + QUEUE_MAX && self.cut.is_none_or(|(at, _)| now - at >= CUT_INTERVAL) {
            // Once the line has overflowed, few proposals get through, and their rate says little of it.
            let rate =
                if self.is_fresh(now) { self.limit(now) } else { self.bytes_per_second.min(self.limit(now)) };
            self.cut = Some((now, BYTES_PER_SECOND_MIN.max(rate * CUT_SHARE)));
        }
    }

    /// Takes in how long heartbeats queue on their way from the leader's site. A few liars there can make that up.
    pub fn note_leaders_queue(&mut self, now: Time, queue: Duration) {
        if queue > self.usual_queue.unwrap_or_default() + QUEUE_MAX {
            self.leaders_line_full_until = now + RECOVERY;
        }
    }

    pub fn may_hold_leader(&self, now: Time) -> bool {
        now < self.leaders_line_full_until
    }

    /// Whether a bottleneck has shown so lately that the limit may still be below what it carries.
    pub fn is_fresh(&self, now: Time) -> bool {
        self.cut.is_some_and(|(at, _)| now - at < RECOVERY)
    }

    /// In bytes a second.
    pub fn limit(&self, now: Time) -> f64 {
        self.cut
            .map_or(f64::INFINITY, |(at, rate)| rate * (now - at).div_duration_f64(RECOVERY).powi(2).exp())
    }
}
