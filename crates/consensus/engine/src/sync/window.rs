//! How much one peer may be asked for at a time: twice what it has lately sent in a round trip.
//!
//! The window thus doubles in each round trip until answers queue, at the peer or on the uplink. All that is asked for has its
//! room in the tree already.

use std::time::Duration;

use switchyard_types::Time;

use crate::ms;
use crate::wire::{FETCH_BYTES_MAX, STRETCH_BATCH_BYTES};

const BYTES_MIN: usize = 2 * FETCH_BYTES_MAX;
/// A peer that falls silent holds up no more than this.
const BYTES_MAX: usize = STRETCH_BATCH_BYTES;
/// The peer has room for the requests of so many items, in [`crate::budget::REQUESTS_BYTES_PER_PEER_MAX`].
const ITEMS_MAX: usize = 256;
/// What the peer's disk and the fetcher's polls add to a round trip.
const HANDLING: Duration = ms(20);
/// Each answer that supports no larger window takes this part of its size off it.
const DECAY_PARTS: usize = 8;
/// A peer that has sent no batch for so long is not merely slow.
const SILENCE_MAX: Duration = ms(1500);

#[derive(Clone, Copy, Default)]
pub struct Window {
    last_batch: Option<Time>,
    bytes: usize,
    /// All that the peer has sent.
    delivered_bytes: usize,
    awaited_bytes: usize,
    awaited_items: usize,
}

/// What is needed to measure the peer's speed between a request and its answer.
#[derive(Clone, Copy, Default)]
pub struct Departure {
    time: Time,
    delivered_bytes: usize,
    round_trip: Duration,
}

impl Window {
    /// Only a backlog widens the window, since only then is the whole uplink's speed kept to as well.
    pub fn has_room(&self, has_backlog: bool) -> bool {
        let bytes = if has_backlog { self.bytes.clamp(BYTES_MIN, BYTES_MAX) } else { BYTES_MIN };
        self.awaited_bytes < bytes && self.awaited_items < ITEMS_MAX
    }

    /// Whether a further request would wait behind a whole answer.
    pub fn has_queue(&self) -> bool {
        self.awaited_bytes >= FETCH_BYTES_MAX / 2
    }

    pub fn is_sending(&self, now: Time) -> bool {
        self.last_batch.is_some_and(|then| now - then < SILENCE_MAX)
    }

    pub fn depart(&self, now: Time, distance: Duration) -> Departure {
        Departure { time: now, delivered_bytes: self.delivered_bytes, round_trip: distance + HANDLING }
    }

    pub fn add_awaited(&mut self, bytes: usize) {
        self.awaited_bytes += bytes;
        self.awaited_items += 1;
    }

    pub fn clear_awaited(&mut self) {
        (self.awaited_bytes, self.awaited_items) = (0, 0);
    }

    pub fn take_answer(&mut self, now: Time, departure: Departure, bytes: usize) {
        self.delivered_bytes += bytes;
        if bytes > 0 {
            self.last_batch = Some(now);
        }
        let Departure { time, delivered_bytes, round_trip } = departure;
        let (sent, took) = (self.delivered_bytes - delivered_bytes, (now - time).max(round_trip));
        let per_round_trip = sent as u128 * round_trip.as_micros() / took.as_micros();
        let decayed = self.bytes.min(BYTES_MAX).saturating_sub(bytes / DECAY_PARTS);
        self.bytes = decayed.max(2 * per_round_trip as usize);
    }

    /// Takes in that an answer is overdue.
    pub fn shrink(&mut self) {
        self.bytes = 0;
    }
}
