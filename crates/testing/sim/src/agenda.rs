//! The virtual clock: what is due, and when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use switchyard_types::Time;

/// Entries due at the same time come out in the order in which they went in.
pub struct Agenda<T> {
    now: Time,
    added: u64,
    /// Each entry's time and number, and its slot. Entries are large, so they stay put while these are sorted.
    order: BinaryHeap<Reverse<(u128, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { now: Time(0), added: 0, order: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn at(&mut self, time: Time, entry: T) {
        self.added += 1;
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(entry);
        self.order.push(Reverse((u128::from(time.max(self.now).0) << 64 | u128::from(self.added), slot)));
    }

    pub fn next_time(&self) -> Option<Time> {
        self.order.peek().map(|Reverse((key, _))| Time((key >> 64) as u64))
    }

    /// Moves the clock to the next entry, or to `limit` if none is due by then.
    pub fn advance(&mut self, limit: Time) -> Option<T> {
        let due = self.next_time().filter(|time| *time <= limit);
        self.now = due.unwrap_or(limit.max(self.now));
        let Reverse((_, slot)) = due.and_then(|_| self.order.pop())?;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}
