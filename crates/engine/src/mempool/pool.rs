//! The batches that are not committed yet.
//!
//! A batch is *loose*, and counts against the share of whoever sent it, until a proposal *pins* it; then it
//! counts against the proposals' room. A pinned batch is taken from anybody, since its id proves it.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::limits::PROPOSAL_BATCHES_MAX;
use switchyard_types::*;

use crate::{Map, Set, ms};

/// A peer's loose batch is dropped unless it is sent again within this time.
const LOOSE_LIFETIME: Duration = ms(10_000);
const COMMITTED_REMEMBERED_MAX: usize = 16 << 10;
/// What a batch costs beside its bytes, so that tiny ones cannot outgrow a share.
const OVERHEAD_BYTES: usize = 256;

pub struct Held {
    pub batch: Batch,
    pub checked: bool,
    /// Whose share and queue it is in. None if it was only fetched for a proposal.
    pub source: Option<ValidatorId>,
    pub arrived: Time,
    refreshed: Time,
    /// Those who have called it overdue.
    pub claimers: ValidatorSet,
    /// Since when a quorum has.
    pub claimed_since: Option<Time>,
}

#[derive(Clone, Default)]
struct Share {
    /// In order of arrival. May name batches that have gone.
    queue: VecDeque<BatchId>,
    loose_bytes: usize,
}

struct Committed {
    /// The newest block before the commit.
    after: Height,
    /// The source's own copy is still to come, and must not be taken for a new batch.
    copy_due: bool,
}

pub enum Arrival {
    New,
    Known,
    NoRoom,
}

pub struct Pool {
    me: ValidatorId,
    share_bytes: usize,
    held: Map<BatchId, Held>,
    pins: Map<BatchId, u32>,
    shares: Vec<Share>,
    committed: Map<BatchId, Committed>,
    committed_order: VecDeque<BatchId>,
    /// Whose turn is first in the next proposal.
    first_share: usize,
}

fn cost(id: BatchId) -> usize {
    id.bytes as usize + OVERHEAD_BYTES
}

impl Pool {
    pub fn new(me: ValidatorId, committee: Committee, share_bytes: usize) -> Self {
        Self {
            me,
            share_bytes,
            held: Map::default(),
            pins: Map::default(),
            shares: vec![Share::default(); committee.size()],
            committed: Map::default(),
            committed_order: VecDeque::new(),
            first_share: 0,
        }
    }

    pub fn get(&self, id: BatchId) -> Option<&Held> {
        self.held.get(&id)
    }

    pub fn get_mut(&mut self, id: BatchId) -> Option<&mut Held> {
        self.held.get_mut(&id)
    }

    pub fn checked(&self, id: BatchId) -> Option<&Batch> {
        self.get(id).filter(|held| held.checked).map(|held| &held.batch)
    }

    pub fn is_pinned(&self, id: BatchId) -> bool {
        self.pins.contains_key(&id)
    }

    /// Whether the batch is in a commit that a validator at `height` has yet to see.
    pub fn was_committed_beyond(&self, id: BatchId, height: Height) -> bool {
        self.committed.get(&id).is_some_and(|committed| committed.after >= height)
    }

    /// What more this validator may broadcast. It leaves slack, as peers see proposals at other times.
    pub fn own_room_bytes(&self) -> usize {
        (self.share_bytes * 3 / 4).saturating_sub(self.shares[self.me.index()].loose_bytes)
    }

    pub fn add(&mut self, now: Time, batch: Batch, source: Option<ValidatorId>) -> Arrival {
        let (id, pinned) = (batch.id(), self.is_pinned(batch.id()));
        let own = source == Some(self.me);
        if !pinned && !own && self.committed.get_mut(&id).is_some_and(|old| std::mem::take(&mut old.copy_due))
        {
            return Arrival::Known;
        }
        let has_room = |source: &ValidatorId| {
            own || pinned || self.shares[source.index()].loose_bytes + cost(id) <= self.share_bytes
        };
        let source = source.filter(has_room);
        let arrival = match self.held.contains_key(&id) {
            true => Arrival::Known,
            false if pinned || source.is_some() => Arrival::New,
            false => return Arrival::NoRoom,
        };
        let claimers = ValidatorSet::default();
        let new = Held {
            batch,
            checked: false,
            source: None,
            arrived: now,
            refreshed: now,
            claimers,
            claimed_since: None,
        };
        let held = self.held.entry(id).or_insert(new);
        held.refreshed = now;
        if let (None, Some(source)) = (held.source, source) {
            held.source = Some(source);
            let share = &mut self.shares[source.index()];
            share.queue.push_back(id);
            share.loose_bytes += if pinned { 0 } else { cost(id) };
        }
        arrival
    }

    pub fn remove(&mut self, id: BatchId) -> Option<Held> {
        let held = self.held.remove(&id)?;
        if let Some(source) = held.source {
            let share = &mut self.shares[source.index()];
            share.loose_bytes -= if self.pins.contains_key(&id) { 0 } else { cost(id) };
            share.queue.pop_front_if(|first| *first == id);
        }
        Some(held)
    }

    pub fn pin(&mut self, id: BatchId) {
        let pins = self.pins.entry(id).or_default();
        *pins += 1;
        if let (1, Some(source)) = (*pins, self.held.get(&id).and_then(|held| held.source)) {
            self.shares[source.index()].loose_bytes -= cost(id);
        }
    }

    /// Once no proposal names it, the batch goes back to its source's share if it fits.
    pub fn unpin(&mut self, id: BatchId) {
        let pins = self.pins.get_mut(&id).expect("every unpin follows a pin");
        *pins -= 1;
        if *pins > 0 {
            return;
        }
        let fits = |source: &ValidatorId| {
            *source == self.me || self.shares[source.index()].loose_bytes + cost(id) <= self.share_bytes
        };
        match self.held.get(&id).and_then(|held| held.source).filter(fits) {
            Some(source) => self.shares[source.index()].loose_bytes += cost(id),
            None => drop(self.remove(id)),
        }
        self.pins.remove(&id);
    }

    /// Drops a committed batch, once no other proposal names it. True if its source never sent it.
    pub fn commit(&mut self, id: BatchId, after: Height) -> bool {
        let withheld =
            self.held.get(&id).is_some_and(|held| held.source.is_none()) && !self.committed.contains_key(&id);
        if self.pins.get(&id) == Some(&1) {
            self.remove(id);
        } else if let Some(held) = self.held.get_mut(&id) {
            // Or a fork that loses would hand it back to be ordered again.
            held.source = None;
        }
        self.unpin(id);
        if self.committed.insert(id, Committed { after, copy_due: withheld }).is_none() {
            self.committed_order.push_back(id);
        }
        if self.committed_order.len() > COMMITTED_REMEMBERED_MAX
            && let Some(oldest) = self.committed_order.pop_front()
        {
            self.committed.remove(&oldest);
        }
        withheld
    }

    /// The batches that `source` has sent, oldest first.
    pub fn queue(&self, source: ValidatorId) -> impl Iterator<Item = &Held> {
        let queued = self.shares[source.index()].queue.iter().filter_map(|id| self.held.get(id));
        queued.filter(move |held| held.source == Some(source))
    }

    /// Up to `bytes_max` of checked batches for a proposal. Senders take turns, the one that has had the
    /// fewest bytes first, and each sender's batches stay in order.
    pub fn select(
        &self,
        mut taken: Set<BatchId>,
        mut bytes_max: usize,
        eligible: impl Fn(ValidatorId, &Held) -> bool,
    ) -> Vec<BatchRef> {
        let count = self.shares.len();
        let source = |turn: usize| ValidatorId(((self.first_share + turn) % count) as u16);
        let mut queues: Vec<_> = (0..count).map(|turn| self.queue(source(turn))).collect();
        let mut turns: std::collections::BTreeSet<(usize, usize)> =
            (0..count).map(|turn| (0, turn)).collect();
        let mut selected = Vec::new();
        while let Some((had_bytes, turn)) =
            turns.pop_first().filter(|_| selected.len() < PROPOSAL_BATCHES_MAX)
        {
            let next =
                queues[turn].find(|held| !taken.contains(&held.batch.id()) && eligible(source(turn), held));
            let Some(id) = next.filter(|held| held.checked).map(|held| held.batch.id()) else { continue };
            let Some(left) = bytes_max.checked_sub(id.bytes as usize) else { continue };
            bytes_max = left;
            taken.insert(id);
            selected.push(BatchRef { id, source: source(turn) });
            turns.insert((had_bytes + cost(id), turn));
        }
        selected
    }

    pub fn rotate_turns(&mut self) {
        self.first_share += 1;
    }

    pub fn expire(&mut self, now: Time) {
        let stale = |(id, held): (&BatchId, &Held)| {
            (now - held.refreshed > LOOSE_LIFETIME && !self.pins.contains_key(id)).then_some(*id)
        };
        for id in self.held.iter().filter_map(stale).collect::<Vec<_>>() {
            self.remove(id);
        }
        for (source, share) in self.shares.iter_mut().enumerate() {
            let is_here = |held: &Held| held.source.is_some_and(|its| its.index() == source);
            share.queue.retain(|id| self.held.get(id).is_some_and(is_here));
        }
    }

    pub fn loose_bytes(&self) -> usize {
        self.shares.iter().map(|share| share.loose_bytes).sum()
    }
}
