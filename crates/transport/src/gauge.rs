//! Tells a link that keeps losing packets from one that lost a stray packet, and from a congested one.

use std::ops::Add;
use std::time::Duration;

pub(crate) const READING_INTERVAL: Duration = Duration::from_millis(500);

/// Each reading with a loss adds one to a score that fades in about 10 s.
const SCORE_FADE: f32 = 0.95;
/// Two such readings within 7 s.
const SCORE_LOSSY: f32 = 1.5;
/// About 20 s without a loss.
const SCORE_CLEAN: f32 = 0.25;
/// More loss or a longer queue than this means congestion, which more packets would feed.
const LOST_SHARE_MAX: f32 = 0.04;
const QUEUEING_MAX: Duration = Duration::from_millis(50);
/// Allowed beyond the share, so that a quiet link's few losses prove nothing.
const LOST_BY_CHANCE: f32 = 5.0;
/// With fewer packets in a reading, the round trip may be one old and unlucky sample.
const TIMED_PACKETS_MIN: f32 = 10.0;

/// A sender's packets since its connection began. The counts wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Reading {
    pub sent: u32,
    /// It falls again when the receiver reports that a packet was resent needlessly.
    pub lost: u32,
    /// By how much the round trip exceeds the shortest seen.
    pub queueing: Duration,
}

impl Add for Reading {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            sent: self.sent.wrapping_add(other.sent),
            lost: self.lost.wrapping_add(other.lost),
            queueing: self.queueing.max(other.queueing),
        }
    }
}

/// What was sent between two readings.
#[derive(Clone, Copy, Default)]
pub(crate) struct Packets {
    pub sent: f32,
    pub lost: f32,
}

impl Packets {
    /// The losses beyond `share_max`, on top of half of the `earlier` ones.
    pub fn excess(self, earlier: f32, share_max: f32) -> f32 {
        (earlier / 2.0 + self.lost - self.sent * share_max).max(0.0)
    }
}

impl Add for Packets {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { sent: self.sent + other.sent, lost: self.lost + other.lost }
    }
}

#[derive(Default)]
pub(crate) struct Gauge {
    last: Reading,
    score: f32,
    lossy: bool,
    /// Recent losses beyond the share that is allowed.
    excess: f32,
    congested: bool,
}

impl Gauge {
    pub fn record(&mut self, reading: Reading) -> Packets {
        let change = |new: u32, old: u32| new.wrapping_sub(old).cast_signed() as f32;
        let (sent, lost) = (change(reading.sent, self.last.sent), change(reading.lost, self.last.lost));
        self.last = reading;
        self.score = (self.score * SCORE_FADE + lost.clamp(-1.0, 1.0)).max(0.0);
        self.lossy = self.score >= if self.lossy { SCORE_CLEAN } else { SCORE_LOSSY };
        let packets = Packets { sent, lost };
        self.excess = packets.excess(self.excess, LOST_SHARE_MAX);
        let queued = reading.queueing > QUEUEING_MAX && sent >= TIMED_PACKETS_MIN;
        self.congested = queued || self.excess > LOST_BY_CHANCE;
        packets
    }

    pub fn is_lossy(&self) -> bool {
        self.lossy
    }

    pub fn is_congested(&self) -> bool {
        self.congested
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes a reading for each number of losses, after 100 packets each.
    fn record(gauge: &mut Gauge, losses: &[i32]) {
        for lost in losses {
            let (sent, lost) = (gauge.last.sent + 100, gauge.last.lost.wrapping_add_signed(*lost));
            gauge.record(Reading { sent, lost, ..Reading::default() });
        }
    }

    fn after(losses: &[i32]) -> Gauge {
        let mut gauge = Gauge::default();
        record(&mut gauge, losses);
        gauge
    }

    #[test]
    fn one_mishap_and_needless_resending_are_not_loss() {
        assert!(!after(&[0, 6, 0]).is_lossy());
        assert!(!after(&[1, -1, 1, -1, 1]).is_lossy());
        assert!(!after(&[&[1][..], &[0; 20], &[1]].concat()).is_lossy());
    }

    #[test]
    fn steady_loss_is_seen_at_once_and_forgotten_slowly() {
        let mut gauge = after(&[1, 0, 0, 1]);
        record(&mut gauge, &[0; 30]);
        assert!(gauge.is_lossy());
        record(&mut gauge, &[0; 15]);
        assert!(!gauge.is_lossy());
    }

    #[test]
    fn heavy_loss_or_a_long_queue_means_congestion() {
        assert!(!after(&[5; 100]).is_congested());
        assert!(after(&[0, 0, 0, 12]).is_congested() && !after(&[12, 1]).is_congested());
        let mut queued = Gauge::default();
        queued.record(Reading { sent: 3, lost: 0, queueing: 2 * QUEUEING_MAX });
        assert!(!queued.is_congested());
        queued.record(Reading { sent: 100, ..queued.last });
        assert!(queued.is_congested());
    }
}
