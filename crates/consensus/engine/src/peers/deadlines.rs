//! The block times from which the open deadlines were counted.
//!
//! A header gives only the first deadline. So a hold or deal that ends after an older one is counted like that one.

use switchyard_types::Timestamp;

use super::clock::is_past;
use crate::tuning::CLOCK_LEAP_MAX;

/// It stands for some holds and deals, none of which ends sooner.
pub struct Deadline {
    pub time: Timestamp,
    /// The time of the block that set it, or of the newest at this start. It is an offset, so it runs on.
    pub counted_from: i64,
}

/// Each ends sooner than the one before, and was set after block time had leapt. Without a leap there is one at most.
#[derive(Default)]
pub struct Deadlines(Vec<Deadline>);

impl Deadlines {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Deadline> {
        self.0.iter()
    }

    pub fn count_from_at_most(&mut self, offset: i64) {
        self.0.iter_mut().for_each(|deadline| deadline.counted_from = deadline.counted_from.min(offset));
    }

    /// Takes the first deadline that is `due` after a block, whose time has the offset `shown`.
    pub fn note_block(&mut self, due: Option<Timestamp>, shown: i64) {
        let Some(time) = due else { return self.0.clear() };
        let is_joined =
            |older: &Deadline| older.time <= time || !is_past(older.counted_from, shown, CLOCK_LEAP_MAX);
        let first_joined = self.0.iter().position(is_joined).unwrap_or(self.0.len());
        // A block that comes late, as in catching up, does not lower the time from which older deadlines count.
        let counted_from = self.0.get(first_joined).map_or(shown, |older| older.counted_from);
        self.0.truncate(first_joined);
        self.0.push(Deadline { time, counted_from });
    }
}
