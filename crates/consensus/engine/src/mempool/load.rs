//! How heavy the load is, by what has lately been committed.

use std::time::Duration;

use switchyard_types::{Committee, Time};

use crate::peers::crowd;

const MEMORY: Duration = Duration::from_secs(1);
/// About 45,000 transfers a second.
const HEAVY_BYTES_PER_SECOND: f64 = 6.5e6;

/// The bytes a second that have lately been committed.
#[derive(Default)]
pub struct Load {
    last_commit: Time,
    all: f64,
    own: f64,
}

impl Load {
    pub fn commit(&mut self, now: Time, all_bytes: usize, own_bytes: usize) {
        let fading = self.fading(now);
        let add = |rate: f64, bytes: usize| rate * fading + bytes as f64 / MEMORY.as_secs_f64();
        (self.last_commit, self.all, self.own) = (now, add(self.all, all_bytes), add(self.own, own_bytes));
    }

    fn fading(&self, now: Time) -> f64 {
        (-(now - self.last_commit).div_duration_f64(MEMORY)).exp()
    }

    /// The load as a multiple of a heavy one.
    pub fn weight(&self, now: Time) -> f64 {
        self.all * self.fading(now) / HEAVY_BYTES_PER_SECOND
    }

    /// Whether a change of leader would cost little, as there is little to send again, and to few.
    pub fn is_slight(&self, now: Time, committee: Committee) -> bool {
        crowd(committee) == 0 && self.weight(now) * (committee.size() as f64) < 1.0
    }

    pub fn bytes_per_own_byte(&self) -> usize {
        ((self.all + 1.0) / (self.own + 1.0)) as usize
    }

    /// Whether this validator gets at least half of an equal share of a heavy load. If its batches are late even so,
    /// the network is probably full, and the leader is not passing them over.
    pub fn is_served(&self, now: Time, committee: Committee) -> bool {
        self.weight(now) > 0.75 && self.own * 2.0 * committee.size() as f64 > self.all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_counts_as_served_only_with_its_share_of_a_heavy_load() {
        let is_served = |(all_bytes, own_bytes)| {
            let mut load = Load::default();
            load.commit(Time(0), all_bytes, own_bytes);
            load.is_served(Time(0), Committee::new(49))
        };
        let loads = [(14_000_000, 150_000), (14_000_000, 140_000), (2_800_000, 600_000)];
        assert_eq!(loads.map(is_served), [true, false, false]);
    }
}
