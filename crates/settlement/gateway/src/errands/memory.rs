//! The memory of errands. A share for every peer would be too small for a long answer, but honest peers soon give theirs back.
//! So the pool has one share more than there can be liars. A longer message borrows from a spare room, which liars can fill.

use std::sync::Arc;

use switchyard_door::{Allowance, Charge};
use switchyard_types::Committee;

use crate::limits::{ERRAND_PART_OVERHEAD_BYTES, ERRAND_POOL_TENTHS, ERRAND_SPARE_TENTHS};

pub type Held = Vec<Charge>;

#[derive(Clone)]
pub struct Share {
    own: Arc<Allowance>,
    pool: Arc<Allowance>,
    spare: Arc<Allowance>,
    room: Arc<Allowance>,
}

impl Share {
    /// One validator's, out of the empty `room` of the connections.
    pub fn first(room: &Arc<Allowance>, committee: Committee) -> Self {
        let [pool, spare] = [ERRAND_POOL_TENTHS, ERRAND_SPARE_TENTHS]
            .map(|tenths| Allowance::new(room.free_bytes() / 10 * tenths));
        let bytes = pool.free_bytes() / (committee.liars_max() + 1);
        Self { own: Allowance::new(bytes), pool, spare, room: room.clone() }
    }

    /// Another validator's, as large as this unused one.
    pub fn another(&self) -> Self {
        Self { own: Allowance::new(self.own.free_bytes()), ..self.clone() }
    }

    pub fn hold(&self, bytes: usize) -> Option<Held> {
        let take = |all: &[&Arc<Allowance>]| -> Option<Held> {
            all.iter().map(|allowance| allowance.take(bytes + ERRAND_PART_OVERHEAD_BYTES)).collect()
        };
        take(&[&self.own, &self.pool, &self.room]).or_else(|| take(&[&self.spare, &self.room]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fits_beside_16_greedy_liars(bytes: usize) -> bool {
        let first = Share::first(&Allowance::new(16 << 20), Committee::new(49));
        let shares = Vec::from_iter((0..49).map(|_| first.another()));
        let _held = Vec::from_iter(shares[..16].iter().flat_map(|liar| std::iter::from_fn(|| liar.hold(0))));
        shares[48].hold(bytes).is_some()
    }

    #[test]
    fn liars_leave_room_for_the_longest_question_or_page() {
        assert!(fits_beside_16_greedy_liars(280 << 10));
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "the liars hold its room")]
    fn liars_leave_room_for_any_answer() {
        assert!(fits_beside_16_greedy_liars(1 << 20), "the liars hold its room");
    }
}
