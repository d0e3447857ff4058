//! What the transport's samples say of the uplink: what it carries, and how much waits on it.

use std::time::Duration;

use switchyard_types::Time;
use switchyard_types::link::Delivery;

use super::NARROW_BYTES_PER_SECOND;
use crate::ms;
use crate::tuning::QUEUEING_MAX;

/// One pause, or one lost packet, holds up fewer samples in a row.
const STANDING_SAMPLES: usize = 3;
/// Neither of those leaves deliveries as they were while unsent bytes grow, so fewer samples show a flood.
const FLOODED_SAMPLES: usize = 2;
const DELAY_MIN: Duration = ms(20);
const DELAY_MAX: Duration = ms(3000);
const DELIVERY_MEMORY: Duration = ms(400);
/// That of the delay and of the slower averages. The peak counts for between one and two of these.
const MEMORY: Duration = ms(2000);
/// Acknowledgements come in bunches, so the peak is at most so many times the slower average.
const BUNCHING_MAX: f64 = 1.3;
/// A little less than an uplink of 1 Mbit/s carries.
const PEAK_BYTES_PER_SECOND_MIN: f64 = 96e3;
/// A router with a deep queue takes all that is sent, so flying bytes pile up too, where they pass their average by
/// more than a long round trip's worth. Behind a steady queue they do not.
const SURGE_IGNORED: Duration = ms(300);
const PILE_IGNORED: Duration = ms(50);
/// A router with a short queue drops what it cannot hold, votes among the rest. That leaves few bytes unsent.
/// With a greater weight, the window would open and close at every other sample.
const UNSENT_WEIGHT: f64 = 2.0;
const PROVEN_MEMORY: Duration = ms(20_000);
/// A queue that is draining looks like another sender's for as long as it is, and at least this.
const FOREIGN_AFTER: Duration = ms(500);
const FLOOR_MAX: Duration = ms(1000);
/// An uplink that delivers less than this part of what it did has room to spare, or has narrowed.
const SPARE_BELOW: f64 = 0.8;
/// A floor that is too low by less than this leaves the window room to grow.
const DISTANCE_JITTER: Duration = ms(25);

#[derive(Default)]
pub struct Gauge {
    pub sampled: Time,
    /// Bytes a second, on a quick and on a slow average, and the most that the slow one has been for long.
    delivered: f64,
    sustained: f64,
    proven: f64,
    /// The most that was delivered in the last period and in this one, and when this one began.
    peaks: ([f64; 2], Time),
    usual_flying_bytes: f64,
    /// What is left of the bytes that piled up while nothing got through.
    outage_bytes: f64,
    /// For how many samples in a row frames have queued, and bytes have been piled up.
    queued_samples: usize,
    piled_samples: usize,
    /// The same for unsent bytes that have grown, on a narrow uplink that delivered no less than usual.
    flooded_samples: usize,
    /// The longest that frames have lately queued, whatever for.
    pub delay: Duration,
    /// What that was before an outage, until the frames that waited through it have all arrived.
    delay_before_outage: Option<Duration>,
    round_trip: Duration,
    /// When this validator's bytes last explained half of that.
    explained: Time,
    /// What pings take without this validator's queue, and the most that the slow average has been since that rose.
    distance: Duration,
    best_at_distance: f64,
    /// The round trip without this validator's queue, and with any other sender's.
    pub floor: Duration,
    /// How long the uplink needs at its peak for what is unsent, and for what flies beyond the floor.
    pub backlog: Duration,
    /// The first part of that.
    pub unsent: Duration,
}

impl Gauge {
    /// See [`super::Uplink::sample`]. On a full uplink pings wait in this validator's own queue, and so tell no floor.
    pub fn sample(&mut self, now: Time, sample: Delivery, round_trip: Duration, is_tight: bool) {
        let gap = (now - std::mem::replace(&mut self.sampled, now)).max(ms(1));
        self.follow_rates(gap, sample);
        self.follow_delay(gap, sample.time);
        self.forget_outage(sample, is_tight);
        self.follow_pile(sample);
        self.follow_floor(round_trip, sample.unsent_bytes + sample.flying_bytes);
        if !is_tight {
            self.floor = round_trip.saturating_sub(sample.time).min(FLOOR_MAX);
        }
        // A sample's time over TCP is up to a whole interval too short.
        self.floor = self.floor.max(self.distance.min(FLOOR_MAX));
        let at_peak = |bytes: usize| Duration::from_secs_f64(bytes as f64 / self.peak());
        let unsent = at_peak(sample.unsent_bytes).mul_f64(UNSENT_WEIGHT);
        self.backlog = unsent + at_peak(sample.flying_bytes).saturating_sub(self.floor);
        self.follow_flood(unsent, sample.delivered_bytes as f64 / gap.as_secs_f64());
    }

    /// On a narrow uplink, each further sample of a flood takes several to drain. A wide one can wait to be sure.
    fn follow_flood(&mut self, unsent: Duration, carried: f64) {
        let has_grown = unsent > std::mem::replace(&mut self.unsent, unsent) + PILE_IGNORED;
        let is_narrow = carried.max(self.peak()) < NARROW_BYTES_PER_SECOND;
        let is_flooded = has_grown && is_narrow && carried > self.delivered * SPARE_BELOW;
        self.flooded_samples = if is_flooded { self.flooded_samples + 1 } else { 0 };
    }

    /// Under a floor that is too low, the window lowers the peak that sizes it, without end. But pings on a full uplink
    /// may wait in this validator's own queue. Such a queue keeps the uplink busy, so a longer `distance` counts once
    /// deliveries have fallen.
    pub fn follow_distance(&mut self, distance: Duration, is_tight: bool) {
        self.best_at_distance = self.best_at_distance.max(self.sustained);
        let has_fallen = self.sustained < self.best_at_distance * SPARE_BELOW;
        if !is_tight || has_fallen && distance > self.distance + DISTANCE_JITTER {
            (self.distance, self.best_at_distance) = (distance, self.sustained);
        }
        self.distance = self.distance.min(distance);
    }

    fn follow_rates(&mut self, gap: Duration, sample: Delivery) {
        let weight = |memory| gap.div_duration_f64(memory).min(1.0);
        let carried = sample.delivered_bytes as f64 / gap.as_secs_f64();
        self.delivered += weight(DELIVERY_MEMORY) * (carried - self.delivered);
        self.sustained += weight(MEMORY) * (carried - self.sustained);
        self.proven = self.sustained.max(self.proven * (1.0 - weight(PROVEN_MEMORY)));
        self.usual_flying_bytes += weight(MEMORY) * (sample.flying_bytes as f64 - self.usual_flying_bytes);
        let (peaks, began) = &mut self.peaks;
        if self.sampled - *began >= MEMORY {
            (*peaks, *began) = ([peaks[1], 0.0], self.sampled);
        }
        peaks[1] = peaks[1].max(self.delivered.min(self.sustained * BUNCHING_MAX));
    }

    pub fn has_standing_queue(&self) -> bool {
        self.queued_samples >= STANDING_SAMPLES
    }

    fn follow_delay(&mut self, gap: Duration, time: Duration) {
        self.queued_samples = if time > QUEUEING_MAX { self.queued_samples + 1 } else { 0 };
        self.delay = self.delay.mul_f64((-gap.div_duration_f64(MEMORY)).exp());
        if self.has_standing_queue() {
            self.delay = self.delay.max(time.min(DELAY_MAX));
        } else if self.delay < DELAY_MIN {
            self.delay = Duration::ZERO;
        }
    }

    /// A queue may come back at any moment, but an outage's delay ends with it. On a full uplink, a sample in which nothing
    /// arrived is no sign of an outage.
    fn forget_outage(&mut self, sample: Delivery, is_tight: bool) {
        if is_tight {
            self.delay_before_outage = None;
        } else if sample.delivered_bytes == 0 {
            self.delay_before_outage.get_or_insert(self.delay);
        } else if let Some(before) = self.delay_before_outage.take_if(|_| sample.time <= QUEUEING_MAX) {
            self.delay = self.delay.min(before);
        }
    }

    /// A sample in which nothing arrived counts neither way.
    fn follow_pile(&mut self, Delivery { time, delivered_bytes, unsent_bytes, flying_bytes }: Delivery) {
        let rate = self.peak().max(self.delivered);
        let surge = flying_bytes as f64 - self.usual_flying_bytes - rate * SURGE_IGNORED.as_secs_f64();
        let pile = unsent_bytes as f64 + surge.max(0.0);
        if delivered_bytes == 0 {
            self.outage_bytes = pile;
            return;
        }
        self.outage_bytes = self.outage_bytes.min(pile);
        let is_piled = time > QUEUEING_MAX && pile - self.outage_bytes > rate * PILE_IGNORED.as_secs_f64();
        self.piled_samples = if is_piled { self.piled_samples + 1 } else { 0 };
    }

    /// Sending less shortens a queue of one's own. One that stays, while the uplink could carry the `held_bytes` in half
    /// of its time, is another sender's.
    fn follow_floor(&mut self, round_trip: Duration, held_bytes: usize) {
        if 2.0 * held_bytes as f64 > self.proven * round_trip.as_secs_f64() {
            self.explained = self.sampled;
        }
        // A link that changes to TCP tells no time for one sample.
        let longer = std::mem::replace(&mut self.round_trip, round_trip).max(round_trip);
        let is_foreign = self.sampled - self.explained > round_trip.max(FOREIGN_AFTER);
        self.floor = if is_foreign { round_trip.min(FLOOR_MAX) } else { self.floor.min(longer) };
    }

    /// In bytes a second.
    pub fn peak(&self) -> f64 {
        self.peaks.0.into_iter().fold(PEAK_BYTES_PER_SECOND_MIN, f64::max)
    }

    /// Whether this validator's bytes stand in a queue on an uplink that works.
    pub fn is_piled_up(&self) -> bool {
        self.piled_samples >= STANDING_SAMPLES
            || self.piled_samples > 0 && self.flooded_samples >= FLOODED_SAMPLES
    }

    /// How much longer than the floor the last sample's round trip was.
    pub fn queueing(&self) -> Duration {
        self.round_trip.saturating_sub(self.floor)
    }
}
