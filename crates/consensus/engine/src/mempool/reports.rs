//! Establishes which overdue batches the leader can be shown.
//!
//! Each list in a heartbeat holds all that its sender now reports, so no flood can push out a report that was made earlier.
//!
//! 1. An origin *reports* its oldest overdue batches, and so does each validator that holds one of those.
//! 2. The leader fetches and proposes a batch that more than f validators report, since an honest one holds it.
//! 3. A batch is *available* once a quorum reports it, or more than f call it available. For a batch in
//!    quarantine, rule 2 waits for that.
//! 4. The leader *owes* a batch while a quorum calls it available. More than f of those are honest and tell the
//!    leader the same, so rules 2 and 3 hold there, whatever liars say to whom.
//!
//! The same rules apply to the holdings in a [manifest](super::manifests), by which a long queue is reported.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_types::{
    BatchId, BatchRef, Committee, Digest, Height, Time, Timestamp, ValidatorId, ValidatorSet,
};

use super::Outlook;
use super::manifests::Manifests;
use crate::Map;
use crate::peers::heartbeat_interval;
use crate::tuning::TICK;
use crate::wire::{Holdings, Overdue, Request};

/// In one validator's list, and in all lists together, since every validator hears and counts them all.
const REPORTS_MAX: usize = 256;
const ALL_REPORTS_MAX: usize = 16 << 10;
/// Among more than 128 validators a list has no room for a batch of each. Then the origins that come first change
/// after so many heartbeats, which is enough for a report to go round three times.
const HEARTBEATS_PER_SHIFT: u32 = 8;
/// The leader first asks only so many for a batch, since each of them sends all of it.
const FIRST_ASKS: usize = 3;
/// For a larger batch it asks one holder, then those few, and only then more than can lie. A leader whose uplink is late
/// lacks many such batches, and all those copies would keep it late.
const COPIED_BYTES_MAX: u32 = 16 << 10;

/// How long an honest holder takes to send a leader a batch, from when the leader asks.
pub fn answer_time(round_trip: Duration) -> Duration {
    2 * round_trip + TICK
}

/// How long a leader may ask none but liars for an owed batch. Whoever judges the leader must allow for that.
pub fn asking_time(id: BatchId, round_trip: Duration) -> Duration {
    if id.bytes > COPIED_BYTES_MAX { 2 * answer_time(round_trip) } else { Duration::ZERO }
}

#[derive(Clone, Copy, Default)]
pub struct Count {
    pub holders: ValidatorSet,
    pub available_at: ValidatorSet,
}

impl Count {
    fn is_vouched(&self, outlook: &Outlook) -> bool {
        self.holders.len() > outlook.liars_max
    }

    fn is_available(&self, outlook: &Outlook) -> bool {
        self.holders.len() >= outlook.quorum || self.available_at.len() > outlook.liars_max
    }

    /// It is available, or would be with the leader's own report.
    fn is_urgent(&self, outlook: &Outlook) -> bool {
        self.is_available(outlook) || self.holders.len() + 1 == outlook.quorum
    }

    fn is_owed(&self, outlook: &Outlook) -> bool {
        self.available_at.len() >= outlook.quorum
    }

    /// Whom a leader should ask for what has this `digest`, beside those that it has `asked`. For what is urgent
    /// it asks more than can lie, if `most` allows. Near holders come first: what is owed has more honest holders than can be far.
    fn whom_to_ask(
        &self,
        digest: Digest,
        (asked, most): (ValidatorSet, usize),
        outlook: &Outlook,
    ) -> Vec<ValidatorId> {
        let sure = outlook.liars_max + 1;
        let wanted = if self.is_urgent(outlook) { sure } else { sure.min(FIRST_ASKS) };
        let mut holders: Vec<_> = self.holders.iter().collect();
        holders.sort_by_key(|&holder| {
            (
                !outlook.near.contains(holder),
                !asked.contains(holder),
                digest.0[holder.index() % digest.0.len()],
            )
        });
        holders.truncate(wanted.min(most));
        holders.retain(|&holder| !asked.contains(holder));
        holders
    }
}

type Key = (BatchId, ValidatorId);

pub struct Reports {
    committee: Committee,
    /// Each validator's newest list, and its height at the time.
    lists: Vec<(Vec<Overdue>, Height)>,
    /// Each count is beside the height after which its batch was committed, if it was.
    counts: Map<Key, (Option<Height>, Count)>,
    /// Whom this validator has lately asked for each batch, as leader, and when it first did.
    asked: Map<BatchId, (ValidatorSet, Time)>,
    pub manifests: Manifests,
}

impl Reports {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            lists: vec![Default::default(); committee.numbers()],
            counts: Map::default(),
            asked: Map::default(),
            manifests: Manifests::new(committee),
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        self.lists.resize_with(committee.numbers(), Default::default);
        self.manifests.reseat(committee);
    }

    fn list_len_max(&self) -> usize {
        REPORTS_MAX.min(ALL_REPORTS_MAX / self.committee.size())
    }

    /// An origin's place among all at this network `time`.
    fn place_of(&self, origin: ValidatorId, time: Timestamp) -> usize {
        let (size, room) = (self.committee.size(), self.list_len_max());
        let shift = heartbeat_interval(self.committee) * HEARTBEATS_PER_SHIFT;
        let shifts = (time.0 / shift.as_micros() as u64) as usize;
        let first = if room < size { shifts * (room - 1) % size } else { 0 };
        (self.committee.place_of(origin) + size - first) % size
    }

    /// For how many of `origin`'s batches the others' lists have room. Where that may be none, it must first have
    /// reported one itself, or all origins would find room at once.
    pub fn room_of(&self, origin: ValidatorId, time: Timestamp) -> usize {
        let room = self.list_len_max();
        if room >= self.committee.size() {
            return room;
        }
        let waiting = self.waiting_origins();
        let ahead = waiting.iter().filter(|&other| self.place_of(other, time) < self.place_of(origin, time));
        if waiting.contains(origin) && ahead.count() < room - 1 { (room / waiting.len()).max(1) } else { 0 }
    }

    /// Takes from each origin's list in turn, as many as a heartbeat holds. After itself, every validator begins with
    /// the same origins at one network `time`, so that their batches gather a quorum of reports.
    pub fn merge(
        &self,
        (me, time): (ValidatorId, Timestamp),
        by_origin: impl Iterator<Item = impl Iterator<Item = Overdue>>,
    ) -> Vec<Overdue> {
        let mut ranked: Vec<_> = by_origin.flat_map(Iterator::enumerate).collect();
        ranked.sort_by_cached_key(|&(rank, Overdue { batch: BatchRef { source, .. }, .. })| {
            (rank, source != me, self.place_of(source, time))
        });
        ranked.into_iter().map(|(_, overdue)| overdue).take(self.list_len_max()).collect()
    }

    /// How long a list may be beside these `holdings`. They take its room, but for one batch of each origin.
    pub fn list_len_beside(&self, holdings: &[Holdings]) -> usize {
        let taken = holdings.iter().map(Holdings::bytes).sum::<usize>().div_ceil(size_of::<Overdue>());
        self.list_len_max().saturating_sub(taken).max(self.committee.size())
    }

    pub fn take(&mut self, from: ValidatorId, overdue: &[Overdue], height: Height) {
        self.lists[from.index()] = (overdue.iter().copied().take(self.list_len_max()).collect(), height);
    }

    /// Counts the reports of the `live`, but for batches that were `committed_after` the reporter's height or a later one.
    pub fn count(&mut self, live: ValidatorSet, committed_after: impl Fn(BatchId) -> Option<Height>) {
        self.manifests.count(live, &committed_after);
        let mut counts = Map::with_capacity_and_hasher(self.counts.len(), Default::default());
        for reporter in live.iter() {
            let (list, height) = &self.lists[reporter.index()];
            for Overdue { batch, available } in list {
                let new = || (committed_after(batch.id), Count::default());
                let (after, count) = counts.entry((batch.id, batch.source)).or_insert_with(new);
                if after.is_none_or(|after| after < *height) {
                    count.holders.insert(reporter);
                    if *available {
                        count.available_at.insert(reporter);
                    }
                }
            }
        }
        self.counts = counts;
    }

    fn count_of(&self, batch: BatchRef) -> Option<&Count> {
        self.counts.get(&(batch.id, batch.source)).map(|(_, count)| count)
    }

    pub fn is_reported_by_origin(&self, batch: BatchRef) -> bool {
        self.count_of(batch).is_some_and(|count| count.holders.contains(batch.source))
    }

    /// Its place among the origin's own reports, or else last.
    pub fn rank_at_origin(&self, batch: BatchRef) -> usize {
        let (list, _) = &self.lists[batch.source.index()];
        list.iter().position(|overdue| overdue.batch == batch).unwrap_or(usize::MAX)
    }

    /// The validators that report a batch of their own.
    pub fn waiting_origins(&self) -> ValidatorSet {
        self.counts
            .iter()
            .filter(|((_, origin), (_, count))| count.holders.contains(*origin))
            .map(|(key, _)| key.1)
            .collect()
    }

    pub fn is_available(&self, batch: BatchRef, outlook: &Outlook) -> bool {
        self.count_of(batch).is_some_and(|count| count.is_available(outlook))
            || self.manifests.counts_of(batch).any(|(count, ..)| count.is_available(outlook))
    }

    pub fn is_owed(&self, batch: BatchRef, outlook: &Outlook) -> bool {
        self.count_of(batch).is_some_and(|count| count.is_owed(outlook))
    }

    /// The manifest by whose holdings the batch is owed.
    pub fn owed_by(&self, batch: BatchRef, outlook: &Outlook) -> Option<(Digest, &[BatchId])> {
        self.manifests
            .counts_of(batch)
            .find(|(count, ..)| count.is_owed(outlook))
            .map(|(_, digest, manifest)| (digest, manifest))
    }

    /// What a leader should ask of each validator. An honest holder's answer comes within `answer_time`. It asks in stages
    /// only if all followers `allow_stages`, which those of wire version 8 do not.
    pub fn asks(
        &mut self,
        (outlook, answer_time, allow_stages): (&Outlook, Duration, bool),
        is_wanted: impl Fn(BatchRef, bool) -> bool,
    ) -> BTreeMap<ValidatorId, Vec<BatchId>> {
        let mut asks = BTreeMap::<_, Vec<_>>::new();
        let is_lacking = |(batch, count): &(BatchRef, Count)| {
            count.is_vouched(outlook) && is_wanted(*batch, count.is_available(outlook))
        };
        let reported =
            self.counts.iter().map(|(&(id, source), (_, count))| (BatchRef { id, source }, *count));
        let mut lacking: Vec<_> = reported.filter(is_lacking).collect();
        lacking.sort_unstable_by_key(|(batch, _)| (batch.id, batch.source));
        let mut ask = |batch: BatchRef, count: Count, asked: &mut ValidatorSet, most| {
            for holder in count.whom_to_ask(batch.id.digest, (*asked, most), outlook) {
                asked.insert(holder);
                asks.entry(holder).or_default().push(batch.id);
            }
        };
        for (batch, count) in lacking {
            let (asked, since) = self.asked.entry(batch.id).or_insert((ValidatorSet::default(), outlook.now));
            if outlook.now - *since >= answer_time * 3 {
                (*asked, *since) = (ValidatorSet::default(), outlook.now);
            }
            let most = match outlook.now - *since {
                _ if batch.id.bytes <= COPIED_BYTES_MAX || !allow_stages => usize::MAX,
                waited if waited < answer_time => 1,
                waited if waited < answer_time * 2 => FIRST_ASKS,
                _ => usize::MAX,
            };
            ask(batch, count, asked, most);
        }
        for (batch, count) in self.manifests.unasked().filter(is_lacking) {
            let (mut asked, _) = self.asked.get(&batch.id).copied().unwrap_or_default();
            ask(batch, count, &mut asked, usize::MAX);
        }
        asks
    }

    fn is_vouched(&self, batch: BatchRef, outlook: &Outlook) -> bool {
        self.count_of(batch).is_some_and(|count| count.is_vouched(outlook))
            || self.manifests.counts_of(batch).any(|(count, ..)| count.is_vouched(outlook))
    }

    /// The batch under each origin that, by more than f reports, has sent it.
    pub fn vouched(&self, id: BatchId, outlook: &Outlook) -> Vec<BatchRef> {
        let named = self.committee.validators().map(|source| BatchRef { id, source });
        named.filter(|&batch| self.is_vouched(batch, outlook)).collect()
    }

    /// Whom a leader should ask for which manifest.
    pub fn manifest_asks(&mut self, outlook: &Outlook) -> Vec<(ValidatorId, Request)> {
        let ask = |((origin, digest), count): (_, Count)| {
            let holders =
                count.whom_to_ask(digest, (ValidatorSet::default(), usize::MAX), outlook).into_iter();
            holders.map(move |holder| (holder, Request::Manifest { origin, digest }))
        };
        self.manifests.lacking().into_iter().flat_map(ask).collect()
    }

    /// For committed batches, so that a late answer is not taken for new work.
    pub fn forget(&mut self, committed: &[BatchRef]) {
        for batch in committed {
            self.counts.remove(&(batch.id, batch.source));
            self.manifests.forget(batch.id);
        }
    }

    /// Lets [`Self::asks`] ask again, in case a request or its answer was lost. For a large batch that is still
    /// reported, it does so by its own clock.
    pub fn forget_asks(&mut self) {
        let reported: crate::Set<_> = self.counts.keys().map(|(id, _)| *id).collect();
        self.asked.retain(|id, _| id.bytes > COPIED_BYTES_MAX && reported.contains(id));
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::Batch;

    use super::*;

    #[test]
    fn a_leader_asks_more_holders_for_a_large_batch_only_when_the_first_have_had_their_time() {
        let (committee, answer_time) = (Committee::new(49), crate::ms(300));
        let copies_asked = |bytes| {
            let (mut reports, all) = (Reports::new(committee), committee.validators().collect());
            let batch = BatchRef { id: BatchId { digest: Digest::ZERO, bytes }, source: ValidatorId(1) };
            for holder in committee.validators() {
                reports.take(holder, &[Overdue { batch, available: true }], Height(0));
            }
            reports.count(all, |_| None);
            [0, 250, 350, 650, 950].map(|at| {
                let (now, network_time, trip) = (Time(0) + crate::ms(at), Timestamp(0), answer_time);
                let outlook = Outlook {
                    now,
                    network_time,
                    round_trip: trip,
                    near: all,
                    trip,
                    quorum: 33,
                    liars_max: 16,
                };
                let asked = reports.asks((&outlook, answer_time, true), |_, _| true).len();
                reports.forget_asks();
                asked
            })
        };
        assert_eq!(copies_asked(1 << 10), [17; 5]);
        assert_eq!(copies_asked(128 << 10), [1, 0, 2, 14, 1]);
    }

    #[test]
    fn among_many_origins_each_has_its_time_in_everybodys_short_list() {
        let committee = Committee::new(1000);
        let (reports, id) = (Reports::new(committee), Batch::new(vec![0].into()).unwrap().id());
        let late = |source| [Overdue { batch: BatchRef { id, source }, available: false }; 2].into_iter();
        let mut reported_by_all = ValidatorSet::default();
        for shift in 0..67 {
            let time = Timestamp(0) + heartbeat_interval(committee) * HEARTBEATS_PER_SHIFT * shift;
            let [first, second, last] = [0, 500, 999].map(ValidatorId).map(|me| {
                let list = reports.merge((me, time), committee.validators().map(late));
                assert_eq!((list.len(), list[0].batch.source), (16, me));
                list.iter().map(|overdue| overdue.batch.source).collect::<ValidatorSet>()
            });
            for origin in first.iter().filter(|origin| second.contains(*origin) && last.contains(*origin)) {
                reported_by_all.insert(origin);
            }
        }
        assert_eq!(reported_by_all.len(), 1000);
    }

    #[test]
    fn a_lone_waiting_origin_has_room_at_once_and_of_a_crowd_only_those_that_will_be_reported() {
        let (committee, lone, time) = (Committee::new(1000), ValidatorId(700), Timestamp(0));
        let (mut reports, id) = (Reports::new(committee), Batch::new(vec![0].into()).unwrap().id());
        let mut room_among = |waiting: ValidatorSet| {
            for source in waiting.iter() {
                reports.take(
                    source,
                    &[Overdue { batch: BatchRef { id, source }, available: false }],
                    Height(0),
                );
            }
            reports.count(waiting, |_| None);
            committee.validators().map(|origin| reports.room_of(origin, time)).collect::<Vec<_>>()
        };
        let rooms = room_among([lone].into_iter().collect());
        assert_eq!((rooms[lone.index()], rooms.iter().sum::<usize>()), (16, 16));
        let rooms = room_among(committee.validators().collect());
        assert_eq!((&rooms[..15], rooms.iter().sum::<usize>()), (&[1; 15][..], 15));
    }
}
