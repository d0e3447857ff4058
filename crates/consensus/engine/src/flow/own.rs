//! This validator's own batches, from its clients to a proposal.

mod showing;

use std::time::Duration;

use switchyard_protocol::Recipient;

use super::*;
use crate::ClockNeeds;
use crate::peers::heartbeat_interval;
use crate::tuning::{REPORT_AFTER, RESEND_FIRST, RESEND_MAX};
use crate::wire::{BatchNumber, DISPERSED_BYTES_MIN, Payload};

/// A leader that has had no link for so long has not died, or it would have been replaced. It must fetch this
/// validator's batches from the others.
const CUT_OFF_PATIENCE: Duration = Duration::from_secs(1);

struct Own {
    batch: Batch,
    number: BatchNumber,
    submitted: Time,
    resend: Time,
    reach: Reach,
    /// It is in this validator's manifest.
    is_listed: bool,
}

/// Who has been sent a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    Nobody,
    Leader(ValidatorId),
    /// The leader, unless the relay that [gathers](super::gathering) it has failed.
    Entrusted {
        relay: ValidatorId,
        leader: ValidatorId,
    },
    Everybody,
    /// Everybody, but through relays, which may have lost it.
    Dispersed,
}

/// This validator's uncommitted batches, which it sends until they are ordered.
#[derive(Default)]
pub struct OwnBatches {
    by_age: BTreeMap<u64, Own>,
    numbers: Map<BatchId, u64>,
    last_number: u64,
    /// When the newest batch that has committed was submitted.
    served_through: Time,
    /// It allows five batches for two proposals, and this is how long it has the next one wait.
    floor: Floor,
    pub rest: Duration,
    /// When batches last went to the leader alone. For a while after that, others lack them through nobody's fault.
    pub last_carried: Option<Time>,
    /// The leader, if there is no link to it, and since when.
    cut_off: Option<(ValidatorId, Time)>,
    showing: showing::Showing,
    /// The manifest and when to send it again, until all its batches have gone.
    manifest: Option<(Vec<BatchId>, Time)>,
}

impl Reach {
    fn is_everybody(self) -> bool {
        self == Self::Everybody
    }
}

impl Own {
    fn send(&self, me: ValidatorId, outbox: &mut Outbox) {
        let batch = self.batch.clone();
        match self.reach {
            Reach::Leader(leader) if leader != me => {
                outbox.send_to(leader, &Message::Batch(batch, self.number))
            }
            Reach::Everybody => outbox.send(Recipient::Others, &Message::Batch(batch, self.number)),
            Reach::Entrusted { relay, .. } => outbox.send_to(relay, &Message::Entrusted(batch, self.number)),
            Reach::Leader(_) | Reach::Dispersed | Reach::Nobody => {}
        }
    }
}

impl OwnBatches {
    pub(super) fn add(&mut self, now: Time, batch: Batch) {
        if !self.numbers.contains_key(&batch.id()) {
            self.last_number += 1;
            self.numbers.insert(batch.id(), self.last_number);
            self.by_age.insert(
                self.last_number,
                Own {
                    batch,
                    number: BatchNumber(self.last_number),
                    submitted: now,
                    resend: now + RESEND_FIRST,
                    reach: Reach::Nobody,
                    is_listed: false,
                },
            );
        }
    }

    fn remove(&mut self, id: BatchId) -> Option<Own> {
        self.by_age.remove(&self.numbers.remove(&id)?)
    }

    pub fn commit(&mut self, now: Time, id: BatchId) {
        if let Some(own) = self.remove(id) {
            self.served_through = self.served_through.max(own.submitted);
            self.showing.note_commit(now, own.submitted);
        }
    }

    pub fn oldest(&self) -> Option<Time> {
        self.by_age.values().next().map(|own| own.submitted)
    }
}

impl Core {
    pub fn on_submit(&mut self, batch: Verified<Batch>) {
        let verdict =
            if self.orders_hasty_exit(&batch) { Err(DropReason::Behind) } else { self.may_submit() };
        // The admission queue has refused such submissions one by one, unless the wait has only just begun.
        let wait = self.clock_wait();
        let awaits_clocks = wait.is_any() && wait.holds_back(ClockNeeds::of_batch(&batch));
        let verdict = verdict.and(if awaits_clocks { Err(DropReason::Busy) } else { Ok(()) });
        match verdict {
            Err(reason) if !self.own_batches.numbers.contains_key(&batch.id()) => {
                self.outbox.push(Output::Dropped { batch: batch.id(), reason, sent: false });
            }
            _ => {
                if self.peers.uplink.is_full() {
                    let packed = Message::Batch((*batch).clone(), BatchNumber::default()).encode();
                    self.peers.uplink.charge(self.now, [batch.bytes().len(), packed.len()], self.copies());
                }
                self.own_batches.add(self.now, (*batch).clone());
                let load = self.mempool.load.weight(self.now);
                self.own_batches.rest = self.own_batches.floor.count(
                    self.now,
                    batch.bytes().len(),
                    self.config.interval_floor * 2 / 5,
                    load,
                );
                let own = BatchRef { id: batch.id(), source: self.me() };
                self.add_checked(batch, Some(self.me()));
                self.mempool.pool.sort_in(own, BatchNumber(self.own_batches.numbers[&own.id]));
                self.route_own_batches();
            }
        }
    }

    /// How many bytes this validator's uplink carries for each byte of its own batches. Where the leader carries them,
    /// that is everybody's load, in which it keeps its part.
    pub(super) fn copies(&self) -> usize {
        let others = (self.peers.committee().size() - 1).max(1);
        if self.is_carrying() { self.mempool.load.bytes_per_own_byte().clamp(1, others) } else { others }
    }

    /// Disperses the large batches that have gone nowhere yet, if there are relays for that.
    fn disperse_own_batches(&mut self) {
        let (now, epoch, mut dispersed) = (self.now, self.epoch_number(), Vec::new());
        let is_due =
            |own: &&mut Own| own.reach == Reach::Nobody && own.batch.bytes().len() >= DISPERSED_BYTES_MIN;
        for own in self.own_batches.by_age.values_mut().filter(is_due) {
            if !self.router.prepare_batch(now, epoch, &mut self.outbox) {
                break;
            }
            self.router.disperse(now, Payload::Batch(own.batch.clone(), own.number));
            dispersed.push(own.batch.id());
            own.reach = Reach::Dispersed;
        }
        dispersed.into_iter().for_each(|id| self.mempool.note_dispersed(&self.outlook(), id));
        self.run_coder();
    }

    fn entrust_newest_batch(&mut self, leader: ValidatorId) {
        let newest = self.own_batches.by_age.values().next_back();
        let fresh = newest.filter(|own| own.reach == Reach::Nobody && own.submitted == self.now);
        if let Some(relay) = fresh.map(|own| own.batch.cost()).and_then(|bytes| self.choose_gatherer(bytes))
            && let Some(own) = self.own_batches.by_age.values_mut().next_back()
        {
            own.reach = Reach::Entrusted { relay, leader };
            own.send(self.config.me, &mut self.outbox);
        }
    }

    /// Sends each batch where it has yet to go. Unless it is dispersed, that is to a leader that carries batches, and otherwise
    /// to everybody. A new leader gets the proposed ones too, since its predecessor's proposals may be lost.
    pub fn route_own_batches(&mut self) {
        if self.is_carrying() {
            self.own_batches.last_carried = Some(self.now);
        }
        let unlinked =
            self.leader.filter(|&leader| leader != self.me() && self.peers[leader].linked_since.is_none());
        let cut_off = &mut self.own_batches.cut_off;
        *cut_off =
            unlinked.map(|leader| cut_off.filter(|(its, _)| *its == leader).unwrap_or((leader, self.now)));
        let is_cut_off = cut_off.is_some_and(|(_, since)| self.now - since > CUT_OFF_PATIENCE);
        // A batch waits to be late, is reported twice over, and is fetched.
        let reporting =
            REPORT_AFTER + 3 * (heartbeat_interval(self.peers.committee()) + self.peers.round_trip());
        self.mempool.detour = if is_cut_off { reporting } else { Duration::ZERO };
        // A leader that doubts this validator carries its batches anyway, and a key that is not listed signs no shard.
        let is_doubted = self.is_carrying() && !self.mempool.trusts_dispersal(self.now, self.me());
        if !is_doubted && self.may_sign() {
            self.disperse_own_batches();
        }
        let reach = match (self.is_carrying() && !is_cut_off, self.leader) {
            (true, None) => return,
            (true, Some(leader)) => Reach::Leader(leader),
            (false, _) => Reach::Everybody,
        };
        if let Reach::Leader(leader) = reach {
            self.entrust_newest_batch(leader);
        }
        let relay_patience = 3 * (self.peers.round_trip() + self.intervals.proposal);
        let proposed =
            self.own_batches.by_age.values().rfind(|own| self.mempool.pool.is_pinned(own.batch.id()));
        let proposed_through =
            proposed.map_or(Time(0), |own| own.submitted).max(self.own_batches.served_through);
        for own in self.own_batches.by_age.values_mut() {
            if let Reach::Entrusted { relay, leader } = own.reach
                && reach == Reach::Leader(leader)
            {
                if self.now - own.submitted < relay_patience || self.mempool.pool.is_pinned(own.batch.id()) {
                    continue;
                }
                self.gathering.avoided.insert(relay);
            }
            if own.reach == Reach::Dispersed && (!is_doubted || self.mempool.pool.is_pinned(own.batch.id())) {
                // A leader that has proposed much later ones lacks it, perhaps since it had no room for a failed view's batches.
                let is_passed = proposed_through - own.submitted > REPORT_AFTER
                    && !self.mempool.pool.is_pinned(own.batch.id());
                // From then on it is resent like any other, before the pools drop it.
                if is_passed || self.now - own.submitted > RESEND_MAX {
                    (own.reach, own.resend) = (reach, self.now);
                }
                // An id would cost the leader a further round trip.
                if is_passed
                    && matches!(reach, Reach::Leader(_))
                    && self.peers.uplink.afford_resending(self.now, own.batch.bytes().len())
                {
                    own.resend = self.now + RESEND_FIRST;
                    own.send(self.config.me, &mut self.outbox);
                }
            } else if own.reach != reach && !own.reach.is_everybody() {
                own.reach = reach;
                own.send(self.config.me, &mut self.outbox);
            }
        }
    }

    /// Tells the clients of all waiting batches to go elsewhere. Peers may still order those that they hold.
    pub(super) fn give_up_own_batches(&mut self) {
        self.own_batches.numbers.clear();
        for Own { batch, .. } in std::mem::take(&mut self.own_batches.by_age).into_values() {
            self.outbox.push(Output::Dropped { batch: batch.id(), reason: DropReason::Behind, sent: true });
        }
    }

    pub(super) fn give_up_own_batch(&mut self, batch: BatchId, reason: DropReason) {
        if self.own_batches.remove(batch).is_some() {
            self.outbox.push(Output::Dropped { batch, reason, sent: true });
        }
    }

    pub(super) fn broadcast_batch(&mut self, batch: Verified<Batch>) {
        self.outbox.send(Recipient::Others, &Message::Batch((*batch).clone(), BatchNumber::default()));
        self.add_checked(batch, Some(self.me()));
    }

    /// For a link that has come up, since the last one may have lost them.
    pub(super) fn send_own_batches(&mut self, peer: ValidatorId) {
        let is_for_peer = |own: &&Own| own.reach.is_everybody() || own.reach == Reach::Leader(peer);
        for own in self.own_batches.by_age.values().filter(is_for_peer) {
            self.outbox.send_to(peer, &Message::Batch(own.batch.clone(), own.number));
        }
        if let Some((batches, _)) = &self.own_batches.manifest {
            self.outbox.send_to(peer, &Message::Manifest(batches.clone()));
        }
    }
}
