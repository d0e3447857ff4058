//! The room that a busy origin may borrow beyond its share of the pool.
//!
//! An origin's batches stay unproposed for a round trip to the leader, so an equal share would cap its rate. But a leader
//! owes only what a quorum holds, so the bound on a censor's delay needs room at every peer for all that an origin admits.
//!
//! 1. An origin *earns* as many bytes as it had among the last [`EARNING_BYTES`] that were committed.
//! 2. It gets *leases* on that much room, if so much is free. No room is leased twice. From version 5 on, each earned byte
//!    stands for [`GAIN`] bytes of room, and an origin gets further leases only while more are left for others.
//! 3. It admits payments only for room that it has both earned and leased.
//! 4. A lease ends a payment's lifetime after it was last earned. So a leader can stop an origin from admitting more, but
//!    cannot take the room of what it has admitted.
//!
//! Every validator works this out from the same chain and its times, so the origin knows what its peers will take.
//! A restart does not read those commits again, so the checkpoint lists the peers' leases.

use std::collections::VecDeque;

use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::{BatchRef, Committee, FormatVersion, Timestamp, ValidatorId};

use super::pool::cost;
use crate::budget::{LENT_BYTES_MAX, LENT_BYTES_SINCE_V5};

/// All that can be leased, in earned bytes.
const ROOM_BYTES: usize = LENT_BYTES_MAX - LENT_BYTES_SINCE_V5;
/// Earning takes under half a second of a heavy load. A backlog needs room for twice an origin's rate, on a slow way to the leader.
const GAIN: usize = LENT_BYTES_MAX / ROOM_BYTES;
/// Half of the room, so that the other half is free for those who take over the clients of failed origins.
const EARNING_BYTES: usize = ROOM_BYTES / 2;
/// A busy origin has earned at least one part in so many.
const BUSY_ORIGINS_MAX: usize = 8;
/// An origin that has earned less than one lease gets none, since its share is enough for so small a part of the load.
const LEASE_BYTES: usize = 512 << 10;
/// An origin then admits no more than fits a leader's pipeline, so one commit can serve the whole of a censored queue.
const LEASES_PER_ORIGIN_MAX: usize = 8;
/// Each lease that an origin has keeps so many free for others. Two busy members and their first failover validators would otherwise
/// take them all for a minute, and a third failover validator could carry only a part of its load.
const KEPT_LEASES_PER_RANK: usize = 2;

struct Lease {
    origin: ValidatorId,
    /// Its place among its origin's leases, of which the last end first.
    rank: usize,
    earned: Timestamp,
}

pub struct Credit {
    /// Each batch's origin and cost, oldest first.
    committed: VecDeque<(ValidatorId, u32)>,
    earned_bytes: Vec<usize>,
    bytes: usize,
    leases: Vec<Lease>,
    time: Timestamp,
    gain: usize,
}

fn leases_for(earned_bytes: usize) -> usize {
    if earned_bytes < LEASE_BYTES { 0 } else { earned_bytes.div_ceil(LEASE_BYTES).min(LEASES_PER_ORIGIN_MAX) }
}

impl Credit {
    pub fn new(committee: Committee) -> Self {
        let (committed, bytes, leases) = Default::default();
        let earned_bytes = vec![0; committee.numbers()];
        Self { committed, earned_bytes, bytes, leases, time: Timestamp(0), gain: 1 }
    }

    /// Takes the active `version`. Before version 5, peers may run a release that has less room.
    pub fn follow(&mut self, version: FormatVersion) {
        self.gain = if version >= FormatVersion::V5 { GAIN } else { 1 };
    }

    /// What all origins together may have beyond their shares.
    pub fn lent_bytes_max(&self) -> usize {
        ROOM_BYTES * self.gain
    }

    /// Rule 4. Call it with the `time` of each committed proposal, before its batches are noted.
    pub fn pass_time(&mut self, time: Timestamp) {
        self.time = self.time.max(time);
        self.leases.retain_mut(|lease| {
            if lease.rank < leases_for(self.earned_bytes[lease.origin.index()]) {
                lease.earned = self.time;
            }
            self.time - lease.earned <= ID_EARLY_MAX + ID_LATE_MAX
        });
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.earned_bytes.resize_with(committee.numbers(), Default::default);
    }

    /// Rules 1 and 2.
    pub fn note_commit(&mut self, BatchRef { id, source }: BatchRef) {
        // A proposal that an older release certified may name a stranger.
        let Some(earned) = self.earned_bytes.get_mut(source.index()) else { return };
        *earned += cost(id);
        self.bytes += cost(id);
        self.committed.push_back((source, cost(id) as u32));
        while let Some((origin, bytes)) = self.committed.pop_front_if(|_| self.bytes > EARNING_BYTES) {
            self.earned_bytes[origin.index()] -= bytes as usize;
            self.bytes -= bytes as usize;
        }
        let wanted = self.leases_of(source)..leases_for(self.earned_bytes[source.index()]);
        let free = (1..=ROOM_BYTES / LEASE_BYTES - self.leases.len()).rev();
        let kept_per_rank = if self.gain > 1 { KEPT_LEASES_PER_RANK } else { 0 };
        let granted =
            wanted.zip(free).map_while(|(rank, free)| (free > kept_per_rank * rank).then_some(rank));
        self.leases.extend(granted.map(|rank| Lease { origin: source, rank, earned: self.time }));
    }

    /// The origin of each lease but for those of `me`, who admits nothing before it has earned them again.
    pub fn lessees(&self, me: ValidatorId) -> Vec<ValidatorId> {
        self.leases.iter().map(|lease| lease.origin).filter(|origin| *origin != me).collect()
    }

    /// Takes the [`Self::lessees`] from before a restart, as if they had last earned their leases at that `time`.
    pub fn restore(&mut self, lessees: Vec<ValidatorId>, time: Timestamp) {
        for origin in lessees.into_iter().filter(|origin| origin.index() < self.earned_bytes.len()) {
            self.leases.push(Lease { origin, rank: self.leases_of(origin), earned: time });
        }
    }

    fn leases_of(&self, origin: ValidatorId) -> usize {
        self.leases.iter().filter(|lease| lease.origin == origin).count()
    }

    /// What every validator takes from `origin` beyond its share.
    pub fn leased_bytes(&self, origin: ValidatorId) -> usize {
        self.leases_of(origin) * LEASE_BYTES * self.gain
    }

    /// Rule 3: what `origin` may fill beyond its share.
    pub fn usable_bytes(&self, origin: ValidatorId) -> usize {
        self.leased_bytes(origin).min(self.earned_bytes[origin.index()] * self.gain)
    }

    pub fn is_busy(&self, origin: ValidatorId) -> bool {
        self.earned_bytes[origin.index()] >= EARNING_BYTES / BUSY_ORIGINS_MAX
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use switchyard_types::{Batch, Time};

    use super::*;
    use crate::mempool::pool::{Arrival, Pool};

    const SHARE_BYTES: usize = 1 << 20;

    fn batch(number: u32) -> Batch {
        Batch::new(number.to_le_bytes().repeat(25_000).into()).unwrap()
    }

    const LIFETIME: Duration = ID_EARLY_MAX.saturating_add(ID_LATE_MAX);

    /// Commits so many batches of `origin` at that time, and returns how many more of its batches the pool then takes.
    fn fill_after(pool: &mut Pool, since_start: Duration, commits: usize, origin: u16) -> usize {
        let (id, source) = (batch(0).id(), ValidatorId(origin));
        for _ in 0..commits {
            pool.credit.pass_time(Timestamp(0) + since_start);
            pool.credit.note_commit(BatchRef { id, source });
        }
        let batches = (1000 * u32::from(origin) + pool.queue(source).count() as u32..).map(batch);
        batches.take_while(|batch| pool.add(Time(0), batch.clone(), Some(source)) == Arrival::New).count()
    }

    #[test]
    fn credit_follows_the_commits_and_all_loans_together_stay_within_their_room() {
        let pool = &mut Pool::new(ValidatorId(0), Committee::new(7), SHARE_BYTES);
        let mut fill = |(commits, origin)| fill_after(pool, Duration::ZERO, commits, origin);
        assert_eq!([(0, 1), (30, 1), (0, 2)].map(&mut fill), [10, 31, 10]);
        assert_eq!([(200, 1), (200, 2), (200, 3), (200, 4), (200, 5)].map(fill), [11, 42, 52, 52, 10]);
        assert_eq!(fill_after(pool, LIFETIME, 1, 5), 0, "a lease has ended before its payments");
        assert_eq!(pool.credit.usable_bytes(ValidatorId(5)), 0, "it admits what its peers have no room for");
        assert_eq!(fill_after(pool, LIFETIME + crate::ms(1), 1, 5), 42, "a loan has outlasted its credit");
        assert!(pool.loose_bytes() <= 5 * SHARE_BYTES + ROOM_BYTES);
        assert_eq!([1, 5].map(|origin| pool.credit.is_busy(ValidatorId(origin))), [false, true]);
    }

    #[test]
    fn version_5_triples_each_lease_and_all_loans_together_stay_within_their_room() {
        let pool = &mut Pool::new(ValidatorId(0), Committee::new(7), SHARE_BYTES);
        pool.credit.follow(FormatVersion::V4);
        assert_eq!(fill_after(pool, Duration::ZERO, 200, 1), 52);
        pool.credit.follow(FormatVersion::V5);
        let fill = |origin| fill_after(pool, Duration::ZERO, 200, origin);
        assert_eq!([1, 2, 3, 4, 5].map(fill), [135 - 52, 135, 104, 73, 41]);
        assert!(pool.loose_bytes() <= 5 * SHARE_BYTES + LENT_BYTES_MAX);
    }

    #[test]
    fn the_fourth_failover_validator_of_a_minute_still_gets_room_and_no_room_is_leased_twice() {
        let (mut credit, id) = (Credit::new(Committee::new(49)), batch(0).id());
        credit.follow(FormatVersion::V5);
        let earn = |source| {
            (0..100).for_each(|_| credit.note_commit(BatchRef { id, source }));
            credit.usable_bytes(source)
        };
        let rooms = Vec::from_iter((0..49).map(ValidatorId).map(earn));
        assert!(rooms[..6].iter().all(|bytes| *bytes >= 3 << 20), "{rooms:?}");
        assert_eq!(rooms.iter().sum::<usize>(), LENT_BYTES_MAX);
    }

    #[test]
    fn a_failed_view_gives_a_busy_origins_batches_back_although_its_room_has_filled_meanwhile() {
        let pool = &mut Pool::new(ValidatorId(0), Committee::new(7), SHARE_BYTES);
        for (commits, origin, kept) in [(100, 1, 30), (0, 2, 0)] {
            let proposed = Vec::from_iter((100 * origin..).map(batch).take(30));
            for batch in &proposed {
                pool.pin(batch.id());
                pool.add(Time(0), batch.clone(), Some(ValidatorId(origin as u16)));
            }
            fill_after(pool, Duration::ZERO, commits, origin as u16);
            proposed.iter().for_each(|batch| pool.unpin(batch.id()));
            assert_eq!(proposed.iter().filter(|batch| pool.get(batch.id()).is_some()).count(), kept);
        }
    }

    #[test]
    fn those_who_take_over_from_two_busy_origins_get_as_much_room_at_once() {
        let (mut credit, id) = (Credit::new(Committee::new(49)), batch(0).id());
        for pair in [[1, 2], [3, 4]] {
            for light in (5..49).cycle().take(200) {
                let sources = pair.into_iter().chain(pair).chain([light]).map(ValidatorId);
                sources.for_each(|source| credit.note_commit(BatchRef { id, source }));
            }
            assert!(pair.iter().all(|&origin| credit.usable_bytes(ValidatorId(origin)) > 3 << 20));
        }
    }

    #[test]
    fn liars_that_fill_all_the_room_they_can_earn_leave_that_of_an_admitted_queue() {
        let pool = &mut Pool::new(ValidatorId(0), Committee::new(49), SHARE_BYTES);
        let honest = BatchRef { id: batch(0).id(), source: ValidatorId(1) };
        (0..100).for_each(|_| pool.credit.note_commit(honest));
        (2..18).for_each(|liar| _ = fill_after(pool, LIFETIME / 17 * liar.into(), 100, liar));
        assert_eq!(fill_after(pool, LIFETIME, 0, 1), 52);
    }

    /// The leader owes only what a quorum holds, so it could serve a queue that did not fit one share at a time.
    #[test]
    fn a_censor_that_commits_others_batches_leaves_the_room_of_a_busy_origins_queue() {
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
