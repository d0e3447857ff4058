//! What this validator's line can carry, once its own traffic has filled it.
//!
//! All other intervals and windows assume that bytes cost little. On a full line they would add batches, proposals and
//! repeats faster than those arrive, and nothing would commit.
//!
//! Frames are also late after an outage or a loss, and behind another sender's queue, where sending less gains nothing.
//! So delay only lengthens waits. The evidence for a limit is a *backlog*: bytes of its own that pile up on
//! the way to every quorum, while the line carries about as much as it lately has. Each kind of traffic then keeps to
//! its share of that *peak*, times a *gain*. The gain falls only while a backlog stands, and otherwise doubles every
//! 1.4 s until it is forgotten. So a limit that leaves the line idle cannot last.
//!
//! A router takes all that it is sent, and hides the backlog. So once the line is full, and while it carries about the
//! most that it has since, a queue counts as its own and holds the gain to one.

use std::time::Duration;

use switchyard_types::Time;
use switchyard_types::link::Delivery;

use crate::peers::debt::Debt;
use crate::tuning::QUEUEING_MAX;
use crate::{Room, ms};

/// One pause, or one lost packet, holds up fewer samples in a row.
const STANDING_SAMPLES: usize = 3;
const DELAY_MAX: Duration = ms(3000);
const DELAY_MEMORY: Duration = ms(2000);
const DELIVERY_MEMORY: Duration = ms(400);
/// The peak counts for between one and two of these.
const PEAK_PERIOD: Duration = ms(2000);
const PEAK_BYTES_PER_SECOND_MIN: f64 = 32e3;
/// A line that carries less than this part of its peak is failing, and not full.
const BUSY: f64 = 0.6;
/// One that carries less than this is out, and gets so long afterwards to clear what has piled up.
const OUTAGE: (f64, Duration) = (8e3, ms(1500));
/// A router with a deep queue takes all that is sent, so flying bytes count too, where they pass their average by more
/// than a long round trip's worth. Behind a steady queue they do not.
const FLIGHT_MEMORY: Duration = ms(2000);
const SURGE_IGNORED: Duration = ms(300);
/// What a full line carries on average over this time shows its capacity, which bunched acknowledgements do not.
const CAPACITY_MEMORY: Duration = ms(2000);
/// A queue that outlasts the limit by so long, with no backlog, is another sender's.
const OWN_QUEUE_TIME_MAX: Duration = ms(10_000);
/// The standing backlog, on average, at which the gain is one.
const BACKLOG_TARGET: Duration = ms(15);
const BACKLOG_MAX: Duration = ms(1000);
const BACKLOG_MEMORY: Duration = ms(2000);
/// The present backlog halves the gain with each such time that it needs.
const BACKLOG_HALVING: Duration = ms(200);
const GAIN_MIN: f64 = 0.25;
/// Past this, nothing is limited.
const GAIN_MAX: f64 = 30.0;
/// What the votes on one proposal come to, for each validator that they are sent to.
const PROPOSAL_BYTES_PER_PEER: usize = 1 << 10;
const PROPOSAL_INTERVAL_MAX: Duration = ms(250);
/// So much of their share is saved up for new batches. It outlasts the longest time between two of them.
const INTAKE_BURST: Duration = ms(300);
const RESENDING_AHEAD: Duration = ms(500);
/// No batch is taken while those that wait to be proposed are worth more of their share than this.
const WAITING_MAX: Duration = ms(500);
/// The most that one message holds up the next of its kind, since the line may be wide again by then.
const MESSAGE_TIME_MAX: Duration = ms(3000);

/// The parts of the peak.
#[derive(Clone, Copy)]
pub enum Share {
    Batches = 2,
    Proposals = 4,
    /// Batches that are sent again, and again answers to peers' requests.
    Copies = 5,
    /// Reports of late batches, and again repeats of votes.
    Repeats = 8,
}

#[derive(Default)]
pub struct Line {
    sampled: Time,
    /// Bytes a second.
    delivered: f64,
    /// The most that it has been in the last period and in this one, and when this one began.
    peaks: ([f64; 2], Time),
    /// On average.
    flying_bytes: f64,
    outage_cleared: Time,
    /// For how long the line has carried something without clearing its backlog.
    uncleared: Duration,
    /// Bytes a second on average, and the most that this has been since the line was found full.
    sustained: f64,
    capacity: f64,
    /// When there last was no queue, or a backlog that explained it.
    explained: Time,
    /// The last samples' delays, and their backlogs where those count.
    recent: [(Duration, Duration); STANDING_SAMPLES],
    /// The longest that frames have lately queued, whatever for.
    delay: Duration,
    /// How long the line needs for it at the peak.
    backlog: Duration,
    /// The average standing backlog, as a multiple of its target.
    pressure: f64,
    is_full: bool,
    intake_bytes: f64,
    resending: Debt,
}

impl Line {
    /// Takes a sample of the whole line, whose time is how long frames queue on their way to a quorum.
    pub fn sample(&mut self, now: Time, sample: Delivery) {
        let Delivery { time, delivered_bytes, unsent_bytes, flying_bytes } = sample;
        let gap = (now - std::mem::replace(&mut self.sampled, now)).max(ms(1));
        let weight = |memory| gap.div_duration_f64(memory).min(1.0);
        let carried = delivered_bytes as f64 / gap.as_secs_f64();
        self.delivered += weight(DELIVERY_MEMORY) * (carried - self.delivered);
        let (peaks, began) = &mut self.peaks;
        if now - *began >= PEAK_PERIOD {
            (*peaks, *began) = ([peaks[1], 0.0], now);
        }
        peaks[1] = peaks[1].max(self.delivered);
        self.flying_bytes += weight(FLIGHT_MEMORY) * (flying_bytes as f64 - self.flying_bytes);
        let at_peak = |bytes: f64| Duration::from_secs_f64(bytes.max(0.0) / self.peak());
        let surge = at_peak(flying_bytes as f64 - self.flying_bytes).saturating_sub(SURGE_IGNORED);
        self.backlog = at_peak(unsent_bytes as f64) + surge;

        let is_busy = self.delivered > BUSY * self.peak();
        if !is_busy && carried < OUTAGE.0 && self.backlog > QUEUEING_MAX {
            self.outage_cleared = now + OUTAGE.1;
        }
        if self.backlog <= QUEUEING_MAX {
            self.uncleared = Duration::ZERO;
        } else if carried >= OUTAGE.0 {
            self.uncleared += gap;
        }
        // On a very narrow line acknowledgements come in bunches, which look like one outage after another.
        let counts = is_busy && now >= self.outage_cleared || self.uncleared > OUTAGE.1;
        let evidence = if counts { self.backlog } else { Duration::ZERO };
        self.recent.rotate_left(1);
        self.recent[STANDING_SAMPLES - 1] = (time, evidence);
        let is_queued = self.recent.iter().all(|(time, _)| *time > QUEUEING_MAX);
        let standing = self.recent.iter().map(|(_, backlog)| *backlog).fold(BACKLOG_MAX, Duration::min);

        self.sustained += weight(CAPACITY_MEMORY) * (carried - self.sustained);
        self.capacity = if self.is_full { self.capacity.max(self.sustained) } else { 0.0 };
        if time <= QUEUEING_MAX || evidence > QUEUEING_MAX {
            self.explained = now;
        }
        let is_own = self.delivered > BUSY * self.capacity && now - self.explained < OWN_QUEUE_TIME_MAX;
        if self.is_full && is_queued && is_own {
            self.pressure = self.pressure.max(1.0);
        }

        self.delay = self.delay.mul_f64((-gap.div_duration_f64(DELAY_MEMORY)).exp());
        if is_queued {
            self.delay = self.delay.max(time.min(DELAY_MAX));
        }
        self.pressure += weight(BACKLOG_MEMORY) * (standing.div_duration_f64(BACKLOG_TARGET) - self.pressure);
        self.pressure = self.pressure.min(1.0 / GAIN_MIN);
        if !self.is_full && is_queued && self.pressure > 1.0 {
            let (delay_ms, bytes_per_second) = (time.as_millis() as u64, self.peak() as u64);
            tracing::info!(delay_ms, bytes_per_second, "the line is full, so this validator takes less load");
            (self.is_full, self.intake_bytes) = (true, 0.0);
        }
        self.is_full &= self.pressure > 1.0 / GAIN_MAX;
        if let Some(rate) = self.bytes_per_second(Share::Batches) {
            let saved = self.intake_bytes + rate * gap.as_secs_f64();
            self.intake_bytes = saved.clamp(-self.peak(), rate * INTAKE_BURST.as_secs_f64());
        }
    }

    fn peak(&self) -> f64 {
        self.peaks.0.into_iter().fold(PEAK_BYTES_PER_SECOND_MIN, f64::max)
    }

    /// What every wait for the others must allow for.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// What a leader is allowed on top, since the others' lines are probably as narrow, and its own is the busiest.
    pub fn patience(&self) -> Duration {
        if self.is_full { WAITING_MAX } else { Duration::ZERO }
    }

    /// Unless the line is wide. Only batches and copies go beyond their share, to find out whether it has widened.
    pub fn bytes_per_second(&self, share: Share) -> Option<f64> {
        let gain_max = if matches!(share, Share::Batches | Share::Copies) { GAIN_MAX } else { 1.0 };
        self.is_full.then(|| {
            let gain = (-self.backlog.div_duration_f64(BACKLOG_HALVING)).exp2() / self.pressure;
            self.peak() * gain.clamp(GAIN_MIN, gain_max) / f64::from(share as u8)
        })
    }

    /// How long `bytes` take at their share.
    pub fn time_for(&self, share: Share, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.bytes_per_second(share).map_or(0.0, |rate| bytes as f64 / rate))
    }

    /// How long a copy of so many `bytes` holds up the next.
    pub fn copy_time(&self, bytes: usize) -> Duration {
        self.time_for(Share::Copies, bytes).min(MESSAGE_TIME_MAX)
    }

    /// The least time between two proposals whose votes go to so many `peers`.
    pub fn proposal_interval(&self, peers: usize) -> Duration {
        self.time_for(Share::Proposals, peers * PROPOSAL_BYTES_PER_PEER).min(PROPOSAL_INTERVAL_MAX)
    }

    /// For what a new batch of this validator's puts on the line.
    pub fn charge(&mut self, bytes: usize) {
        self.intake_bytes -= bytes as f64;
    }

    /// Whether a batch may be sent once more, which is then charged. In a backlog, its last copy is still there.
    pub fn afford_resending(&mut self, now: Time, bytes: usize) -> bool {
        let is_affordable =
            !self.is_full || self.backlog < QUEUEING_MAX && self.resending.owed(now) < RESENDING_AHEAD;
        if is_affordable {
            self.resending.charge(now, self.copy_time(bytes));
        }
        is_affordable
    }

    /// What is left of `room`, if each byte of a batch puts so many `copies` on the line, and `waiting_bytes` have
    /// yet to be proposed. Those show a queue that is elsewhere, such as at the leader's line.
    pub fn narrow(&self, now: Time, room: Room, copies: usize, waiting_bytes: usize) -> Room {
        let Some(rate) = self.bytes_per_second(Share::Batches) else { return room };
        let bytes = self.intake_bytes + rate * (now - self.sampled).as_secs_f64();
        if bytes <= 0.0 || self.time_for(Share::Batches, waiting_bytes * copies) > WAITING_MAX {
            return Room::default();
        }
        Room { line_bytes: (bytes / copies as f64).ceil() as usize, ..room }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDE: Room = Room { bytes: 1 << 20, window_bytes: 1 << 20, line_bytes: usize::MAX };
    const STEP: Duration = ms(100);
    /// In each step.
    const LOAD_BYTES: usize = 50_000;

    /// A delay in milliseconds, and what is delivered and what is unsent, in steps' loads.
    type Step = (u64, usize, usize);
    const CALM: Step = (0, 1, 0);
    const FULL: Step = (500, 1, 5);

    fn after(steps: impl IntoIterator<Item = Step>) -> Line {
        let mut line = Line::default();
        for (delay, delivered, unsent) in [CALM; 30].into_iter().chain(steps) {
            let [delivered_bytes, unsent_bytes] = [delivered, unsent].map(|loads| loads * LOAD_BYTES);
            let sample = Delivery { time: ms(delay), delivered_bytes, unsent_bytes, flying_bytes: 0 };
            line.sample(line.sampled + STEP, sample);
        }
        line
    }

    fn limits_nothing(mut line: Line) -> bool {
        let now = line.sampled;
        line.afford_resending(now, 1 << 30)
            && line.narrow(now, WIDE, 48, 1 << 30) == WIDE
            && (line.patience() + line.proposal_interval(49) + line.copy_time(1 << 30)).is_zero()
    }

    #[test]
    fn pauses_limit_nothing_and_a_queue_is_forgotten() {
        let paused = after([(2000, 1, 20), (2000, 1, 20), CALM].repeat(20));
        assert!(paused.delay().is_zero() && limits_nothing(paused));
        assert!(!limits_nothing(after([FULL; 3])));
        assert!(limits_nothing(after([(2000, 1, 20); 100].into_iter().chain([CALM; 100]))));
        assert!(after([(2000, 1, 20); 100].into_iter().chain([CALM; 150])).delay() < ms(2));
    }

    #[test]
    fn an_outage_limits_nothing() {
        for length in [4, 7, 15, 28] {
            let out = (1..=length).map(|step| (100 * step as u64, 0, step));
            // TCP takes some round trips to clear what has piled up.
            let clearing = (0..length).rev().step_by(2).map(|left| (100 * left as u64, 3, left));
            let steps: Vec<_> = out.chain(clearing).collect();
            assert!((0..=steps.len()).all(|end| limits_nothing(after(steps[..end].to_vec()))), "{length}");
        }
    }

    #[test]
    fn another_senders_queue_only_lengthens_waits() {
        for steps in 1..200 {
            let mut line = after([]);
            for time in (1..=steps).map(|step| ms(10) * step) {
                let flying_bytes = (LOAD_BYTES as f64 * time.div_duration_f64(STEP)) as usize;
                let sample = Delivery { time, delivered_bytes: LOAD_BYTES, unsent_bytes: 0, flying_bytes };
                line.sample(line.sampled + STEP, sample);
            }
            assert!(steps < 15 || line.delay() == ms(10) * steps);
            assert!(limits_nothing(line), "{steps}");
        }
    }

    #[test]
    fn no_batch_is_sent_again_while_frames_queue() {
        let affords = |mut line: Line| line.afford_resending(line.sampled, 100);
        assert_eq!([after([FULL; 3]), after([FULL, FULL, FULL, CALM])].map(affords), [false, true]);
    }

    /// Clients without end, before a line that carries each of these numbers of bytes in a step. Its queue is in the
    /// validator, or else in a router. Returns what each step delivered, and how long the queue was.
    fn carry(capacities: &[usize], is_in_router: bool) -> Vec<(usize, Duration)> {
        const COPIES: usize = 6;
        let (mut line, mut queue) = (Line::default(), capacities[0] * 10);
        let step = |&capacity: &usize| {
            let start = line.sampled;
            for now in (0..10).map(|tick| start + ms(10) * tick) {
                let bytes = line.narrow(now, WIDE, COPIES, 0).line_bytes.min(capacity / 30) * COPIES;
                line.charge(bytes);
                queue += bytes;
            }
            let delivered_bytes = queue.min(capacity);
            queue -= delivered_bytes;
            let time = STEP.mul_f64(queue as f64 / capacity as f64);
            let (unsent_bytes, flying_bytes) = if is_in_router { (0, queue) } else { (queue, 0) };
            line.sample(start + STEP, Delivery { time, delivered_bytes, unsent_bytes, flying_bytes });
            (delivered_bytes, time)
        };
        capacities.iter().map(step).collect()
    }

    #[test]
    fn clients_without_end_keep_a_line_busy_and_its_queue_short() {
        for capacity in [12_000, 50_000, 5_000_000] {
            let steps = carry(&[capacity; 1200], false).split_off(200);
            let carried: usize = steps.iter().map(|(bytes, _)| bytes).sum();
            let longest = steps.iter().map(|(_, queue)| *queue).max().unwrap();
            assert!(carried > capacity * 500 && longest < ms(500), "{capacity}: {carried}, {longest:?}");
        }
    }

    #[test]
    fn a_flood_into_a_deep_router_is_cut_off() {
        let longest = carry(&[50_000; 50], true).into_iter().map(|(_, queue)| queue).max().unwrap();
        assert!(longest < DELAY_MAX, "{longest:?}");
    }

    #[test]
    fn a_routers_queue_stays_short_once_the_line_has_been_found_full() {
        for capacity in [12_000, 50_000, 5_000_000] {
            let steps = carry(&[capacity; 1200], true).split_off(200);
            let carried: usize = steps.iter().map(|(bytes, _)| bytes).sum();
            let longest = steps.iter().map(|(_, queue)| *queue).max().unwrap();
            assert!(carried > capacity * 500 && longest < ms(500), "{capacity}: {carried}, {longest:?}");
        }
    }

    #[test]
    fn another_senders_queue_does_not_keep_a_line_full() {
        assert!(limits_nothing(after([FULL; 10].into_iter().chain([(500, 1, 0); 200]))));
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "the limit is below the load")]
    fn a_short_backlog_behind_another_senders_queue_limits_nothing_for_long() {
        let line = after([FULL; 3].into_iter().chain([(500, 1, 0); 60]));
        assert!(line.time_for(Share::Batches, LOAD_BYTES) <= STEP, "the limit is below the load");
    }

    /// Acknowledgements come in every fourth step, while the backlog grows.
    fn bunched(steps: usize) -> Line {
        after((1..=steps).map(|step| (100 * step as u64, if step % 4 == 0 { 4 } else { 0 }, step)))
    }

    #[test]
    fn bunched_acknowledgements_do_not_pass_for_an_endless_outage() {
        assert!(!limits_nothing(bunched(100)));
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "the flood goes on")]
    fn a_flood_is_cut_off_within_three_seconds_although_acknowledgements_come_in_bunches() {
        assert!(!limits_nothing(bunched(30)), "the flood goes on");
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "the limit outlasts the dip")]
    fn a_line_is_used_again_two_seconds_after_a_dip() {
        let steps = carry(&[[500_000; 200].as_slice(), &[30_000; 30], &[500_000; 20]].concat(), false);
        assert!(steps[249].0 > 250_000, "the limit outlasts the dip");
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "answers leave the line idle")]
    fn answers_may_use_a_full_line_that_no_batch_wants() {
        let line = after([FULL; 10]);
        assert!(line.copy_time(LOAD_BYTES) < 2 * STEP, "answers leave the line idle");
    }

    #[test]
    fn a_line_that_widens_a_hundredfold_is_used_within_five_seconds() {
        let steps = carry(&[[12_000; 200].as_slice(), &[1_200_000; 50]].concat(), false);
        assert_eq!(steps[249].0, 1_200_000);
    }
}
