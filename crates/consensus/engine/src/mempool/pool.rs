//! The batches that are not committed yet.
//!
//! A batch is *loose*, and counts against the share of each validator that sent it, until a proposal *pins* it;
//! then it counts against the proposals' room. A pinned batch is taken from anybody, since its id proves it.
//!
//! Each origin's batches are proposed in the order of their [`Rank`]s, however they arrive. One waits for the batch
//! before it, and no timer ends that wait. A lying origin could name one that never comes, so a batch is *released* once
//! the [reports](super::reports) show that there is nothing to wait for.

use std::collections::{BTreeSet, VecDeque};

use switchyard_types::limits::PROPOSAL_BATCHES_MAX;
use switchyard_types::*;

use super::manifests;
use crate::tuning::LOOSE_LIFETIME;
use crate::wire::Rank;
use crate::{Map, Set};

const COMMITTED_REMEMBERED_MAX: usize = 16 << 10;
/// What a batch costs beside its bytes, so that tiny ones cannot outgrow a share.
const OVERHEAD_BYTES: usize = 384;
/// A pinned batch uses no share, so it joins only this many queues: its proposer's and its origin's.
const PINNED_ORIGINS_MAX: usize = 2;
/// It also joins any queue that is this short or fits a manifest, or liars could take those places and keep it from
/// being reported.
const SHORT_QUEUE_MAX: usize = 64;
/// A leader looks past so many batches that wait for another, such as those that an origin left when it crashed.
/// Beyond them it looks only at available ones.
const WAITING_PASSED_MAX: usize = 64;

pub struct Pooled {
    pub batch: Batch,
    pub checked: bool,
    /// Whose queues it is in. A liar that copies a batch cannot keep it out of its true origin's queue.
    pub origins: ValidatorSet,
    /// An origin that says it has sent the batch to everybody.
    pub spread_by: Option<ValidatorId>,
    /// The last that a sender gave it, for a leader that fetches it. Its number is 0 only if it has been in no queue.
    pub rank: Rank,
    refreshed: Time,
}

/// A batch's place in one origin's queue.
#[derive(Clone)]
pub struct Queued {
    pub id: BatchId,
    pub since: Time,
    /// A quorum is known to hold the batch.
    pub available: bool,
    pub rank: Rank,
    /// It waits for no other batch, whatever its rank says.
    is_released: bool,
    /// It is available, and so are all that it waits for. None is put before it, and none displaces it.
    pub is_ripe: bool,
    /// Lower turns are checked and proposed first.
    turn: u64,
}

#[derive(Clone, Default)]
struct Share {
    /// In the order of their ranks, or else of arrival.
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
    pins: Map<BatchId, u32>,
    /// The pinned batches that need no check, should they come.
    vouched: Set<BatchId>,
    shares: Vec<Share>,
    committed: Map<BatchId, Committed>,
    committed_order: VecDeque<(BatchId, Height)>,
    /// The highest turn that has been committed.
    turn_served: u64,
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
            pins: Map::default(),
            vouched: Set::default(),
            shares: vec![Share::default(); committee.size()],
            committed: Map::default(),
            committed_order: VecDeque::new(),
            turn_served: 0,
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

    pub fn own_loose_bytes(&self) -> usize {
        self.shares[self.me.index()].loose_bytes
    }

    /// What more this validator may send. It leaves slack, as peers see proposals at other times.
    pub fn own_room_bytes(&self) -> usize {
        (self.share_bytes * 3 / 4).saturating_sub(self.own_loose_bytes())
    }

    fn fits(&self, origin: ValidatorId, id: BatchId) -> bool {
        origin == self.me || self.shares[origin.index()].loose_bytes + cost(id) <= self.share_bytes
    }

    /// A batch without an `origin` is kept only if it is pinned.
    pub fn add(&mut self, now: Time, batch: Batch, origin: Option<ValidatorId>) -> Arrival {
        let (id, pinned) = (batch.id(), self.is_pinned(batch.id()));
        let is_foreign = !pinned && origin != Some(self.me);
        if is_foreign && self.committed.get_mut(&id).is_some_and(|old| std::mem::take(&mut old.copy_due)) {
            return Arrival::Known;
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
            spread_by: None,
            rank: Rank::default(),
            refreshed: now,
        };
        let held = self.held.entry(id).or_insert(new);
        held.refreshed = now;
        if let Some(origin) = origin.filter(|&origin| !held.origins.contains(origin)) {
            held.origins.insert(origin);
            held.rank.number = held.rank.number.max(1);
            // Self-clocked fair queuing: a batch's turn is its origin's backlog in bytes, from the present turn.
            let turn = self.last_turn(origin).max(self.turn_served) + cost(id) as u64;
            let share = &mut self.shares[origin.index()];
            share.queue.push_back(Queued {
                id,
                since: now,
                available: false,
                rank: Rank::default(),
                is_released: false,
                is_ripe: false,
                turn,
            });
            share.loose_bytes += if pinned { 0 } else { cost(id) };
        }
        arrival
    }

    /// Moves a batch that has just come to its place in its origin's queue. The turns stay where they are.
    pub fn rank(&mut self, batch: BatchRef, rank: Rank) {
        let queue = &mut self.shares[batch.source.index()].queue;
        let found = queue.iter().rposition(|queued| queued.id == batch.id).filter(|_| rank.number > 0);
        let Some(mut place) = found else { return };
        queue[place].rank = rank;
        self.held.get_mut(&batch.id).expect("a queued batch is held").rank = rank;
        let is_earlier = |queued: &Queued| queued.is_ripe || (1..=rank.number).contains(&queued.rank.number);
        let later = queue.range(..place).rev().take_while(|queued| !is_earlier(queued));
        let steps = (1..).zip(later).filter(|(_, queued)| queued.rank.number > 0).last();
        for _ in 0..steps.map_or(0, |(steps, _)| steps) {
            (queue[place - 1].turn, queue[place].turn) = (queue[place].turn, queue[place - 1].turn);
            queue.swap(place - 1, place);
            place -= 1;
        }
    }

    /// The batch that must be in the chain before this one, unless that is known to be committed.
    fn awaited(&self, queued: &Queued) -> Option<BatchId> {
        queued.rank.after.filter(|before| !queued.is_released && !self.committed.contains_key(before))
    }

    /// Those of the origin's available batches that are `listed`, and wait for none but each other.
    pub fn ripe(&self, origin: ValidatorId, is_listed: impl Fn(BatchId) -> bool) -> Set<BatchId> {
        let mut listed: Vec<_> =
            self.queue(origin).filter(|its| its.available && is_listed(its.id)).collect();
        listed.sort_by_key(|queued| queued.rank.number);
        let mut ripe = Set::default();
        for queued in listed {
            if self.awaited(queued).is_none_or(|before| ripe.contains(&before)) {
                ripe.insert(queued.id);
            }
        }
        ripe
    }

    /// Releases each available batch that `goes_without` the one that it waits for, and notes which are ripe. Ranks
    /// whose numbers do not rise could form a ring, and bind nobody. True if any batch was released.
    pub fn release(&mut self, goes_without: impl Fn(BatchRef, BatchId) -> bool) -> bool {
        let mut is_news = false;
        for source in (0..self.shares.len() as u16).map(ValidatorId) {
            let available = || self.queue(source).filter(|queued| queued.available);
            let numbers: Map<_, _> = available().map(|queued| (queued.id, queued.rank.number)).collect();
            let is_void = |queued: &&Queued| {
                self.awaited(queued).is_some_and(|before| {
                    numbers.get(&before).is_some_and(|number| *number >= queued.rank.number)
                        || goes_without(BatchRef { id: queued.id, source }, before)
                })
            };
            let released: Set<_> = available().filter(is_void).map(|queued| queued.id).collect();
            is_news |= !released.is_empty();
            for queued in self.shares[source.index()].queue.iter_mut().filter(|queued| queued.available) {
                queued.is_released |= released.contains(&queued.id);
            }
            let ripe = self.ripe(source, |_| true);
            for queued in self.shares[source.index()].queue.iter_mut().filter(|queued| queued.available) {
                queued.is_ripe = ripe.contains(&queued.id);
            }
        }
        is_news
    }

    /// Drops the origin's newest batches until `batch` fits, but none that is pinned or available. For one that
    /// `is_available` itself, those go next that have waited longest for a batch which is not.
    pub fn make_room(&mut self, batch: BatchRef, is_available: bool) {
        while !self.fits(batch.source, batch.id) {
            let loose = || self.queue(batch.source).filter(|queued| !self.is_pinned(queued.id));
            let is_stuck =
                |queued: &&Queued| is_available && !queued.is_ripe && self.awaited(queued).is_some();
            let stuck = || loose().filter(is_stuck).min_by_key(|queued| queued.since);
            let spare = loose().rfind(|queued| !queued.available).or_else(stuck);
            let Some(id) = spare.map(|queued| queued.id) else { return };
            self.dequeue(id, batch.source);
        }
    }

    /// Takes the batch out of one queue, and out of the pool if nothing else keeps it.
    fn dequeue(&mut self, id: BatchId, origin: ValidatorId) {
        let (share, pinned) = (&mut self.shares[origin.index()], self.pins.contains_key(&id));
        let place =
            share.queue.iter().position(|queued| queued.id == id).expect("it is in each origin's queue");
        share.queue.remove(place);
        share.loose_bytes -= if pinned { 0 } else { cost(id) };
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
                self.shares[origin.index()].loose_bytes -= cost(id);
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
            match self.fits(origin, id) {
                true => self.shares[origin.index()].loose_bytes += cost(id),
                false => self.dequeue(id, origin),
            }
        }
        self.pins.remove(&id);
        self.vouched.remove(&id);
        if self.origins(id).is_empty() {
            self.held.remove(&id);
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
        self.unpin(id);
        if self.committed.insert(id, Committed { after, copy_due: fetched }).is_none() {
            self.committed_order.push_back((id, after));
        }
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
    /// each origin's batches stay in order, and no stream of small batches can keep a large one out.
    pub fn select(
        &self,
        mut taken: Set<BatchId>,
        mut bytes_max: usize,
        eligible: impl Fn(ValidatorId, &Queued) -> bool,
    ) -> Vec<BatchRef> {
        // Those that were passed over, each under the batch that it waits for.
        let mut passed = Map::default();
        let next = |source: ValidatorId, from: usize, taken: &Set<BatchId>, passed: &mut Map<_, _>| {
            let mut waiting = 0;
            for (place, queued) in (from..).zip(self.shares[source.index()].queue.range(from..)) {
                let is_in_sight = waiting < WAITING_PASSED_MAX || queued.available;
                if is_in_sight && !taken.contains(&queued.id) && eligible(source, queued) {
                    let Some(before) = self.awaited(queued).filter(|before| !taken.contains(before)) else {
                        return self.checked(queued.id).map(|_| (queued.turn, source, place, queued.id));
                    };
                    waiting += 1;
                    passed.entry((source, before)).or_insert_with(Vec::new).push(queued.id);
                }
            }
            None
        };
        let sources = (0..self.shares.len() as u16).map(ValidatorId);
        let mut heads: BTreeSet<_> =
            sources.filter_map(|source| next(source, 0, &taken, &mut passed)).collect();
        let mut selected = Vec::new();
        while let Some((_, source, place, head)) = heads.pop_first() {
            let mut free = vec![head];
            while let Some(id) = free.pop() {
                if self.checked(id).is_some() && taken.insert(id) {
                    if id.bytes as usize > bytes_max || selected.len() == PROPOSAL_BATCHES_MAX {
                        return selected;
                    }
                    bytes_max -= id.bytes as usize;
                    selected.push(BatchRef { id, source });
                    free.extend(passed.remove(&(source, id)).into_iter().flatten());
                }
            }
            heads.extend(next(source, place + 1, &taken, &mut passed));
        }
        selected
    }

    pub fn expire(&mut self, now: Time) {
        let is_stale = |id, held: &Pooled| now - held.refreshed > LOOSE_LIFETIME && !self.is_pinned(id);
        let stale: Vec<_> =
            self.held.iter().filter(|(id, held)| is_stale(**id, held)).map(|(id, _)| *id).collect();
        stale.into_iter().for_each(|id| self.remove(id));
    }

    pub fn loose_bytes(&self) -> usize {
        self.shares.iter().map(|share| share.loose_bytes).sum()
    }
}
