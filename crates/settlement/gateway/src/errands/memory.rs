//! The memory of errands. A share for every peer would be too small for a long answer, but honest peers soon give theirs back.
//! So the pool has one share more than there can be liars. A longer message borrows from a spare room, which liars can fill.

use std::sync::Arc;

use switchyard_door::{Allowance, Charge};

use super::Liars;
use crate::limits::{ERRAND_PART_OVERHEAD_BYTES, ERRAND_POOL_TENTHS, ERRAND_SPARE_TENTHS};

pub type Held = Vec<Charge>;

#[derive(Clone)]
pub struct Share {
    own: Arc<Allowance>,
    pool: Arc<Allowance>,
    pool_bytes: usize,
    liars: Liars,
    spare: Arc<Allowance>,
    room: Arc<Allowance>,
}

impl Share {
    /// One validator's, out of the empty `room` of the connections.
    pub fn first(room: &Arc<Allowance>, liars: Liars) -> Self {
        let [pool, spare] = [ERRAND_POOL_TENTHS, ERRAND_SPARE_TENTHS]
            .map(|tenths| Allowance::new(room.free_bytes() / 10 * tenths));
        let pool_bytes = pool.free_bytes();
        Self { own: Allowance::new(pool_bytes), pool, pool_bytes, liars, spare, room: room.clone() }
    }

    /// Another validator's.
    pub fn another(&self) -> Self {
        Self { own: Allowance::new(self.pool_bytes), ..self.clone() }
    }

    pub fn hold(&self, bytes: usize) -> Option<Held> {
        let take = |all: &[&Arc<Allowance>]| -> Option<Held> {
            all.iter().map(|allowance| allowance.take(bytes + ERRAND_PART_OVERHEAD_BYTES)).collect()
        };
        let is_fair = |_: &Held| self.own.held_bytes() <= self.pool_bytes / (self.liars.count() + 1);
        let from_pool = |own: Held| Some(own.into_iter().chain(take(&[&self.pool, &self.room])?).collect());
        take(&[&self.own]).filter(is_fair).and_then(from_pool).or_else(|| take(&[&self.spare, &self.room]))
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::Committee;

    use super::*;

    fn fits_beside_16_greedy_liars(founders: usize, bytes: usize) -> bool {
        let liars = Liars::among(Committee::new(founders));
        let first = Share::first(&Allowance::new(16 << 20), liars.clone());
        let shares = Vec::from_iter((0..49).map(|_| first.another()));
        liars.reseat(Committee::new(49));
        let _held = Vec::from_iter(shares[..16].iter().flat_map(|liar| std::iter::from_fn(|| liar.hold(0))));
        shares[48].hold(bytes).is_some()
    }

    #[test]
    fn liars_leave_room_for_the_longest_question_or_page() {
        assert!([49, 4].into_iter().all(|founders| fits_beside_16_greedy_liars(founders, 280 << 10)));
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "the liars hold its room")]
    fn liars_leave_room_for_any_answer() {
        assert!(fits_beside_16_greedy_liars(49, 1 << 20), "the liars hold its room");
    }
}
