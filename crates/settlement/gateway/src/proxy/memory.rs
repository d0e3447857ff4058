//! The memory of proxied requests. A share for every peer would be too small for a long answer, but honest peers soon give theirs back.
//! So the pool has one share more than there can be liars. A longer message borrows from a [spare room](super::spare).

use std::sync::Arc;

use switchyard_limits::{Allowance, Charge};
use tokio::sync::Notify;

use super::Liars;
use super::spare::{Loan, Spare};
use crate::limits::{PROXY_PART_OVERHEAD_BYTES, PROXY_POOL_TENTHS, PROXY_SPARE_TENTHS};

pub type Held = (Vec<Charge>, Option<Loan>);

#[derive(Clone)]
pub struct Share {
    own: Arc<Allowance>,
    pool: Arc<Allowance>,
    pool_bytes: usize,
    liars: Liars,
    spare: Arc<Spare>,
    room: Arc<Allowance>,
    recall: Arc<Notify>,
}

impl Share {
    /// One validator's, out of the empty `room` of the connections.
    pub fn first(room: &Arc<Allowance>, liars: Liars) -> Self {
        let [pool_bytes, spare_bytes] =
            [PROXY_POOL_TENTHS, PROXY_SPARE_TENTHS].map(|tenths| room.free_bytes() / 10 * tenths);
        let ([own, pool], spare) = ([pool_bytes; 2].map(Allowance::new), Spare::new(spare_bytes, room));
        Self { own, pool, pool_bytes, liars, spare, room: room.clone(), recall: Arc::default() }
    }

    /// Another validator's.
    pub fn another(&self) -> Self {
        Self { own: Allowance::new(self.pool_bytes), ..self.for_exchange() }
    }

    /// The same validator's, with loans of its own.
    pub fn for_exchange(&self) -> Self {
        Self { recall: Arc::default(), ..self.clone() }
    }

    pub fn hold(&self, bytes: usize) -> Option<Held> {
        let bytes = bytes + PROXY_PART_OVERHEAD_BYTES;
        let is_fair = |_: &Charge| self.own.held_bytes() <= self.pool_bytes / (self.liars.count() + 1);
        let from_pool = |own| Some((vec![own, self.pool.take(bytes)?, self.room.take(bytes)?], None));
        let peer = Arc::as_ptr(&self.own).addr();
        let borrow = || Some((Vec::new(), Some(self.spare.lend(peer, bytes, &self.recall)?)));
        self.own.take(bytes).filter(is_fair).and_then(from_pool).or_else(borrow)
    }

    /// Drops `work`, with all that it holds, as soon as one of the loans is recalled.
    pub async fn unless_recalled<T>(self, work: impl Future<Output = Option<T>>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.recall.notified() => None,
            done = work => done,
        }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::Committee;

    use super::*;
    use crate::limits::{PROXY_PIECE_BYTES, PROXY_TURN};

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

    #[test]
    fn liars_leave_room_for_any_answer() {
        assert!(fits_beside_16_greedy_liars(49, 1 << 20), "the liars hold its room");
    }

    #[tokio::test(start_paused = true)]
    async fn liars_that_borrow_whenever_they_can_spoil_long_answers_only_for_a_turn_each() {
        let first = Share::first(&Allowance::new(16 << 20), Liars::among(Committee::new(49)));
        let (liars, mut hoard) = ([(); 16].map(|()| first.another()), Vec::new());
        let is_kept = async |share: &Share| share.clone().unless_recalled(async { Some(()) }).await.is_some();
        // Its first loan puts it in the line before the liars come, so they all get ahead of it.
        drop(first.hold(1 << 20));
        let mut arrivals = Vec::new();
        for _ in 0..2 * liars.len() {
            let (answer, mut pieces) = (first.for_exchange(), Vec::new());
            for _ in 0..(1 << 20) / PROXY_PIECE_BYTES {
                pieces.push(answer.hold(PROXY_PIECE_BYTES));
                hoard.extend(
                    liars.iter().flat_map(|liar| std::iter::from_fn(|| liar.hold(PROXY_PIECE_BYTES))),
                );
            }
            arrivals.push(pieces.into_iter().all(|piece| piece.is_some()) && is_kept(&answer).await);
            tokio::time::advance(PROXY_TURN).await;
        }
        assert_eq!(arrivals, [[false; 16], [true; 16]].concat());
        assert!(!is_kept(&liars[0]).await);
    }
}
