//! Whether datagrams get through: the receipts that one end gives, and what the other concludes from them.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::REPORT_WAIT;
use super::packet::{Head, Packet, Receipt};

/// Fewer datagrams than this earn a packet for their receipt only after the longer wait. It outlasts the time
/// between the largest network's heartbeats, in which receipts ride.
const FEW: u64 = 8;
const FEW_REPORT_WAIT: Duration = Duration::from_secs(2);
/// Receipts ride in other packets no more often than this.
const RIDE_INTERVAL: Duration = Duration::from_millis(20);
/// Past the time for a receipt and this, the sender calls. If so many calls go unanswered, the passage is closed.
const GRACE: Duration = Duration::from_millis(150);
const CALLS: u32 = 4;
const CALL_PAUSE: Duration = Duration::from_millis(50);
const CALL_PAUSE_MAX: Duration = Duration::from_secs(2);

/// A passage that answers calls and yet starves its link is left alone for the first time, and for twice as long
/// whenever that happens again within the second.
const REST: Range<Duration> = Duration::from_secs(15)..Duration::from_secs(480);

#[derive(Default)]
pub(super) struct Rest {
    /// The last that the passage was given.
    last: Option<Range<Instant>>,
    failed: Option<Instant>,
}

impl Rest {
    /// Returns when it ends.
    pub fn begin(&mut self, now: Instant) -> Instant {
        let recent = self.last.as_ref().filter(|last| now < last.end + REST.end);
        let length = recent.map_or(REST.start, |last| REST.end.min(2 * (last.end - last.start)));
        self.last.insert(now..now + length).end
    }

    /// For a failure that calls may show too. The rest is empty unless the passage has lately failed before.
    pub fn begin_at_relapse(&mut self, now: Instant) -> Instant {
        let is_relapse = self.failed.replace(now).is_some_and(|last| now < last + 2 * REST.start);
        if is_relapse { self.begin(now) } else { now }
    }
}

fn report_wait(datagrams: u64) -> Duration {
    if datagrams < FEW { FEW_REPORT_WAIT } else { REPORT_WAIT }
}

/// The datagrams that have come.
pub(super) struct Tally {
    receipt: Receipt,
    newest_came: Instant,
    /// When the last receipt was sent, and its `end`.
    reported: (Instant, u64),
    pub due: Option<Instant>,
}

impl Tally {
    pub fn new(now: Instant) -> Self {
        Self { receipt: Receipt::default(), newest_came: now, reported: (now, 0), due: None }
    }

    pub fn count(&mut self, now: Instant, number: u64, stamp: u32, bytes: usize, unread: Duration) {
        let receipt = &mut self.receipt;
        receipt.datagrams = receipt.datagrams.wrapping_add(1);
        receipt.bytes = receipt.bytes.wrapping_add(bytes as u32);
        receipt.largest = receipt.largest.max(bytes as u16);
        if number >= receipt.end {
            (receipt.end, receipt.stamp, self.newest_came) = (number.saturating_add(1), stamp, now);
            receipt.unread_us = unread.as_micros() as u32;
        }
    }

    pub fn owe(&mut self, now: Instant, at_once: bool) {
        let due = if at_once { now } else { now + report_wait(self.receipt.end - self.reported.1) };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn may_ride(&self, now: Instant) -> bool {
        self.receipt.end > self.reported.1 && now >= self.reported.0 + RIDE_INTERVAL
    }

    pub fn put(&mut self, now: Instant, packet: &mut Packet) {
        let held_us = (now - self.newest_came).as_micros() as u32;
        if packet.put(Head::Receipt(Receipt { held_us, ..self.receipt }), &[]) {
            (self.reported, self.due, self.receipt.largest) = ((now, self.receipt.end), None, 0);
        }
    }
}

/// While it is closed, frames go by TCP, and each call is a probe of the size in use. It opens only when one has come.
pub(super) enum Passage {
    Open {
        /// A receipt is owed for the datagrams before this number.
        owed_end: u64,
        next_call: Option<Instant>,
        calls: u32,
    },
    Closed {
        since: Instant,
        first_call: u64,
        next_call: Instant,
    },
}

impl Passage {
    /// `sent` is the number of the next datagram.
    pub fn closed(now: Instant, sent: u64) -> Self {
        Self::closed_until(now, sent, now)
    }

    pub fn closed_until(now: Instant, sent: u64, next_call: Instant) -> Self {
        Self::Closed { since: now, first_call: sent, next_call }
    }

    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open { .. })
    }

    pub fn deadline(&self) -> Option<Instant> {
        match *self {
            Self::Open { next_call, .. } => next_call,
            Self::Closed { next_call, .. } => Some(next_call),
        }
    }

    /// Returns whether to call now.
    pub fn calls(&mut self, now: Instant, round_trip: Duration, sent: u64) -> bool {
        if self.deadline().is_none_or(|due| due > now) {
            return false;
        }
        match self {
            Self::Open { calls: CALLS, .. } => {
                *self = Self::closed(now, sent);
                return self.calls(now, round_trip, sent);
            }
            Self::Open { next_call, calls, .. } => {
                *calls += 1;
                *next_call = Some(now + CALL_PAUSE + round_trip * u32::from(*calls == CALLS));
            }
            Self::Closed { since, next_call, .. } => {
                *next_call = now + (now - *since).clamp(CALL_PAUSE, CALL_PAUSE_MAX);
            }
        }
        true
    }

    /// The datagrams before `sent` must be answered, and those before `confirmed` have been.
    pub fn expect(&mut self, now: Instant, round_trip: Duration, confirmed: u64, sent: u64) {
        if let Self::Open { owed_end, next_call, calls } = self {
            *owed_end = sent;
            let due = now + round_trip + report_wait(sent - confirmed) + GRACE;
            if *calls == 0 {
                *next_call = Some(next_call.map_or(due, |earlier| earlier.min(due)));
            }
        }
    }

    pub fn confirm(&mut self, now: Instant, round_trip: Duration, confirmed: u64) {
        let owed_end = match *self {
            Self::Closed { first_call, .. } if confirmed <= first_call => return,
            Self::Closed { .. } => confirmed,
            Self::Open { owed_end, .. } => owed_end,
        };
        *self = Self::Open { owed_end, next_call: None, calls: 0 };
        if owed_end > confirmed {
            self.expect(now, round_trip, confirmed, owed_end);
        }
    }
}
