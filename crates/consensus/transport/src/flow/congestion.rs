//! What receipts tell of a path: its round trip, its loss, and the rate that it can bear.
//!
//! A link starts at the highest rate, and idleness never lowers it. Only congestion does: loss well beyond what
//! parity is made for, or a standing queue on the path. The rate then falls below what got through and climbs back
//! slowly, so the queue drains and TCP has its turn. A rate that keeps frames waiting although it is very low may be
//! the work of something that harms only datagrams, so the link then tries TCP.

use std::time::{Duration, Instant};

use super::packet::Receipt;
use crate::bucket::Bucket;

/// At these rates, a default socket buffer lasts through a pause of several milliseconds.
const DATAGRAMS_PER_S_MAX: f64 = 24_000.0;
const BYTES_PER_S_MAX: f64 = 48e6;
const BYTES_PER_S_MIN: f64 = 16e3;
/// Below this rate, frames may wait for so long before datagrams are given up.
const STARVATION: (f64, Duration) = (500e3, Duration::from_secs(1));
const BURST: Duration = Duration::from_millis(4);
const ROUND_TRIP_MAX: Duration = Duration::from_secs(5);

/// A round lasts at least this long, and up to ten times as long if it has too few datagrams.
const ROUND: Duration = Duration::from_millis(100);
const ROUND_DATAGRAMS: f64 = 20.0;
/// Random loss of 5% passes this share and this many datagrams in about one round of 50,000.
const CONGESTED_LOSS: (f64, f64) = (0.12, 4.0);
const CONGESTED_QUEUE: Duration = Duration::from_millis(50);
/// Delay also comes in spells, from a busy hypervisor or tunnel, whereas a queue of a link's own making grows until
/// the link slows down. So where the rate is several times what gets through, a queue counts only if it is so many
/// times as long and stands for so many rounds, up to this.
const HEADROOM_MAX: f64 = 5.0;
const BACK_OFF: f64 = 0.6;
/// One round of heavy loss may be a paused receiver, so it costs no more than this.
const CUT_MAX: f64 = 4.0;
/// Loss that so many cuts in a row have not cured may be that of every large datagram.
const OVERFLOWS_MAX: u32 = 4;
/// For each round's time, busy or idle. Any faster, and each burst would overflow a bottleneck anew.
const GROWTH: f64 = 1.05;

/// Loss is averaged over about so many datagrams.
const LOSS_MEMORY: f64 = 500.0;
/// A path counts as clean once the weight of its losses has faded to this.
const CLEAN_WEIGHT: f64 = 0.3;

#[derive(Clone, Copy)]
pub(super) struct RoundTrip {
    /// What an answer takes.
    pub whole: Duration,
    /// Less the waits in both sockets, which tell of busy processors and not of the path.
    pub on_path: Duration,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    sent: f64,
    lost: f64,
    bytes: f64,
}

struct Round {
    began: Instant,
    counts: Counts,
    shortest: Duration,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self { began, counts: Counts::default(), shortest: Duration::MAX }
    }
}

pub(super) struct CongestionControl {
    pub bucket: Bucket,
    /// The uplink that all links share is full, so loss comes of congestion, which parity would feed.
    pub is_uplink_full: bool,
    /// Since when frames have been left waiting at each datagram.
    behind_since: Option<Instant>,
    bytes_per_s: f64,
    bytes_per_s_max: f64,
    round_trip: Duration,
    variation: Duration,
    ack_wait: Duration,
    /// The round trip with no queue of this link's making.
    unqueued: Duration,
    recent: Counts,
    round: Round,
    /// Datagrams before this number say nothing of the present rate.
    judged_from: u64,
    /// How many of the last rounds had heavy loss, and how many a long delay, without a break.
    overflows: u32,
    delays: u32,
}

fn bytes_per_s_max(datagram_bytes: usize) -> f64 {
    BYTES_PER_S_MAX.min(DATAGRAMS_PER_S_MAX * datagram_bytes as f64)
}

impl CongestionControl {
    /// A `wary` path is taken to lose 1% until it shows otherwise. A large network's links are too quiet to show
    /// that soon, and their needless parity would double the packets that its leader takes.
    pub fn new(now: Instant, datagram_bytes: usize, ack_wait: Duration, wary: bool) -> Self {
        let bytes_per_s_max = bytes_per_s_max(datagram_bytes);
        Self {
            bucket: Bucket::full(now, BURST),
            is_uplink_full: false,
            behind_since: None,
            bytes_per_s: bytes_per_s_max,
            bytes_per_s_max,
            round_trip: Duration::ZERO,
            variation: Duration::ZERO,
            ack_wait,
            unqueued: Duration::MAX,
            recent: Counts { sent: 100.0, lost: f64::from(wary), bytes: 0.0 },
            round: Round::new(now),
            judged_from: 0,
            overflows: 0,
            delays: 0,
        }
    }

    /// A link that congestion has not slowed stays at the highest rate.
    pub fn resize(&mut self, datagram_bytes: usize) {
        let slowed = if self.bytes_per_s < self.bytes_per_s_max { self.bytes_per_s } else { f64::MAX };
        self.bytes_per_s_max = bytes_per_s_max(datagram_bytes);
        self.bytes_per_s = slowed.min(self.bytes_per_s_max);
    }

    /// The datagrams before `sent` were lost for their size.
    pub fn forget_congestion(&mut self, sent: u64) {
        (self.bytes_per_s, self.overflows, self.judged_from) = (self.bytes_per_s_max, 0, sent);
    }

    /// While frames wait, a late turn makes up for lost time, by up to a burst at the highest rate.
    pub fn spend(&mut self, now: Instant, bytes: usize, more_waits: bool) {
        let slowdown =
            if self.behind_since.is_some() { self.bytes_per_s_max / self.bytes_per_s } else { 1.0 };
        let since = now.checked_sub(BURST.mul_f64(slowdown - 1.0)).unwrap_or(now);
        self.bucket.spend(since, Duration::from_secs_f64(bytes as f64 / self.bytes_per_s));
        self.behind_since = more_waits.then(|| self.behind_since.unwrap_or(now));
    }

    /// Whether the last round had heavy loss.
    pub fn is_overflowing(&self) -> bool {
        self.overflows > 0
    }

    pub fn is_congested(&self) -> bool {
        self.is_uplink_full || self.bytes_per_s < self.bytes_per_s_max
    }

    pub fn is_starving(&self, now: Instant) -> bool {
        self.bytes_per_s < STARVATION.0 && self.behind_since.is_some_and(|since| now - since > STARVATION.1)
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// It errs high by one standard deviation, since too little parity costs far more than too much. A link that
    /// has been cut to a very low rate counts as clean, since parity would take most of that rate.
    pub fn loss(&self) -> f64 {
        let Counts { sent, lost, .. } = self.recent;
        let is_clean = lost < CLEAN_WEIGHT || self.bytes_per_s < STARVATION.0 || self.is_uplink_full;
        if is_clean { 0.0 } else { (lost + lost.sqrt()) / sent }
    }

    /// How long a group stays open, and a copy waits for a packet that is leaving anyway.
    pub fn parity_wait(&self) -> Duration {
        (self.round_trip / 10).clamp(Duration::from_millis(5), Duration::from_millis(20))
    }

    /// It leaves time for parity, and for one acknowledgement to be lost.
    pub fn resend_wait(&self) -> Duration {
        self.round_trip + 4 * self.variation + self.parity_wait() + 2 * self.ack_wait
    }

    /// Begins anew on a path that has just answered.
    pub fn restart(&mut self, now: Instant, round_trip: RoundTrip) {
        (self.bytes_per_s, self.behind_since) = (self.grown(now - self.round.began), None);
        (self.round_trip, self.round) = (round_trip.whole.min(ROUND_TRIP_MAX), Round::new(now));
        (self.variation, self.unqueued, self.overflows, self.delays) =
            (Duration::ZERO, round_trip.on_path, 0, 0);
    }

    /// `sent` is the number of the next datagram. Probes may be lost for their size, so their loss is left out.
    /// Returns whether datagrams are of any use on this path.
    pub fn on_receipt(
        &mut self,
        now: Instant,
        [old, new]: [Receipt; 2],
        RoundTrip { whole, on_path }: RoundTrip,
        sent: u64,
        lost_probes: u32,
    ) -> bool {
        let round_trip = whole.min(ROUND_TRIP_MAX);
        self.variation = (3 * self.variation + self.round_trip.abs_diff(round_trip)) / 4;
        self.round_trip = (7 * self.round_trip + round_trip) / 8;
        self.unqueued = self.unqueued.min(on_path);
        // An overtaken datagram counts as lost, and is taken off again when it comes.
        let covered = (new.end - old.end) as f64;
        let lost = covered - f64::from(new.datagrams.wrapping_sub(old.datagrams));
        let lost = lost - lost.clamp(0.0, lost_probes.into());
        let fading = (-covered / LOSS_MEMORY).exp();
        self.recent.sent = self.recent.sent * fading + covered;
        self.recent.lost = (self.recent.lost * fading + lost).max(0.0);
        if old.end < self.judged_from {
            self.round = Round::new(now);
            return true;
        }
        let Round { began, counts, shortest } = &mut self.round;
        (counts.sent, counts.lost) = (counts.sent + covered, counts.lost + lost);
        counts.bytes += f64::from(new.bytes.wrapping_sub(old.bytes));
        *shortest = on_path.min(*shortest);
        now < *began + ROUND * if counts.sent < ROUND_DATAGRAMS { 10 } else { 1 } || self.judge(now, sent)
    }

    fn grown(&self, elapsed: Duration) -> f64 {
        self.bytes_per_s_max.min(self.bytes_per_s * GROWTH.powf(elapsed.div_duration_f64(ROUND)))
    }

    fn judge(&mut self, now: Instant, sent: u64) -> bool {
        let Round { began, counts, shortest } = std::mem::replace(&mut self.round, Round::new(now));
        let (delivered, is_sparse) =
            (counts.bytes / (now - began).as_secs_f64(), counts.sent < ROUND_DATAGRAMS);
        let overflows = counts.lost > CONGESTED_LOSS.0 * counts.sent + CONGESTED_LOSS.1;
        let headroom = (self.bytes_per_s / delivered).clamp(1.0, HEADROOM_MAX);
        // A path that adds less delay than the processors do is not what holds the link up.
        let borne = CONGESTED_QUEUE.mul_f64(headroom).max(self.round_trip.saturating_sub(shortest));
        let is_delayed = !is_sparse && shortest > self.unqueued + borne;
        self.delays = if is_delayed { self.delays + 1 } else { 0 };
        let queues = self.delays >= headroom as u32;
        self.overflows = if overflows { self.overflows + 1 } else { 0 };
        let rate = if overflows || queues {
            self.judged_from = sent;
            let least = if queues { 0.0 } else { self.bytes_per_s / CUT_MAX };
            (delivered * BACK_OFF).clamp(least, self.bytes_per_s)
        } else {
            self.grown(now - began)
        };
        self.bytes_per_s = rate.clamp(BYTES_PER_S_MIN, self.bytes_per_s_max);
        // A delay that outlasts the cut is a longer route or somebody else's queue, and is not yielded to twice.
        if is_sparse || queues {
            self.unqueued = shortest;
        }
        self.overflows < OVERFLOWS_MAX
    }
}
