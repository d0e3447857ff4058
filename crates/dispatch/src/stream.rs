//! One stream to a validator, from its opening to its end.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use switchyard_types::ValidatorId;

use crate::{Id, Signs};

/// What a stream may carry before its validator has said anything.
pub const FIRST_CREDIT_BYTES: u64 = 64 << 10;
/// What may be unanswered at a validator that gives no credit.
pub const UNCREDITED_WINDOW_BYTES: usize = 4 << 20;
/// A copy whose submission has ended is remembered for this long after it was sent, since its answer still says something of
/// its validator.
const COPY_MEMORY: Duration = Duration::from_secs(4);
const SWEEP_ENTRIES_MIN: usize = 1024;

/// Why a submission is on a stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The submission relies on this validator.
    Own,
    /// It is overdue at that validator.
    Test(ValidatorId),
    /// This validator is a suspect.
    Probe,
    /// This validator is compared with the failover validator for that one.
    Review(ValidatorId),
}

/// A submission that has been sent, and has no answer yet.
pub(crate) struct Slot {
    pub id: Id,
    pub bytes: Bytes,
    pub sent_at: Duration,
    pub purpose: Purpose,
}

#[derive(Default)]
pub(crate) struct Stream {
    pub opened_at: Option<Duration>,
    /// The driver has been told to send, and has not yet found that nothing is left.
    pub is_sending: bool,
    /// Single copies, which go before the routes' queues.
    pub spares: VecDeque<(Id, Purpose)>,
    pub offers: VecDeque<Id>,
    /// By number.
    pub slots: BTreeMap<u64, Slot>,
    /// No free submission relies on a slot before this one.
    pub relied_on_from: u64,
    pub next_number: u64,
    pub unanswered_bytes: usize,
    sent_bytes: u64,
    /// None before the first message.
    credit: Option<u64>,
    /// When a slot was last added while there was none.
    debt_since: Duration,
    /// The shortest wait for a first sign of life. There is none until the validator has shown that it sends pulses.
    pub round_trip: Option<Duration>,
    pub is_draining: bool,
    sweep_at_entries: usize,
}

impl Stream {
    pub fn has_spoken(&self) -> bool {
        self.credit.is_some()
    }

    /// Since when the validator has had to send pulses, if it has to.
    pub fn owes_since(&self) -> Option<Duration> {
        match self.has_spoken() {
            true => Some(self.debt_since).filter(|_| self.round_trip.is_some() && !self.slots.is_empty()),
            false => self.opened_at,
        }
    }

    /// A stream that is owed nothing always has some, so a large submission cannot be stuck.
    pub fn has_credit(&self) -> bool {
        match self.credit {
            _ if self.slots.is_empty() && self.has_spoken() => true,
            None => self.sent_bytes < FIRST_CREDIT_BYTES,
            Some(0) => self.unanswered_bytes < UNCREDITED_WINDOW_BYTES,
            Some(credit) => self.sent_bytes < credit.max(FIRST_CREDIT_BYTES),
        }
    }

    pub fn hear(&mut self, now: Duration, signs: Signs) {
        self.credit = self.credit.max(Some(signs.credit));
        self.is_draining |= signs.is_draining;
        let since = |start: Duration| now.saturating_sub(start);
        self.round_trip = self.round_trip.or(self.opened_at.filter(|_| signs.is_pulse).map(since));
        if let Some(shortest) = self.round_trip.as_mut().filter(|_| !self.slots.is_empty()) {
            *shortest = since(self.debt_since).min(*shortest);
        }
    }

    /// Returns the slot's number.
    pub fn add(&mut self, slot: Slot) -> u64 {
        if self.slots.is_empty() {
            self.debt_since = slot.sent_at;
        }
        self.sent_bytes += slot.bytes.len() as u64;
        self.unanswered_bytes += slot.bytes.len();
        self.slots.insert(self.next_number, slot);
        self.next_number += 1;
        self.next_number - 1
    }

    pub fn remove(&mut self, number: u64) -> Option<Slot> {
        self.slots.remove(&number).inspect(|slot| self.unanswered_bytes -= slot.bytes.len())
    }

    /// Forgets copies that nobody waits for, or a validator that never answers would make them pile up. Returns whether a probe
    /// was among them.
    pub fn sweep(&mut self, now: Duration, is_open: impl Fn(Id) -> bool) -> bool {
        self.spares.retain(|(id, _)| is_open(*id));
        while self.offers.pop_front_if(|id| !is_open(*id)).is_some() {}
        let is_stale = |slot: &Slot| slot.sent_at + COPY_MEMORY < now && !is_open(slot.id);
        let is_thorough = self.slots.len() >= self.sweep_at_entries;
        let looked_at = self.slots.iter().take_while(|(_, slot)| is_thorough || is_stale(slot));
        let stale = Vec::from_iter(looked_at.filter(|(_, slot)| is_stale(slot)).map(|(number, _)| *number));
        let purposes = stale.into_iter().filter_map(|number| self.remove(number)).map(|slot| slot.purpose);
        let probes = purposes.filter(|purpose| *purpose == Purpose::Probe).count();
        if is_thorough {
            self.sweep_at_entries = SWEEP_ENTRIES_MIN.max(2 * self.slots.len());
        }
        probes > 0
    }
}
