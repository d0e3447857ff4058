//! The batches that are not committed yet.
//!
//! A batch is *loose*, and counts against the share of each validator that sent it, until a proposal *pins* it;
//! then it counts against the proposals' room. A pinned batch is taken from anybody, since its id proves it.
//!
//! Each origin's batches that are here are proposed in the order of their [numbers](BatchNumber), however they arrived.
//!
//! A batch with costly orders counts everywhere as one with [so many bytes](Pool::priced_bytes).

use std::cell::OnceCell;
use std::collections::{BTreeSet, VecDeque};

use switchyard_types::limits::{BATCH_BYTES_MAX, PROPOSAL_BATCHES_MAX};
use switchyard_types::{
    Batch, BatchId, BatchRef, Committee, FormatVersion, Height, Proposal, Time, ValidatorId, ValidatorSet,
};

use super::credit::Credit;
use super::manifests;
use crate::tuning::LOOSE_LIFETIME;
use crate::waste::Waste;
use crate::wire::BatchNumber;
use crate::{ByCause, ClockNeeds, Map, Set};

const COMMITTED_REMEMBERED_MAX: usize = 16 << 10;
/// What a batch takes beside its bytes, so that tiny ones cannot outgrow a share.
const OVERHEAD_BYTES: usize = 384;
/// A pinned batch uses no share, so it joins only this many queues: its proposer's and its origin's.
const PINNED_ORIGINS_MAX: usize = 2;
/// It also joins any queue that is this short or fits a manifest, or liars could take those places and keep it from
/// being reported.
const SHORT_QUEUE_MAX: usize = 64;

pub struct Pooled {
    pub batch: Batch,
    pub checked: bool,
    /// Whose queues it is in. A liar that copies a batch cannot keep it out of its true origin's queue.
    pub origins: ValidatorSet,
    /// An origin that has dispersed the batch, so that everybody should have it.
    pub dispersed_by: Option<ValidatorId>,
    /// The last that a sender gave it, for a leader that fetches it.
    pub number: BatchNumber,
    /// Those that have asked this validator for it as their leader, and when it dispersed the batch for them.
    pub askers: ValidatorSet,
    pub redispersed: Option<Time>,
    refreshed: Time,
    /// It is worked out only while the clocks differ.
    clock_needs: OnceCell<ClockNeeds>,
}

/// A batch's place in one origin's queue.
#[derive(Clone)]
pub struct Queued {
    pub id: BatchId,
    pub since: Time,
    /// A quorum is known to hold the batch.
    pub available: bool,
    number: BatchNumber,
    /// Lower turns are checked and proposed first.
    pub turn: u64,
}

#[derive(Clone, Default)]
struct Share {
    /// In the order of their numbers, or else of arrival.
    queue: VecDeque<Queued>,
    loose_bytes: usize,
}

struct Committed {
    /// The newest block before the commit.
    after: Height,
    /// The origin's own copy is still to come, and must not be taken for a new batch.
    copy_due: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    New,
    Known,
    NoRoom,
}

pub struct Pool {
    me: ValidatorId,
    share_bytes: usize,
    short_queue_max: usize,
    held: Map<BatchId, Pooled>,
    /// Those that are not zero, of the batches that are held or have been since the last sweep.
    surcharges: Map<BatchId, usize>,
    /// Every honest gateway and leader counts costs, as from version 6 on.
    pub limits_costs: bool,
    pins: Map<BatchId, u32>,
    /// The pinned batches that need no check, should they come.
    vouched: Set<BatchId>,
    shares: Vec<Share>,
    pub credit: Credit,
    committed: Map<BatchId, Committed>,
    committed_order: VecDeque<(BatchId, Height)>,
    /// The highest turn that has been committed.
    turn_served: u64,
    pub wasted: ByCause,
}

fn short_queue_max(committee: Committee) -> usize {
    SHORT_QUEUE_MAX.max(manifests::len_max(committee))
}

pub fn cost(id: BatchId) -> usize {
    id.bytes as usize + OVERHEAD_BYTES
}

impl Pool {
    pub fn new(me: ValidatorId, committee: Committee, share_bytes: usize) -> Self {
        Self {
            me,
            share_bytes,
            short_queue_max: short_queue_max(committee),
            held: Map::default(),
            surcharges: Map::default(),
            limits_costs: false,
            pins: Map::default(),
            vouched: Set::default(),
            shares: vec![Share::default(); committee.numbers()],
            credit: Credit::new(committee),
            committed: Map::default(),
            committed_order: VecDeque::new(),
            turn_served: 0,
            wasted: ByCause::default(),
        }
    }

    pub fn reseat(&mut self, committee: Committee, share_bytes: usize) {
        self.shares.resize_with(committee.numbers(), Default::default);
        (self.share_bytes, self.short_queue_max) = (share_bytes, short_queue_max(committee));
        self.credit.reseat(committee);
    }

    /// From version 6 on, a batch that costs more than a full one is a liar's. It joins no queue, so no honest validator
    /// reports it, and no leader owes it.
    pub fn follow(&mut self, version: FormatVersion) {
        let limits_costs = version >= FormatVersion::V6;
        if std::mem::replace(&mut self.limits_costs, limits_costs) != limits_costs {
            let mut refused =
                Vec::from_iter(self.surcharges.keys().copied().filter(|id| self.is_too_costly(*id)));
            refused.sort_unstable();
            refused.into_iter().for_each(|id| self.set_aside(id));
        }
    }

    fn is_too_costly(&self, id: BatchId) -> bool {
        self.limits_costs && self.priced_bytes(id) > BATCH_BYTES_MAX
    }

    /// Zero for a batch that is not here.
    #[inline]
    pub fn surcharge(&self, id: BatchId) -> usize {
        self.surcharges.get(&id).copied().unwrap_or(0)
    }

    pub fn surcharge_of(&self, proposal: &Proposal) -> usize {
        proposal.batches.iter().map(|batch| self.surcharge(batch.id)).sum()
    }

    /// The batch's [cost](Batch::cost).
    #[inline]
    pub fn priced_bytes(&self, id: BatchId) -> usize {
        id.bytes as usize + self.surcharge(id)
    }

    pub fn priced_bytes_of(&self, proposal: &Proposal) -> usize {
        proposal.batch_bytes() + self.surcharge_of(proposal)
    }

    /// What the batch takes of a share. A gateway of release 0.9.0 may have put payments beside any orders, so it must fit.
    pub fn share_of(&self, id: BatchId) -> usize {
        self.priced_bytes(id).min(BATCH_BYTES_MAX) + OVERHEAD_BYTES
    }

    fn price(&mut self, batch: &Batch) {
        if !self.held.contains_key(&batch.id())
            && let surcharge @ 1.. = batch.surcharge()
        {
            self.surcharges.insert(batch.id(), surcharge);
        }
    }

    pub fn get(&self, id: BatchId) -> Option<&Pooled> {
        self.held.get(&id)
    }

    pub fn get_mut(&mut self, id: BatchId) -> Option<&mut Pooled> {
        self.held.get_mut(&id)
    }

    pub fn checked(&self, id: BatchId) -> Option<&Batch> {
        self.get(id).filter(|held| held.checked).map(|held| &held.batch)
    }

    /// None unless the batch is here and checked.
    pub fn clock_needs(&self, id: BatchId) -> Option<ClockNeeds> {
        let held = self.get(id).filter(|held| held.checked)?;
        Some(*held.clock_needs.get_or_init(|| ClockNeeds::of_batch(&held.batch)))
    }

    pub fn is_pinned(&self, id: BatchId) -> bool {
        self.pins.contains_key(&id)
    }

    pub fn is_queued(&self, batch: BatchRef) -> bool {
        self.get(batch.id).is_some_and(|held| held.origins.contains(batch.source))
    }

    pub fn is_lacking(&self, batch: BatchRef) -> bool {
        !self.is_queued(batch) && !self.is_pinned(batch.id)
    }

    /// The highest that a validator may be which has yet to see the batch's commit.
    pub fn committed_after(&self, id: BatchId) -> Option<Height> {
        self.committed.get(&id).map(|committed| committed.after)
    }

    /// Counts a batch that has come, if it is here already or has been committed.
    pub fn count_repeat(&mut self, id: BatchId, cause: Waste) -> bool {
        let is_repeat = self.held.contains_key(&id) || self.committed.contains_key(&id);
        if is_repeat {
            self.wasted.waste(cause, id.bytes as usize);
        }
        is_repeat
    }

    pub fn own_loose_bytes(&self) -> usize {
        self.shares[self.me.index()].loose_bytes
    }

    /// What more this validator may send. It leaves slack, as peers see proposals at other times.
    pub fn own_room_bytes(&self) -> usize {
        ((self.share_bytes + self.credit.usable_bytes(self.me)) * 3 / 4)
            .saturating_sub(self.own_loose_bytes())
    }

    fn fits(&self, origin: ValidatorId, id: BatchId) -> bool {
        let bytes = self.shares[origin.index()].loose_bytes + self.share_of(id);
        let may_borrow = || self.has_credit(origin, self.share_of(id)) && self.can_lend(id);
        origin == self.me || bytes <= self.share_bytes || may_borrow()
    }

    fn can_lend(&self, id: BatchId) -> bool {
        let lent: usize =
            self.shares.iter().map(|its| its.loose_bytes.saturating_sub(self.share_bytes)).sum();
        lent + self.share_of(id) <= self.credit.lent_bytes_max()
    }

    /// A busy origin fills its room while its proposed batches use none, and a failed view then gives those back. So they may
    /// take as much again as its lease, until another origin needs the room.
    fn may_overdraw(&self, origin: ValidatorId, id: BatchId) -> bool {
        let bytes = self.shares[origin.index()].loose_bytes + self.share_of(id);
        bytes <= self.share_bytes + 2 * self.credit.leased_bytes(origin) && self.can_lend(id)
    }

    fn has_credit(&self, origin: ValidatorId, more_bytes: usize) -> bool {
        self.shares[origin.index()].loose_bytes + more_bytes
            <= self.share_bytes + self.credit.leased_bytes(origin)
    }

    /// Makes room for an origin that has credit, from loans whose leases have ended. Liars could otherwise keep theirs for
    /// ever, and the origin would pass for a withholder.
    fn call_in_loans(&mut self, origin: ValidatorId, id: BatchId) {
        while !self.fits(origin, id) && self.has_credit(origin, self.share_of(id)) {
            let all = (0..self.shares.len() as u16).map(ValidatorId);
            let mut debtors = all.filter(|&its| its != self.me && !self.has_credit(its, 0));
            let Some((spare, debtor)) = debtors.find_map(|its| Some((self.newest_spare(its)?, its))) else {
                return;
            };
            self.evict(spare, debtor);
        }
    }

    /// A batch without an `origin` is kept only if it is pinned.
    pub fn add(&mut self, now: Time, batch: Batch, origin: Option<ValidatorId>) -> Arrival {
        let id = batch.id();
        self.price(&batch);
        let arrival = self.add_priced(now, batch, origin.filter(|_| !self.is_too_costly(id)));
        if !self.held.contains_key(&id) {
            self.surcharges.remove(&id);
        }
        arrival
    }

    fn add_priced(&mut self, now: Time, batch: Batch, origin: Option<ValidatorId>) -> Arrival {
        let (id, pinned) = (batch.id(), self.is_pinned(batch.id()));
        let is_foreign = !pinned && origin != Some(self.me);
        if is_foreign && self.committed.get_mut(&id).is_some_and(|old| std::mem::take(&mut old.copy_due)) {
            return Arrival::Known;
        }
        if let Some(origin) = origin.filter(|&source| is_foreign && !self.is_queued(BatchRef { id, source }))
        {
            self.call_in_loans(origin, id);
        }
        let has_room = |origin: ValidatorId| match pinned {
            true => {
                self.origins(id).len() < PINNED_ORIGINS_MAX
                    || self.shares[origin.index()].queue.len() < self.short_queue_max
            }
            false => self.fits(origin, id),
        };
        let origin = origin.filter(|&origin| origin == self.me || has_room(origin));
        let arrival = match self.held.contains_key(&id) {
            true => Arrival::Known,
            false if pinned || origin.is_some() => Arrival::New,
            false => return Arrival::NoRoom,
        };
        let new = Pooled {
            batch,
            checked: self.vouched.contains(&id),
            origins: ValidatorSet::default(),
            dispersed_by: None,
            number: BatchNumber::default(),
            askers: ValidatorSet::default(),
            redispersed: None,
            refreshed: now,
            clock_needs: OnceCell::new(),
        };
        let held = self.held.entry(id).or_insert(new);
        held.refreshed = now;
        if let Some(origin) = origin.filter(|&origin| !held.origins.contains(origin)) {
            held.origins.insert(origin);
            // Self-clocked fair queuing: a batch's turn is its origin's backlog in bytes, from the present turn.
            let turn = self.last_turn(origin).max(self.turn_served)
                + (self.priced_bytes(id) + OVERHEAD_BYTES) as u64;
            let loose_bytes = if pinned { 0 } else { self.share_of(id) };
            let share = &mut self.shares[origin.index()];
            share.queue.push_back(Queued {
                id,
                since: now,
                available: false,
                number: BatchNumber::default(),
                turn,
            });
            share.loose_bytes += loose_bytes;
        }
        arrival
    }

    /// Moves a batch that has just come to its place in its origin's queue. The turns stay where they are. It passes no
    /// available batch, so a lying origin cannot push back one that the leader owes.
    pub fn sort_in(&mut self, batch: BatchRef, number: BatchNumber) {
        let queue = &mut self.shares[batch.source.index()].queue;
        let found = queue.iter().rposition(|queued| queued.id == batch.id).filter(|_| number.0 > 0);
        let Some(mut place) = found else { return };
        queue[place].number = number;
        self.held.get_mut(&batch.id).expect("a queued batch is held").number = number;
        let is_earlier = |queued: &Queued| queued.available || (1..=number.0).contains(&queued.number.0);
        let later = queue.range(..place).rev().take_while(|queued| !is_earlier(queued));
        let steps = (1..).zip(later).filter(|(_, queued)| queued.number.0 > 0).last();
        for _ in 0..steps.map_or(0, |(steps, _)| steps) {
            (queue[place - 1].turn, queue[place].turn) = (queue[place].turn, queue[place - 1].turn);
            queue.swap(place - 1, place);
            place -= 1;
        }
    }

    /// Drops the `origin`'s newest batches until `batch` fits, but none that is pinned or available.
    pub fn make_room(&mut self, batch: &Batch, origin: ValidatorId) {
        self.price(batch);
        while !self.fits(origin, batch.id()) {
            let Some(id) = self.newest_spare(origin) else { return };
            self.evict(id, origin);
        }
    }

    fn evict(&mut self, id: BatchId, origin: ValidatorId) {
        self.dequeue(id, origin);
        self.wasted.waste(Waste::Evicted, id.bytes as usize);
    }

    fn newest_spare(&self, origin: ValidatorId) -> Option<BatchId> {
        self.queue(origin)
            .rfind(|queued| !queued.available && !self.is_pinned(queued.id))
            .map(|queued| queued.id)
    }

    /// Takes the batch out of one queue, and out of the pool if nothing else keeps it.
    fn dequeue(&mut self, id: BatchId, origin: ValidatorId) {
        let (pinned, bytes) = (self.is_pinned(id), self.share_of(id));
        let share = &mut self.shares[origin.index()];
        let place =
            share.queue.iter().position(|queued| queued.id == id).expect("it is in each origin's queue");
        share.queue.remove(place);
        share.loose_bytes -= if pinned { 0 } else { bytes };
        let origins = &mut self.held.get_mut(&id).expect("a queued batch is held").origins;
        origins.remove(origin);
        if origins.is_empty() && !pinned {
            self.held.remove(&id);
        }
    }

    fn origins(&self, id: BatchId) -> ValidatorSet {
        self.get(id).map(|held| held.origins).unwrap_or_default()
    }

    /// Takes the batch out of every queue. Only a pin keeps it then.
    pub fn set_aside(&mut self, id: BatchId) {
        self.origins(id).iter().for_each(|origin| self.dequeue(id, origin));
    }

    pub fn remove(&mut self, id: BatchId) {
        self.set_aside(id);
        self.held.remove(&id);
    }

    pub fn pin(&mut self, id: BatchId) {
        let pins = self.pins.entry(id).or_default();
        *pins += 1;
        if *pins == 1 {
            for origin in self.origins(id).iter() {
                self.shares[origin.index()].loose_bytes -= self.share_of(id);
            }
        }
    }

    /// Takes in that an honest validator has checked this pinned batch.
    pub fn vouch(&mut self, id: BatchId) {
        match self.held.get_mut(&id) {
            Some(held) => held.checked = true,
            None => _ = self.vouched.insert(id),
        }
    }

    /// Once no proposal names it, the batch goes back to each origin's share in which it fits.
    pub fn unpin(&mut self, id: BatchId) {
        let pins = self.pins.get_mut(&id).expect("every unpin follows a pin");
        *pins -= 1;
        if *pins > 0 {
            return;
        }
        for origin in self.origins(id).iter() {
            match self.fits(origin, id) || self.may_overdraw(origin, id) {
                true => self.shares[origin.index()].loose_bytes += self.share_of(id),
                false => self.dequeue(id, origin),
            }
        }
        self.pins.remove(&id);
        self.vouched.remove(&id);
        if self.origins(id).is_empty() && self.held.remove(&id).is_some() && !self.committed.contains_key(&id)
        {
            self.wasted.waste(Waste::Abandoned, id.bytes as usize);
        }
    }

    /// Drops a committed batch, once no other proposal names it. True if it had to be fetched.
    pub fn commit(&mut self, id: BatchId, after: Height) -> bool {
        let origins = self.origins(id);
        let fetched = origins.is_empty() && !self.committed.contains_key(&id);
        for origin in origins.iter() {
            self.turn_served = self.turn_served.max(self.turn(id, origin));
            self.dequeue(id, origin);
        }
        if self.committed.insert(id, Committed { after, copy_due: fetched }).is_none() {
            self.committed_order.push_back((id, after));
        }
        self.unpin(id);
        if self.committed_order.len() > COMMITTED_REMEMBERED_MAX
            && let Some((oldest, _)) = self.committed_order.pop_front()
        {
            self.committed.remove(&oldest);
        }
        fetched
    }

    /// The batches that `origin` has sent, oldest first.
    pub fn queue(&self, origin: ValidatorId) -> impl DoubleEndedIterator<Item = &Queued> {
        self.shares[origin.index()].queue.iter()
    }

    fn turn(&self, id: BatchId, origin: ValidatorId) -> u64 {
        self.queue(origin).find(|queued| queued.id == id).map_or(0, |queued| queued.turn)
    }

    /// The turn of the origin's newest batch.
    pub fn last_turn(&self, origin: ValidatorId) -> u64 {
        self.queue(origin).next_back().map_or(0, |queued| queued.turn)
    }

    /// Marks each queued batch for which `is_available`. True if that is news of any.
    pub fn mark_available(&mut self, is_available: impl Fn(BatchRef) -> bool) -> bool {
        let mut is_news = false;
        for (source, share) in (0..).map(ValidatorId).zip(&mut self.shares) {
            for queued in share.queue.iter_mut().filter(|queued| !queued.available) {
                queued.available = is_available(BatchRef { id: queued.id, source });
                is_news |= queued.available;
            }
        }
        is_news
    }

    /// The same for one that has just been added, if it found room.
    pub fn mark_newest_available(&mut self, batch: BatchRef) {
        let newest = self.shares[batch.source.index()].queue.back_mut();
        newest.filter(|queued| queued.id == batch.id).into_iter().for_each(|queued| queued.available = true);
    }

    /// Up to `bytes_max` of checked batches for a proposal, by their turns. So the smallest backlog goes first,
    /// each origin's batches stay in order, and no stream of small batches can keep a large one out. One that costs more than
    /// a full batch needs only the room for that, and takes all that it costs.
    pub fn select(
        &self,
        mut taken: Set<BatchId>,
        mut bytes_max: usize,
        eligible: impl Fn(ValidatorId, &Queued) -> bool,
    ) -> Vec<BatchRef> {
        let next = |source: ValidatorId, from: usize, taken: &Set<BatchId>| {
            let mut rest = (from..).zip(self.shares[source.index()].queue.range(from..));
            let (place, queued) =
                rest.find(|(_, queued)| !taken.contains(&queued.id) && eligible(source, queued))?;
            self.checked(queued.id).map(|_| (queued.turn, source, place, queued.id))
        };
        let sources = (0..self.shares.len() as u16).map(ValidatorId);
        let mut heads: BTreeSet<_> = sources.filter_map(|source| next(source, 0, &taken)).collect();
        let mut selected = Vec::new();
        while let Some((_, source, place, id)) =
            heads.pop_first().filter(|_| selected.len() < PROPOSAL_BATCHES_MAX)
        {
            if taken.insert(id) {
                let bytes = self.priced_bytes(id);
                if bytes.min(BATCH_BYTES_MAX) > bytes_max {
                    break;
                }
                bytes_max = bytes_max.saturating_sub(bytes);
                selected.push(BatchRef { id, source });
            }
            heads.extend(next(source, place + 1, &taken));
        }
        selected
    }

    pub fn expire(&mut self, now: Time) {
        let is_stale = |id, held: &Pooled| now - held.refreshed > LOOSE_LIFETIME && !self.is_pinned(id);
        let stale: Vec<_> =
            self.held.iter().filter(|(id, held)| is_stale(**id, held)).map(|(id, _)| *id).collect();
        for id in stale {
            self.remove(id);
            self.wasted.waste(Waste::Evicted, id.bytes as usize);
        }
        self.surcharges.retain(|id, _| self.held.contains_key(id));
    }

    pub fn loose_bytes(&self) -> usize {
        self.shares.iter().map(|share| share.loose_bytes).sum()
    }
}
