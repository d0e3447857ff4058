//! In a large network, small batches reach the leader through a relay in each group, so that many share a packet.
//!
//! The relay checks them and passes them on as its own, so it can put no words in an origin's mouth. They then use its share
//! and its turns, so it takes only a trickle from each origin.
//!
//! An origin sends a batch directly if it is not proposed soon, and then avoids that relay.
//!
//! A leader that has named a transferee passes batches on in the same way, until their origins have heard of that.

use std::time::Duration;

use switchyard_limits::Debt;

use super::*;
use crate::wire::BatchNumber;

/// What an origin entrusts to relays. Its burst is one turn's worth, so a larger batch goes directly.
const ORIGIN_BYTES_PER_SECOND: f64 = 10e3;
/// What a relay takes from its whole group. At least half of a relay group take turns, so this is enough.
const RELAY_BYTES_PER_SECOND: f64 = 24e3;
const RELAY_BURST: Duration = Duration::from_secs(20);
const TURN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Gathering {
    entrusted: Debt,
    pub avoided: ValidatorSet,
    taken: BTreeMap<ValidatorId, Debt>,
    /// They are checked in one job, and so leave together.
    unchecked: Vec<BatchId>,
    /// Until when it passes batches on to its transferee, and whose. An origin's batches must not overtake one that was left out.
    bequest: (Time, ValidatorSet),
}

impl Gathering {
    pub fn is_under_way(&self) -> bool {
        !self.unchecked.is_empty()
    }

    fn affords(&mut self, now: Time, origin: ValidatorId, cost: usize, sharers: usize) -> bool {
        let price = Duration::from_secs_f64((cost * sharers) as f64 / RELAY_BYTES_PER_SECOND);
        self.taken.entry(origin).or_default().try_charge(now, price, RELAY_BURST)
    }
}

impl Core {
    /// The relay for a new batch that costs so many `bytes`, unless it should go directly.
    pub(super) fn choose_gatherer(&mut self, bytes: usize) -> Option<ValidatorId> {
        let (me, is_crowd) = (self.me(), peers::crowd(self.peers.committee()) > 0);
        let group = self.router.own_group().filter(|_| is_crowd && self.leader != Some(me))?;
        let turn = self.peers.clock.time(self.now).0 / TURN.as_micros() as u64;
        let mut relays = (turn..).take(group.relays.len()).map(|turn| group.vote_relay(Sequence(turn)));
        let Gathering { avoided, entrusted, .. } = &mut self.gathering;
        // So many have probably been blamed for a leader's faults.
        if avoided.len() * 2 > group.relays.len() {
            *avoided = ValidatorSet::default();
        }
        let relay = relays.find(|&its| !avoided.contains(its) && self.peers.is_live(self.now, its))?;
        let price = Duration::from_secs_f64(bytes as f64 / ORIGIN_BYTES_PER_SECOND);
        (relay != me && entrusted.try_charge(self.now, price, TURN)).then_some(relay)
    }

    pub(super) fn on_entrusted(&mut self, origin: ValidatorId, batch: Batch, number: BatchNumber) {
        let group = self.router.own_group().filter(|group| group.members().any(|its| its == origin));
        let Some(sharers) = group.map(|group| group.members().count()) else { return };
        let id = batch.id();
        if self.mempool.pool.get(id).is_none()
            && self.gathering.affords(self.now, origin, batch.cost(), sharers)
        {
            self.on_origins_batch(origin, batch, number);
            self.gathering.unchecked.extend(self.mempool.pool.get(id).map(|_| id));
        }
    }

    /// Call it when this validator has named a transferee.
    pub(super) fn begin_bequest(&mut self, transferee: ValidatorId) {
        let origins = self.peers.others().filter(|&origin| origin != transferee).collect();
        self.gathering.bequest = (self.now + 2 * self.peers.round_trip(), origins);
        for origin in origins.iter() {
            let waiting = Vec::from_iter(self.mempool.pool.queue(origin).map(|queued| queued.id));
            waiting.into_iter().for_each(|id| self.bequeath(origin, id));
        }
    }

    /// Call it for each batch that its `origin` has sent directly.
    pub(super) fn bequeath(&mut self, origin: ValidatorId, id: BatchId) {
        let (until, origins) = &self.gathering.bequest;
        if self.now >= *until || !origins.contains(origin) || self.mempool.pool.is_pinned(id) {
            return;
        }
        let is_undispersed = self.mempool.pool.get(id).is_some_and(|held| held.dispersed_by.is_none());
        let (sharers, cost) = (self.peers.committee().size(), self.mempool.pool.priced_bytes(id));
        if self.is_carrying() && is_undispersed && self.gathering.affords(self.now, origin, cost, sharers) {
            self.gathering.unchecked.push(id);
            self.pass_on_gathered();
        } else {
            self.gathering.bequest.1.remove(origin);
        }
    }

    /// Call it after each check of signatures.
    pub(super) fn pass_on_gathered(&mut self) {
        let leader = self.leader.filter(|&leader| leader != self.me());
        let pool = &self.mempool.pool;
        let is_judged = |id: &&BatchId| pool.get(**id).is_none_or(|held| held.checked);
        let judged = self.gathering.unchecked.iter().take_while(is_judged).count();
        for id in self.gathering.unchecked.drain(..judged) {
            if let Some((leader, batch)) = leader.zip(pool.checked(id)) {
                self.outbox.send_to(leader, &Message::Batch(batch.clone(), BatchNumber::default()));
            }
        }
    }
}
