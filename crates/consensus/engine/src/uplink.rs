//! Keeps this validator's traffic to what its uplink carries, once that traffic has filled it.
//!
//! All other intervals and windows assume that bytes cost little. On a full uplink they would add batches, proposals and
//! repeats faster than those arrive, and nothing would commit.
//!
//! Frames are also late after an outage or a loss, and behind another sender's queue, where sending less gains nothing.
//! So delay only lengthens waits. The uplink is *full* once bytes of its own pile up on the way to every quorum.
//!
//! New batches then fill a *window*: what the uplink delivers in a round trip and a fifth of a second. All that is
//! unsent or unacknowledged counts against it, so batches take what the other traffic leaves. Nothing is kept of an
//! earlier backlog, so they flow again as soon as it has gone.
//!
//! The other traffic can wait at little cost in throughput. It keeps to fixed shares of what the uplink carried at its
//! last backlog, and those grow slowly until the uplink is no longer full.

mod gauge;
#[cfg(test)]
mod path_tests;

use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_types::Time;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::link::Delivery;

use self::gauge::Gauge;
use crate::tuning::QUEUEING_MAX;
use crate::{Room, ms};

/// An uplink is full until it has had no backlog, and room for all batches, for so long. Its shares double five times meanwhile.
const FULL_MEMORY: Duration = ms(10_000);
const SHARE_DOUBLING: Duration = ms(2000);
/// The backlog that closes the window, and the time in which batches fill what is left of it.
const WINDOW: Duration = ms(200);
const WINDOW_FILLING: Duration = ms(150);
/// Batches get this part of the peak whatever the backlog, so that no other traffic can shut them out.
const TRICKLE: f64 = 1.0 / 16.0;
/// An uplink with no more backlog than this may have widened, and its window doubles in each such time.
const CLEAR: Duration = ms(50);
const WINDOW_DOUBLING: Duration = ms(400);
const WINDOW_DOUBLINGS_MAX: f64 = 10.0;
/// An uplink that stays clear for so long has room for its load, since even a trickle of its window is then twice the peak.
const TIGHT_MEMORY: Duration = ms(2000);
/// So much of their rate is saved up for new batches. It is the longest time between two of them.
const INTAKE_BURST: Duration = ms(250);
/// Room comes a little at a time. A batch for each little would pack badly, and late ones would be too many to report.
const BATCH_INTERVAL: Duration = ms(100);
/// Answers keep to their share for so long after batches have used up the window. Otherwise they get so many times that.
const WANTED_MEMORY: Duration = ms(2000);
const IDLE_ANSWERS_GAIN: u32 = 10;
/// Below this, one message to all peers is a queue by itself, and one relay's shards overflow a router.
const NARROW_BYTES_PER_SECOND: f64 = 1e6;
/// What one proposal and its votes come to, for each validator that they are sent to.
const PROPOSAL_BYTES_PER_PEER: usize = 2 << 10;
const PROPOSAL_INTERVAL_MAX: Duration = ms(250);
/// How long a batch may wait for a leader that carries it, a copy for its share of the uplink, and any message on a narrow uplink.
const WAITING_MAX: Duration = ms(500);
/// The most that one message holds up the next of its kind, since the uplink may be wide again by then.
const MESSAGE_TIME_MAX: Duration = ms(3000);

/// The parts of what a full uplink carries.
#[derive(Clone, Copy)]
pub enum Share {
    /// The batches that a leader carries.
    Dispersal = 2,
    Proposals = 4,
    /// Batches that are sent again, and again answers to peers' requests.
    Copies = 5,
    /// Reports of late batches, and again repeats of votes.
    Repeats = 16,
}

#[derive(Default)]
pub struct Uplink {
    gauge: Gauge,
    /// While the uplink is full: when it last had a backlog, and its peak then.
    full: Option<(Time, f64)>,
    /// When it last was not clear, and when batches last used up the window.
    busy: Time,
    wanted: Time,
    intake_bytes: f64,
    /// When the last batch was taken, and by what factor packing shrank it.
    last_batch: (Time, f64),
    resending: Debt,
}

impl Uplink {
    /// Takes the least that pings to a quorum have taken in the last seconds.
    pub fn take_distance(&mut self, distance: Duration) {
        self.gauge.follow_distance(distance, self.is_tight());
    }

    /// Takes a sample of the whole uplink, whose time is how long frames queue on their way to a quorum. That is a part
    /// of their `round_trip`.
    pub fn sample(&mut self, now: Time, sample: Delivery, round_trip: Duration) {
        let was_wanted = self.is_full() && self.wanted >= self.gauge.sampled;
        self.intake_bytes = self.intake_bytes_at(now).unwrap_or(0.0);
        self.gauge.sample(now, sample, round_trip, self.is_tight());
        let (backlog, queueing, peak) = (self.gauge.backlog, self.gauge.queueing(), self.gauge.peak());
        let is_own = self.is_tight() || self.gauge.is_piled_up() || self.gauge.unsent > CLEAR;
        // A tight uplink's batches leave in bursts, which in flight look like a backlog even once the uplink is wide.
        let do_frames_wait = !self.gauge.unsent.is_zero() || queueing > CLEAR / 10;
        if is_own && (backlog > CLEAR && do_frames_wait || queueing > QUEUEING_MAX) {
            self.busy = now;
        }
        if self.gauge.is_piled_up() && !self.is_full() {
            let (delay_ms, bytes_per_second) = (sample.time.as_millis() as u64, peak as u64);
            tracing::info!(
                delay_ms,
                bytes_per_second,
                "the uplink is full, so this validator takes less load"
            );
        }
        if self.gauge.is_piled_up() || was_wanted || is_own && self.is_backlogged() && queueing > CLEAR {
            self.full = Some((now, peak));
        }
        self.full.take_if(|(backlogged, _)| now - *backlogged >= FULL_MEMORY);
    }

    pub fn is_full(&self) -> bool {
        self.full.is_some()
    }

    /// Whether it has lately had a backlog. Otherwise more bytes in flight may only mean a longer path, so they must
    /// pile up before they count, as on an uplink that was never full.
    fn is_tight(&self) -> bool {
        self.is_full() && self.gauge.sampled - self.busy < TIGHT_MEMORY
    }

    /// Whether it has not lately been full, and next to nothing waits for it.
    pub fn is_clear(&self) -> bool {
        !self.is_full() && !self.is_queueing() && self.gauge.unsent <= WINDOW
    }

    pub fn is_backlogged(&self) -> bool {
        self.is_full() && self.gauge.backlog > QUEUEING_MAX
    }

    pub fn is_queueing(&self) -> bool {
        self.gauge.has_standing_queue() || self.is_backlogged()
    }

    pub fn is_narrow(&self) -> bool {
        self.full.is_some_and(|(_, peak)| peak < NARROW_BYTES_PER_SECOND)
    }

    /// What every wait for the others must allow for. A narrow uplink's queue comes and goes between two samples, and
    /// whatever is asked for or repeated too soon adds to it.
    pub fn delay(&self) -> Duration {
        if self.is_narrow() { self.gauge.delay.max(WAITING_MAX) } else { self.gauge.delay }
    }

    /// The part of [`Self::delay`] that is left from a backlog which has gone. A request need not allow for it, since one that is
    /// made too soon costs only a copy.
    pub fn bygone_delay(&self) -> Duration {
        let is_bygone = self.is_full() && !self.is_narrow();
        self.delay().mul_f64(if is_bygone { 1.0 - 1.0 / self.widening() } else { 0.0 })
    }

    /// What a leader is allowed on top, since the others' uplinks are probably as narrow, and its own is the busiest.
    pub fn patience(&self) -> Duration {
        if self.is_full() { WAITING_MAX } else { Duration::ZERO }
    }

    /// The rate at which new batches may fill the window, if the uplink is full.
    fn intake_bytes_per_second(&self) -> Option<f64> {
        let left = WINDOW.saturating_sub(self.gauge.backlog).div_duration_f64(WINDOW_FILLING);
        self.is_full().then(|| self.gauge.peak() * left.max(TRICKLE) * self.widening())
    }

    /// How many times wider the uplink may have become, since it has been clear.
    fn widening(&self) -> f64 {
        (self.gauge.sampled - self.busy).div_duration_f64(WINDOW_DOUBLING).min(WINDOW_DOUBLINGS_MAX).exp2()
    }

    fn intake_bytes_at(&self, now: Time) -> Option<f64> {
        let rate = self.intake_bytes_per_second()?;
        let saved = self.intake_bytes + rate * (now - self.gauge.sampled).as_secs_f64();
        Some(saved.clamp(-self.gauge.peak(), rate * INTAKE_BURST.as_secs_f64()))
    }

    fn bytes_per_second(&self, share: Share) -> Option<f64> {
        let (backlogged, peak) = self.full?;
        let gain = (self.gauge.sampled - backlogged).div_duration_f64(SHARE_DOUBLING).exp2();
        // A leader's peak is mostly what it disperses, so a share of that alone would never find a wider uplink.
        // Copies must widen too, or the batches that a narrow spell has lost would wait for seconds after it.
        let gain =
            if matches!(share, Share::Dispersal | Share::Copies) { gain.max(self.widening()) } else { gain };
        Some(peak * gain / f64::from(share as u8))
    }

    fn unpacked(&self, bytes: f64) -> f64 {
        bytes * self.last_batch.1.max(1.0)
    }

    /// How fast a leader may carry batches, if the uplink is full.
    pub fn dispersal_bytes_per_second(&self) -> Option<f64> {
        Some(self.unpacked(self.bytes_per_second(Share::Dispersal)?.min(self.intake_bytes_per_second()?)))
    }

    /// How long `bytes` take at their share.
    pub fn time_for(&self, share: Share, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.bytes_per_second(share).map_or(0.0, |rate| bytes as f64 / rate))
    }

    /// How long an answer of so many `bytes` holds up the next.
    pub fn copy_time(&self, bytes: usize) -> Duration {
        let gain = if self.gauge.sampled - self.wanted < WANTED_MEMORY { 1 } else { IDLE_ANSWERS_GAIN };
        self.time_for(Share::Copies, bytes).min(MESSAGE_TIME_MAX) / gain
    }

    /// The least time between two proposals whose votes go to so many `peers`.
    pub fn proposal_interval(&self, peers: usize) -> Duration {
        self.time_for(Share::Proposals, peers * PROPOSAL_BYTES_PER_PEER).min(PROPOSAL_INTERVAL_MAX)
    }

    /// For a new batch of this validator's, which has so many `bytes` before it is packed and after.
    pub fn charge(&mut self, now: Time, [bytes, packed_bytes]: [usize; 2], copies: usize) {
        self.last_batch = (now, bytes as f64 / packed_bytes as f64);
        self.intake_bytes -= (packed_bytes * copies) as f64;
        if self.intake_bytes < 0.0 {
            self.wanted = now;
        }
    }

    /// Whether a batch may be sent once more, which is then charged. In a backlog, its last copy is still there.
    pub fn afford_resending(&mut self, now: Time, bytes: usize) -> bool {
        let is_affordable =
            !self.is_full() || !self.is_backlogged() && self.resending.owed(now) < WAITING_MAX;
        if is_affordable {
            self.resending.charge(now, self.time_for(Share::Copies, bytes).min(MESSAGE_TIME_MAX));
        }
        is_affordable
    }

    /// What is left of `room`, if each byte of a batch puts so many `copies` on the uplink. Where a leader carries them,
    /// the `waiting_bytes` that it has yet to propose show the queue at its uplink.
    pub fn narrow(&self, now: Time, room: Room, copies: usize, waiting_bytes: Option<usize>) -> Room {
        let (Some(bytes), Some(dispersal)) =
            (self.intake_bytes_at(now), self.bytes_per_second(Share::Dispersal))
        else {
            return room;
        };
        let waiting_max = self.unpacked(dispersal) * (WAITING_MAX + 2 * self.gauge.floor).as_secs_f64();
        let at_leader = waiting_bytes.map_or(f64::MAX, |bytes| waiting_max - (bytes * copies) as f64);
        match (self.unpacked(bytes).min(at_leader) / copies as f64).ceil() as usize {
            0 => Room::default(),
            uplink_bytes => Room { uplink_bytes, ..room },
        }
    }

    /// Whether the next batch should wait for more than this `room`.
    pub fn is_too_soon(&self, now: Time, room: &Room) -> bool {
        self.is_tight()
            && now - self.last_batch.0 < BATCH_INTERVAL
            && room.uplink_bytes.min(room.window_bytes) < BATCH_BYTES_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDE: Room = Room { bytes: 1 << 20, window_bytes: 1 << 20, uplink_bytes: usize::MAX };
    const STEP: Duration = ms(100);
    /// In each step.
    const LOAD_BYTES: usize = 50_000;

    /// A delay in milliseconds, and what is delivered and what is unsent, in steps' loads.
    type Step = (u64, usize, usize);
    const CALM: Step = (0, 1, 0);
    const FULL: Step = (500, 1, 5);
    /// A queue of 200 ms, which is all this validator's.
    const JUST_FULL: Step = (200, 1, 2);

    fn after(steps: impl IntoIterator<Item = Step>) -> Uplink {
        let mut uplink = Uplink::default();
        for (delay, delivered, unsent) in [CALM; 30].into_iter().chain(steps) {
            let [delivered_bytes, unsent_bytes] = [delivered, unsent].map(|loads| loads * LOAD_BYTES);
            let sample = Delivery { time: ms(delay), delivered_bytes, unsent_bytes, flying_bytes: 0 };
            uplink.sample(uplink.gauge.sampled + STEP, sample, sample.time);
        }
        uplink
    }

    fn limits_nothing(uplink: Uplink) -> bool {
        uplink.delay().is_zero() && limits_no_traffic(uplink)
    }

    /// Waits may be longer.
    fn limits_no_traffic(mut uplink: Uplink) -> bool {
        let now = uplink.gauge.sampled;
        uplink.afford_resending(now, 1 << 30)
            && uplink.narrow(now, WIDE, 48, Some(1 << 30)) == WIDE
            && (uplink.patience() + uplink.proposal_interval(49) + uplink.copy_time(1 << 30)).is_zero()
    }

    #[test]
    fn pauses_limit_nothing_and_a_queue_is_forgotten() {
        assert!(limits_nothing(after([(2000, 1, 20), (2000, 1, 20), CALM].repeat(20))));
        assert!(!limits_no_traffic(after([JUST_FULL; 3])));
        assert!(limits_nothing(after([(2000, 1, 20); 100].into_iter().chain([CALM; 100]))));
    }

    #[test]
    fn an_outage_limits_nothing() {
        for length in [4, 7, 15, 28] {
            let out = (1..=length).map(|step| (100 * step as u64, 0, step));
            // TCP takes some round trips to clear what has piled up.
            let clearing = (0..length).rev().step_by(2).map(|left| (100 * left as u64, 3, left));
            let steps: Vec<_> = out.chain(clearing).collect();
            assert!((0..=steps.len()).all(|end| limits_no_traffic(after(steps[..end].to_vec()))), "{length}");
        }
    }

    #[test]
    fn a_flood_fills_a_narrow_uplink_at_its_first_delay_and_a_brief_outage_does_not() {
        assert!(!limits_no_traffic(after([(60, 1, 1), (130, 1, 2)])));
        let mut uplink = after([]);
        for (delay, loads) in [(60, 1), (130, 2)] {
            let (delivered_bytes, unsent_bytes) = (LOAD_BYTES / 4, loads * LOAD_BYTES);
            let sample = Delivery { time: ms(delay), delivered_bytes, unsent_bytes, flying_bytes: 0 };
            uplink.sample(uplink.gauge.sampled + STEP, sample, sample.time);
        }
        assert!(limits_nothing(uplink));
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "readers of history are not slowed")]
    fn history_gives_way_to_a_standing_queue_of_a_tenth_of_a_second() {
        assert!(after([(100, 1, 0); 50]).is_queueing(), "readers of history are not slowed");
    }

    #[test]
    fn waits_are_short_again_two_seconds_after_an_outage() {
        let out = (1..=40).map(|step| (0, 0, step));
        let clearing = (0..40).rev().step_by(8).map(|left| (100 * left as u64, 9, left));
        let delay = after(out.chain(clearing).chain([CALM; 20])).delay();
        assert!(delay <= QUEUEING_MAX, "the outage still lengthens waits, by {delay:?}");
    }

    #[test]
    fn another_senders_queue_only_lengthens_waits() {
        for steps in 1..200 {
            let mut uplink = after([]);
            for time in (1..=steps).map(|step| ms(10) * step) {
                let flying_bytes = (LOAD_BYTES as f64 * time.div_duration_f64(STEP)) as usize;
                let sample = Delivery { time, delivered_bytes: LOAD_BYTES, unsent_bytes: 0, flying_bytes };
                uplink.sample(uplink.gauge.sampled + STEP, sample, sample.time);
            }
            assert!(steps < 15 || uplink.delay() == ms(10) * steps);
            assert!(limits_no_traffic(uplink), "{steps}");
        }
    }

    #[test]
    fn no_batch_is_sent_again_while_frames_queue() {
        let affords = |mut uplink: Uplink| uplink.afford_resending(uplink.gauge.sampled, 100);
        let lines = [after([JUST_FULL; 3]), after([JUST_FULL, JUST_FULL, JUST_FULL, CALM])];
        assert_eq!(lines.map(affords), [false, true]);
    }

    /// Clients without end, before an uplink that carries each of these numbers of bytes in a step. Its queue is in the
    /// validator, or else in a router. Returns what each step delivered, and how long the queue was.
    fn carry(capacities: &[usize], is_in_router: bool) -> Vec<(usize, Duration)> {
        const COPIES: usize = 6;
        let (mut uplink, mut queue) = (Uplink::default(), capacities[0] * 10);
        let step = |&capacity: &usize| {
            let start = uplink.gauge.sampled;
            for now in (0..10).map(|tick| start + ms(10) * tick) {
                let bytes = uplink.narrow(now, WIDE, COPIES, None).uplink_bytes.min(capacity / 30);
                if bytes > 0 {
                    uplink.charge(now, [bytes; 2], COPIES);
                }
                queue += bytes * COPIES;
            }
            let delivered_bytes = queue.min(capacity);
            queue -= delivered_bytes;
            let time = STEP.mul_f64(queue as f64 / capacity as f64);
            let (unsent_bytes, flying_bytes) = if is_in_router { (0, queue) } else { (queue, 0) };
            uplink.sample(start + STEP, Delivery { time, delivered_bytes, unsent_bytes, flying_bytes }, time);
            (delivered_bytes, time)
        };
        capacities.iter().map(step).collect()
    }

    #[test]
    fn clients_without_end_keep_an_uplink_busy_and_its_queue_short() {
        for capacity in [12_000, 50_000, 5_000_000] {
            let steps = carry(&[capacity; 1200], false).split_off(200);
            let carried: usize = steps.iter().map(|(bytes, _)| bytes).sum();
            let longest = steps.iter().map(|(_, queue)| *queue).max().unwrap();
            assert!(carried > capacity * 500 && longest < ms(500), "{capacity}: {carried}, {longest:?}");
        }
    }

    #[test]
    fn a_flood_into_a_deep_router_is_cut_off() {
        let longest = carry(&[50_000; 1200], true).into_iter().map(|(_, queue)| queue).max().unwrap();
        assert!(longest < ms(3000), "{longest:?}");
    }

    #[test]
    fn a_routers_queue_stays_short_once_the_uplink_has_been_found_full() {
        for capacity in [12_000, 50_000, 5_000_000] {
            let steps = carry(&[capacity; 1200], true).split_off(200);
            let carried: usize = steps.iter().map(|(bytes, _)| bytes).sum();
            let longest = steps.iter().map(|(_, queue)| *queue).max().unwrap();
            assert!(carried > capacity * 500 && longest < ms(500), "{capacity}: {carried}, {longest:?}");
        }
    }

    #[test]
    fn another_senders_queue_does_not_keep_an_uplink_full() {
        assert!(limits_no_traffic(after([FULL; 10].into_iter().chain([(500, 1, 0); 200]))));
    }

    #[test]
    fn a_short_backlog_behind_another_senders_queue_limits_nothing_for_long() {
        let uplink = after([FULL; 3].into_iter().chain([(500, 1, 0); 60]));
        let rate = uplink.intake_bytes_per_second().unwrap_or(f64::MAX);
        assert!(rate * STEP.as_secs_f64() >= LOAD_BYTES as f64, "the limit is below the load");
    }

    /// Acknowledgements come in every fourth step, while the backlog grows.
    fn bunched(steps: usize) -> Uplink {
        after((1..=steps).map(|step| (100 * step as u64, if step % 4 == 0 { 4 } else { 0 }, step)))
    }

    #[test]
    fn bunched_acknowledgements_do_not_pass_for_an_endless_outage() {
        assert!(!limits_no_traffic(bunched(100)));
    }

    #[test]
    fn a_flood_is_cut_off_within_three_seconds_although_acknowledgements_come_in_bunches() {
        assert!(!limits_no_traffic(bunched(30)), "the flood goes on");
    }

    #[test]
    fn an_uplink_is_used_again_two_seconds_after_a_dip() {
        let steps = carry(&[[500_000; 200].as_slice(), &[30_000; 30], &[500_000; 20]].concat(), false);
        assert!(steps[249].0 > 250_000, "the limit outlasts the dip");
    }

    #[test]
    fn answers_may_use_a_full_uplink_that_no_batch_wants() {
        let uplink = after([FULL; 10]);
        assert!(uplink.copy_time(LOAD_BYTES) < 2 * STEP, "answers leave the uplink idle");
    }

    #[test]
    fn an_uplink_that_widens_a_hundredfold_is_used_within_five_seconds() {
        let steps = carry(&[[12_000; 200].as_slice(), &[1_200_000; 50]].concat(), false);
        assert_eq!(steps[249].0, 1_200_000);
    }

    #[test]
    fn answers_keep_to_a_fifth_of_an_uplink_that_batches_want() {
        let mut uplink = after([FULL; 10]);
        uplink.charge(uplink.gauge.sampled, [LOAD_BYTES; 2], 6);
        assert!(uplink.copy_time(LOAD_BYTES) >= 5 * STEP);
    }

    /// What is sent in each step after a short backlog, behind another sender's queue of 600 ms.
    fn sent_behind_an_upload() -> Vec<usize> {
        const QUEUE_STEPS: usize = 6;
        let (mut uplink, time) = (after([FULL; 3]), STEP * QUEUE_STEPS as u32);
        let mut sent = vec![LOAD_BYTES; QUEUE_STEPS];
        for step in 0..300 {
            let now = uplink.gauge.sampled + STEP;
            sent.push(uplink.narrow(now, WIDE, 1, None).uplink_bytes.min(LOAD_BYTES));
            uplink.charge(now, [sent[step + QUEUE_STEPS].max(1); 2], 1);
            let (delivered_bytes, flying_bytes) = (sent[step], sent[step + 1..].iter().sum());
            uplink.sample(now, Delivery { time, delivered_bytes, unsent_bytes: 0, flying_bytes }, time);
        }
        sent.split_off(QUEUE_STEPS)
    }

    #[test]
    fn batches_regain_their_rate_behind_another_senders_queue() {
        let sent = sent_behind_an_upload();
        assert!(sent[30..].iter().all(|bytes| *bytes == LOAD_BYTES), "{sent:?}");
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "the window is still closed")]
    fn batches_regain_it_as_soon_as_their_own_backlog_has_gone() {
        assert!(
            sent_behind_an_upload()[2..].iter().all(|bytes| *bytes == LOAD_BYTES),
            "the window is still closed"
        );
    }

    #[test]
    fn room_is_for_packed_bytes_and_is_gathered_for_few_batches() {
        let mut uplink = after([FULL, FULL, FULL, CALM, CALM]);
        let now = uplink.gauge.sampled;
        let plain = uplink.narrow(now, WIDE, 6, None);
        assert!(!uplink.is_too_soon(now, &plain));
        uplink.charge(now, [4, 1], 6);
        let packed = uplink.narrow(now, WIDE, 6, None);
        assert!(packed.uplink_bytes > 3 * plain.uplink_bytes);
        assert_eq!([ms(99), ms(100)].map(|later| uplink.is_too_soon(now + later, &packed)), [true, false]);
        assert!(!uplink.is_too_soon(now, &WIDE));
    }
}
