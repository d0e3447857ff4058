//! How fast a validator's uplink brings what it asks for, so that it asks for no more than the uplink can carry, and
//! waits as long as the uplink needs.

use std::time::Duration;

use crate::Time;

const SAMPLE_MIN: Duration = Duration::from_secs(1);
/// With the margin, this is enough for an uplink of 1 Mbit/s.
const BYTES_PER_SECOND_ASSUMED: usize = 384 << 10;
const BYTES_PER_SECOND_MIN: usize = 64 << 10;
/// The window holds half a second's bytes and this, which is two of the largest answers.
const WINDOW_BYTES_MIN: usize = 256 << 10;
/// Connections share an uplink unevenly, and only whole answers are counted.
const MARGIN: usize = 3;

/// The best recent sample counts, so peers that are slow on purpose cannot hide the speed of the others. Silence
/// is no sample.
#[derive(Clone, Copy, Debug)]
pub struct Throughput {
    bytes_per_second: usize,
    arrived_bytes: usize,
    awaited_bytes: usize,
    last_arrival: Time,
    /// When the sample began, and `arrived_bytes` then. It begins only once something is awaited.
    sample: (Time, usize),
    /// Only a sample in which more was wanted says that the uplink is slow.
    was_full: bool,
}

/// Where a request stands in the uplink's queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueuePlace {
    queued_bytes: usize,
    /// Once so many bytes have arrived in all, the request has been passed over.
    overtaken_at_bytes: usize,
}

impl Default for Throughput {
    fn default() -> Self {
        let bytes_per_second = BYTES_PER_SECOND_ASSUMED;
        Self {
            bytes_per_second,
            arrived_bytes: 0,
            awaited_bytes: 0,
            last_arrival: Time(0),
            sample: (Time(0), 0),
            was_full: false,
        }
    }
}

impl Throughput {
    pub fn arrived_bytes(&self) -> usize {
        self.arrived_bytes
    }

    /// Takes in `bytes` that were wanted and have come.
    pub fn record(&mut self, now: Time, bytes: usize) {
        (self.arrived_bytes, self.last_arrival) = (self.arrived_bytes + bytes, now);
        let elapsed = now - self.sample.0;
        let micros = elapsed.max(SAMPLE_MIN).as_micros() as usize;
        let speed = (self.arrived_bytes - self.sample.1) * 1_000_000 / micros;
        if elapsed >= SAMPLE_MIN {
            if std::mem::take(&mut self.was_full) {
                self.bytes_per_second = BYTES_PER_SECOND_MIN.max(self.bytes_per_second / 4 * 3);
            }
            self.sample = (now, self.arrived_bytes);
        }
        self.bytes_per_second = self.bytes_per_second.max(speed);
    }

    /// Takes in that the uplink has just carried other traffic at this rate, in whose place the answers will come.
    pub fn note_carried(&mut self, bytes_per_second: usize) {
        self.bytes_per_second = self.bytes_per_second.max(bytes_per_second);
    }

    /// Takes in how much is still on its way.
    pub fn set_awaited(&mut self, bytes: usize) {
        self.awaited_bytes = bytes;
    }

    /// Takes in that something must be asked for again. The uplink may have narrowed, and a window for its old speed is never
    /// full. Peers that withhold answers can so bring the estimate down to the first one, and no further.
    pub fn note_overdue(&mut self) {
        self.was_full |= self.bytes_per_second / 4 * 3 >= BYTES_PER_SECOND_ASSUMED;
    }

    /// Whether to ask for more.
    pub fn has_room(&mut self) -> bool {
        let has_room = self.awaited_bytes < self.window_bytes();
        self.was_full |= !has_room;
        has_room
    }

    /// Takes in a request for `bytes`.
    pub fn enqueue(&mut self, now: Time, bytes: usize) -> QueuePlace {
        if self.awaited_bytes == 0 && self.arrived_bytes == self.sample.1 {
            self.sample.0 = now;
        }
        self.awaited_bytes += bytes;
        let overtaken_at_bytes = self.arrived_bytes + MARGIN * self.window_bytes();
        QueuePlace { queued_bytes: self.awaited_bytes, overtaken_at_bytes }
    }

    /// How much of a request's wait the uplink explains. Later requests to other peers take their share of it too.
    pub fn excuse(&self, place: QueuePlace) -> Duration {
        match self.arrived_bytes < place.overtaken_at_bytes {
            true => self.time_for(place.queued_bytes.max(self.awaited_bytes)),
            false => Duration::ZERO,
        }
    }

    /// When all that is awaited should have come, if none of it left before `since`. The queue that a request once had before
    /// it explains no longer wait.
    pub fn drained_by(&self, since: Time) -> Time {
        since.max(self.last_arrival) + self.time_for(self.awaited_bytes)
    }

    /// With the margin.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_micros((MARGIN * bytes * 1_000_000 / self.bytes_per_second) as u64)
    }

    fn window_bytes(&self) -> usize {
        WINDOW_BYTES_MIN + self.bytes_per_second / 2
    }
}
