//! What this validator's line can carry, once the line has been found full.
//!
//! All other intervals and windows assume that bytes cost little. On a full line they would add batches, proposals and
//! repeats faster than those arrive, and nothing would commit. So while frames queue, the *rate* falls below what got
//! through, and each kind of traffic keeps to its share of that. The rate climbs while nothing queues, ever faster, and
//! is then forgotten. A line that has not lately been full limits nothing.
//!
//! The line counts as full only if no quorum gets its frames in time, so liars alone cannot make it seem so.

use std::time::Duration;

use switchyard_types::Time;

use crate::peers::debt::Debt;
use crate::tuning::QUEUEING_MAX;
use crate::{Room, ms};

/// One pause, or one lost packet, holds up fewer samples in a row.
const QUEUED_SAMPLES_MIN: u32 = 3;
const DELAY_MAX: Duration = ms(3000);
const DELAY_MEMORY: Duration = ms(2000);
const DELIVERY_MEMORY: Duration = ms(400);
/// What a queue leaves of the rate, and again after each such time in which it has not shrunk.
const CUT: f64 = 0.8;
const CUT_INTERVAL: Duration = ms(500);
/// Only this part of the rate is used until the queue has gone.
const DRAINING: f64 = 0.25;
const BYTES_PER_SECOND_MIN: f64 = 32e3;
/// In a second, the rate's logarithm grows by this much, and by as much again for each second without a queue.
const GROWTH: f64 = 0.04;
/// By then the rate has grown a hundredfold.
const MEMORY: Duration = ms(15_000);
/// What the votes on one proposal come to, for each validator that they are sent to.
const PROPOSAL_BYTES_PER_PEER: usize = 1 << 10;
const PROPOSAL_INTERVAL_MAX: Duration = ms(250);
/// New batches are taken this far ahead of the rate. Old ones are sent again further ahead, so they come first.
const INTAKE_AHEAD: Duration = ms(50);
const RESENDING_AHEAD: Duration = ms(500);
/// None is taken while those that wait to be proposed are worth more of the rate than this.
const WAITING_MAX: Duration = ms(500);
/// The most that one batch holds up the next, since the rate may have grown by then.
const BATCH_TIME_MAX: Duration = ms(5000);

/// The parts of the rate.
#[derive(Clone, Copy)]
pub enum Share {
    Batches = 2,
    Proposals = 4,
    /// Reports of late batches, and again repeats of votes.
    Repeats = 8,
}

#[derive(Default)]
pub struct Line {
    sampled: Time,
    /// Bytes a second.
    delivered: f64,
    rate: Option<f64>,
    queued_samples: u32,
    last_full: Time,
    /// When the rate was last reviewed for a cut, and the delay then.
    last_cut: (Time, Duration),
    /// How long frames now queue, if the line is full.
    delay: Duration,
    /// The longest that they lately have.
    recent_delay: Duration,
    batches: Debt,
}

impl Line {
    /// Takes how long frames queue on their way to a quorum, and the bytes that have arrived since the last sample.
    pub fn sample(&mut self, now: Time, delay: Duration, delivered_bytes: usize) {
        let gap = (now - std::mem::replace(&mut self.sampled, now)).max(ms(1));
        let weight = gap.div_duration_f64(DELIVERY_MEMORY).min(1.0);
        self.delivered += weight * (delivered_bytes as f64 / gap.as_secs_f64() - self.delivered);
        self.queued_samples = if delay > QUEUEING_MAX { self.queued_samples.saturating_add(1) } else { 0 };
        self.delay = if self.queued_samples < QUEUED_SAMPLES_MIN { ms(0) } else { delay.min(DELAY_MAX) };
        let fading = (-gap.div_duration_f64(DELAY_MEMORY)).exp();
        self.recent_delay = self.recent_delay.mul_f64(fading).max(self.delay);
        let calm = now - self.last_full;
        if !self.delay.is_zero() {
            if self.rate.is_none() {
                let (delay_ms, bytes_per_second) = (delay.as_millis() as u64, self.delivered as u64);
                tracing::info!(
                    delay_ms,
                    bytes_per_second,
                    "the line is full, so this validator takes less load"
                );
            }
            // What gets through shows the line's rate only before the draining has begun.
            let is_new = self.rate.is_none() || calm > 2 * CUT_INTERVAL;
            if is_new || now - self.last_cut.0 >= CUT_INTERVAL {
                let rate = self.rate.unwrap_or(f64::MAX).min(if is_new { self.delivered } else { f64::MAX });
                let cut = if is_new || self.delay >= self.last_cut.1 { CUT } else { 1.0 };
                (self.rate, self.last_cut) = (Some(BYTES_PER_SECOND_MIN.max(rate * cut)), (now, self.delay));
            }
            self.last_full = now;
        } else if self.queued_samples == 0 {
            let growth = (GROWTH * (1.0 + calm.as_secs_f64()) * gap.as_secs_f64()).exp();
            self.rate = self.rate.filter(|_| calm < MEMORY).map(|rate| rate * growth);
        }
    }

    /// What every wait for the others must allow for.
    pub fn delay(&self) -> Duration {
        if self.rate.is_some() { self.recent_delay } else { Duration::ZERO }
    }

    /// What a leader is allowed on top, since the others' lines are probably as narrow, and its own is the busiest.
    pub fn patience(&self) -> Duration {
        let left = 1.0 - (self.sampled - self.last_full).div_duration_f64(MEMORY).min(1.0);
        self.rate.map_or(Duration::ZERO, |_| WAITING_MAX.mul_f64(left))
    }

    /// Unless the line is wide.
    pub fn bytes_per_second(&self, share: Share) -> Option<f64> {
        let usable = if self.delay.is_zero() { 1.0 } else { DRAINING };
        self.rate.map(|rate| rate * usable / f64::from(share as u8))
    }

    /// How long `bytes` take at their share of the rate.
    pub fn time_for(&self, share: Share, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.bytes_per_second(share).map_or(0.0, |rate| bytes as f64 / rate))
    }

    /// The least time between two proposals whose votes go to so many `peers`.
    pub fn proposal_interval(&self, peers: usize) -> Duration {
        self.time_for(Share::Proposals, peers * PROPOSAL_BYTES_PER_PEER).min(PROPOSAL_INTERVAL_MAX)
    }

    /// For what a batch of this validator's puts on the line.
    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.batches.charge(now, self.time_for(Share::Batches, bytes).min(BATCH_TIME_MAX));
    }

    /// Whether a batch may be sent once more, which is then charged. While frames queue, its last copy is among them.
    pub fn afford_resending(&mut self, now: Time, bytes: usize) -> bool {
        let is_affordable = self.delay.is_zero() && self.batches.owed(now) < RESENDING_AHEAD;
        if is_affordable {
            self.charge(now, bytes);
        }
        is_affordable
    }

    /// What is left of `room`, if each byte of a batch puts so many `copies` on the line, and `waiting_bytes` have
    /// yet to be proposed. Those show a queue that is elsewhere, such as at the leader's line.
    pub fn narrow(&self, now: Time, room: Room, copies: usize, waiting_bytes: usize) -> Room {
        let Some(rate) = self.bytes_per_second(Share::Batches) else { return room };
        if self.batches.owed(now) > INTAKE_AHEAD
            || self.time_for(Share::Batches, waiting_bytes * copies) > WAITING_MAX
        {
            return Room::default();
        }
        let bytes = rate * QUEUEING_MAX.as_secs_f64() / copies as f64;
        Room { line_bytes: bytes.ceil() as usize, ..room }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDE: Room = Room { bytes: 1 << 20, window_bytes: 1 << 20, line_bytes: usize::MAX };
    const STEP: Duration = ms(100);

    /// A line whose frames queue for each of these times in turn, while 500 KB a second get through.
    fn after(delays_ms: impl IntoIterator<Item = u64>) -> Line {
        let mut line = Line::default();
        for delay in [0; 30].into_iter().chain(delays_ms) {
            line.sample(line.sampled + STEP, ms(delay), 50_000);
        }
        line
    }

    fn limits_nothing(mut line: Line) -> bool {
        let now = line.sampled;
        line.afford_resending(now, 1 << 30)
            && line.narrow(now, WIDE, 48, 1 << 30) == WIDE
            && (line.delay() + line.patience() + line.proposal_interval(49)).is_zero()
    }

    #[test]
    fn pauses_limit_nothing_and_a_queue_is_forgotten() {
        assert!(limits_nothing(after([2000, 2000, 0].repeat(20))));
        assert!(!limits_nothing(after([200; 3])));
        assert!(limits_nothing(after([2000; 100].into_iter().chain([0; 150]))));
    }

    #[test]
    fn no_batch_is_sent_again_while_frames_queue() {
        let affords = |mut line: Line| line.afford_resending(line.sampled, 100);
        assert_eq!([after([200; 3]), after([200, 200, 200, 0])].map(affords), [false, true]);
    }

    #[test]
    fn clients_without_end_keep_a_line_busy_and_its_queue_short() {
        const COPIES: usize = 6;
        for capacity in [12_000, 50_000, 5_000_000] {
            let (mut line, mut queue, mut carried, mut longest) = (Line::default(), capacity * 10, 0, ms(0));
            for step in 1..=1200 {
                let start = Time(0) + STEP * step;
                for now in (0..10).map(|tick| start + ms(10) * tick) {
                    let bytes = line.narrow(now, WIDE, COPIES, 0).line_bytes.min(capacity / 30) * COPIES;
                    line.charge(now, bytes);
                    queue += bytes;
                }
                let delivered = queue.min(capacity);
                queue -= delivered;
                let delay = STEP.mul_f64(queue as f64 / capacity as f64);
                line.sample(start + STEP, delay, delivered);
                if step > 200 {
                    (carried, longest) = (carried + delivered, longest.max(delay));
                }
            }
            assert!(carried > capacity * 500 && longest < ms(500), "{capacity}: {carried}, {longest:?}");
        }
    }
}
