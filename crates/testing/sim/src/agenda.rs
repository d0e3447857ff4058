//! The virtual clock: what is due, and when.

use std::collections::BTreeMap;

use switchyard_types::Time;

/// Entries due at the same time come out in the order in which they went in.
pub struct Agenda<T> {
    now: Time,
    added: u64,
    entries: BTreeMap<(Time, u64), T>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { now: Time(0), added: 0, entries: BTreeMap::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn at(&mut self, time: Time, entry: T) {
        self.added += 1;
        self.entries.insert((time.max(self.now), self.added), entry);
    }

    pub fn next_time(&self) -> Option<Time> {
        self.entries.first_key_value().map(|((time, _), _)| *time)
    }

    /// Moves the clock to the next entry, or to `limit` if none is due by then.
    pub fn advance(&mut self, limit: Time) -> Option<T> {
        let due = self.entries.first_entry().filter(|entry| entry.key().0 <= limit);
        self.now = due.as_ref().map_or(limit.max(self.now), |entry| entry.key().0);
        due.map(|entry| entry.remove())
    }
}
