//! Bounds what an author can have the relays carry that leads to no commit.

use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_types::Time;

use crate::budget::PINNED_BYTES_MAX;
use crate::wire::DISPERSED_BYTES_MIN;

/// The leader may disperse this much a second beyond what commits, and two full pipelines at once.
const IDLE_BYTES_PER_SECOND: f64 = 1e6;
const IDLE_BYTES_MAX: usize = 2 * PINNED_BYTES_MAX;
/// Any other author pays so many times as much, since all who lie can disperse at once.
const ORIGINS_WEIGHT: u32 = 3;
/// What a payload counts for beside its bytes, here and in memory.
pub const PAYLOAD_COST_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, Default)]
pub struct Ration {
    debt: Debt,
    pub is_leaders: bool,
}

fn leaders_price(bytes: usize) -> Duration {
    Duration::from_secs_f64((bytes + PAYLOAD_COST_BYTES) as f64 / IDLE_BYTES_PER_SECOND)
}

impl Ration {
    fn price(&self, bytes: usize) -> Duration {
        leaders_price(bytes) * if self.is_leaders { 1 } else { ORIGINS_WEIGHT }
    }

    pub fn is_used_up(&self, now: Time) -> bool {
        self.debt.owed(now) > leaders_price(IDLE_BYTES_MAX)
    }

    /// For the author itself. It leaves slack, as its peers see commits at other times.
    pub fn is_ample(&self, now: Time) -> bool {
        self.debt.owed(now) < leaders_price(IDLE_BYTES_MAX / 4 * 3)
    }

    pub fn charge(&mut self, now: Time, payload_bytes: usize) {
        self.debt.charge(now, self.price(payload_bytes));
    }

    /// An origin also pays for each serial that it uses. A tiny payload costs a packet for everybody, and so does the
    /// asking for one that was never dispersed.
    pub fn charge_serials(&mut self, now: Time, count: u32) {
        if !self.is_leaders {
            self.debt.charge(now, self.price(DISPERSED_BYTES_MIN / 2) * count);
        }
    }

    /// A payload holds more than its batches, and some are lost, so a commit pays for twice its own size.
    pub fn note_commit(&mut self, bytes: usize) {
        self.debt.forgive(self.price(bytes) * 2);
    }
}
