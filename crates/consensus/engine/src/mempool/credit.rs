//! The room that a busy origin may borrow beyond its share of the pool.
//!
//! An origin's batches stay unproposed for a round trip to the leader, so an equal share would cap its rate. It may
//! borrow as many bytes as it had among the last [`LENT_BYTES_MAX`] that were committed. Every validator works that out
//! from the same chain, so the origin knows what its peers will take.

use std::collections::VecDeque;

use switchyard_types::{BatchRef, Committee, ValidatorId};

use super::pool::cost;
use crate::budget::LENT_BYTES_MAX;

/// A busy origin has at least one part in so many of the credit.
const BUSY_ORIGINS_MAX: usize = 8;

pub struct Credit {
    /// Each batch's origin and cost, oldest first.
    committed: VecDeque<(ValidatorId, u32)>,
    bytes_of: Vec<usize>,
    bytes: usize,
}

impl Credit {
    pub fn new(committee: Committee) -> Self {
        Self { committed: VecDeque::new(), bytes_of: vec![0; committee.numbers()], bytes: 0 }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.bytes_of.resize_with(committee.numbers(), Default::default);
    }

    pub fn note_commit(&mut self, BatchRef { id, source }: BatchRef) {
        // A proposal that an older release certified may name a stranger.
        let Some(earned) = self.bytes_of.get_mut(source.index()) else { return };
        *earned += cost(id);
        self.bytes += cost(id);
        self.committed.push_back((source, cost(id) as u32));
        while let Some((origin, bytes)) = self.committed.pop_front_if(|_| self.bytes > LENT_BYTES_MAX) {
            self.bytes_of[origin.index()] -= bytes as usize;
            self.bytes -= bytes as usize;
        }
    }

    pub fn bytes_of(&self, origin: ValidatorId) -> usize {
        self.bytes_of[origin.index()]
    }

    pub fn is_busy(&self, origin: ValidatorId) -> bool {
        self.bytes_of(origin) >= LENT_BYTES_MAX / BUSY_ORIGINS_MAX
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{Batch, Time};

    use super::*;
    use crate::mempool::pool::{Arrival, Pool};

    const SHARE_BYTES: usize = 1 << 20;

    fn batch(number: u32) -> Batch {
        Batch::new(number.to_le_bytes().repeat(25_000).into()).unwrap()
    }

    #[test]
    fn credit_follows_the_commits_and_all_loans_together_stay_within_their_room() {
        let mut pool = Pool::new(ValidatorId(0), Committee::new(4), SHARE_BYTES);
        let mut batches = (0..).map(batch);
        let id = batches.next().unwrap().id();
        let mut fill_after = |commits: usize, origin: u16| {
            let source = ValidatorId(origin);
            (0..commits).for_each(|_| pool.credit.note_commit(BatchRef { id, source }));
            let arrivals = batches.by_ref().map(|batch| pool.add(Time(0), batch, Some(source)));
            arrivals.take_while(|arrival| *arrival == Arrival::New).count()
        };
        assert_eq!([fill_after(0, 1), fill_after(30, 1), fill_after(0, 2)], [10, 30, 10]);
        assert_eq!(fill_after(200, 3), 10 + 83, "a loan has outlasted its credit");
        assert!(pool.loose_bytes() <= 3 * SHARE_BYTES + LENT_BYTES_MAX);
        assert_eq!([1, 3].map(|origin| pool.credit.is_busy(ValidatorId(origin))), [false, true]);
    }

    /// A known issue. The leader owes only what a quorum holds, so it can serve such a queue one share at a time.
    #[test]
    #[should_panic(expected = "the queue no longer fits")]
    fn known_bug_a_censor_that_commits_others_batches_takes_the_room_of_a_busy_origins_queue() {
        let [origin, other] = [1, 2].map(ValidatorId);
        let [mut own, mut peers] =
            [origin, ValidatorId(0)].map(|me| Pool::new(me, Committee::new(4), SHARE_BYTES));
        let commit_all_for = |source, pool: &mut Pool| {
            (0..100).for_each(|_| pool.credit.note_commit(BatchRef { id: batch(0).id(), source }))
        };
        commit_all_for(origin, &mut own);
        [origin, other].into_iter().for_each(|source| commit_all_for(source, &mut peers));
        for queued in (0..(own.own_room_bytes() / cost(batch(0).id())) as u32).map(batch) {
            assert_eq!(peers.add(Time(0), queued, Some(origin)), Arrival::New, "the queue no longer fits");
        }
    }
}
