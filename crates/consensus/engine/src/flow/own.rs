//! This validator's own batches, from its clients to a proposal.

use std::time::Duration;

use switchyard_protocol::Recipient;

use super::*;
use crate::mempool::manifests;
use crate::pace::Route;
use crate::peers::heartbeat_interval;
use crate::tuning::{REPORT_AFTER, RESEND_FIRST, RESEND_MAX};
use crate::wire::BatchNumber;

/// So many of its oldest batches are all that an origin can report, and so all that it need show.
const SHOWN_MAX: usize = 8;
/// A batch is given the time that it takes to reach everybody at this rate. Large batches are late mostly under
/// overload, which showing them would make worse.
const SHOWING_BYTES_PER_SECOND: f64 = 4e6;
/// For the same reason, an origin that gets its share of a heavy load shows no younger batch.
const SERVED_PATIENCE: Duration = Duration::from_secs(3);
/// After an outage, old batches commit within this time of each other, and need no manifest.
const DRAINING_MAX: Duration = Duration::from_secs(1);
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
    Everybody,
    /// Everybody, to spare a leader that would carry it.
    Spread,
}

/// This validator's uncommitted batches, which it sends until they are ordered.
#[derive(Default)]
pub struct OwnBatches {
    by_age: BTreeMap<u64, Own>,
    numbers: Map<BatchId, u64>,
    last_number: u64,
    /// When batches last went to the leader alone. For a while after that, others lack them through nobody's fault.
    pub last_carried: Option<Time>,
    /// The leader, if there is no link to it, and since when.
    cut_off: Option<(ValidatorId, Time)>,
    /// When a batch that had waited long was first committed, since a manifest was last considered.
    served_late: Option<Time>,
    /// The manifest and when to send it again, until all its batches have gone.
    manifest: Option<(Vec<BatchId>, Time)>,
}

impl Reach {
    fn is_everybody(self) -> bool {
        matches!(self, Self::Everybody | Self::Spread)
    }
}

impl Own {
    /// Whether it has waited for `patience`, beside the time that it would take to show to so many `validators`.
    fn has_waited(&self, now: Time, patience: Duration, validators: usize) -> bool {
        let sending = (self.batch.bytes().len() * validators) as f64 / SHOWING_BYTES_PER_SECOND;
        now - self.submitted > patience + Duration::from_secs_f64(sending)
    }

    fn send(&self, me: ValidatorId, outbox: &mut Outbox) {
        let batch = self.batch.clone();
        match self.reach {
            Reach::Leader(leader) if leader != me => {
                outbox.send_to(leader, &Message::Batch(batch, self.number))
            }
            Reach::Everybody => outbox.send(Recipient::Others, &Message::Batch(batch, self.number)),
            Reach::Spread => outbox.send(Recipient::Others, &Message::Spread(batch, self.number)),
            Reach::Leader(_) | Reach::Nobody => {}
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
        if self.remove(id).is_some_and(|own| now - own.submitted > SERVED_PATIENCE) {
            self.served_late.get_or_insert(now);
        }
    }

    pub fn oldest(&self) -> Option<Time> {
        self.by_age.values().next().map(|own| own.submitted)
    }
}

impl Core {
    pub fn on_submit(&mut self, batch: Verified<Batch>) {
        match self.may_submit() {
            Err(reason) if !self.own_batches.numbers.contains_key(&batch.id()) => {
                self.outbox.push(Output::Dropped { batch: batch.id(), reason, sent: false });
            }
            _ => {
                if self.peers.line.is_full() {
                    let packed = Message::Batch((*batch).clone(), BatchNumber::default()).encode();
                    self.peers.line.charge(self.now, [batch.bytes().len(), packed.len()], self.copies());
                }
                self.own_batches.add(self.now, (*batch).clone());
                let own = BatchRef { id: batch.id(), source: self.me() };
                self.add_checked(batch, Some(self.me()));
                self.mempool.pool.sort_in(own, BatchNumber(self.own_batches.numbers[&own.id]));
                self.route_own_batches();
            }
        }
    }

    /// How many bytes this validator's line carries for each byte of its own batches. Where the leader carries them,
    /// that is everybody's load, in which it keeps its part.
    pub(super) fn copies(&self) -> usize {
        let others = (self.peers.committee().size() - 1).max(1);
        if self.is_carrying() { self.mempool.load.bytes_per_own_byte().clamp(1, others) } else { others }
    }

    pub fn batch_route(&self) -> Route {
        let spreads = self.mempool.load.calls_for_spreading(self.now);
        match self.is_carrying() {
            true if spreads && self.leader != Some(self.me()) => Route::Spread,
            true => Route::Leader,
            false => Route::Everybody,
        }
    }

    /// Sends each batch where it has yet to go: to a leader that carries batches, and otherwise to everybody. A new
    /// leader gets the proposed ones too, since its predecessor's proposals may be lost.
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
        let reach = match (self.is_carrying() && !is_cut_off, self.leader) {
            (true, None) => return,
            (true, Some(leader)) => Reach::Leader(leader),
            (false, _) => Reach::Everybody,
        };
        let spreads = self.batch_route() == Route::Spread;
        for own in self.own_batches.by_age.values_mut() {
            if own.reach != reach && !own.reach.is_everybody() {
                let is_spread = spreads
                    && own.reach == Reach::Nobody
                    && self.mempool.load.afford_spreading(
                        self.now,
                        own.batch.bytes().len(),
                        self.peers.committee(),
                    );
                own.reach = if is_spread { Reach::Spread } else { reach };
                own.send(self.config.me, &mut self.outbox);
            }
        }
    }

    /// Shows everybody the batches by which they can hold the leader to account: the oldest unproposed one once it
    /// is a little late, and the oldest few, proposed or not, once they have long been uncertified.
    pub(super) fn show_late_batches(&mut self) {
        let (now, validators) = (self.now, self.peers.committee().size());
        let is_served = self.mempool.load.is_served(now, self.peers.committee());
        let little_late = self.outlook().trip + REPORT_AFTER;
        let shown_max = SHOWN_MAX.min(self.mempool.room_to_show(&self.outlook()));
        let mut is_first_unproposed = shown_max > 0;
        for (rank, own) in self.own_batches.by_age.values_mut().enumerate() {
            let is_unproposed = !self.mempool.pool.is_pinned(own.batch.id());
            let patience = match is_unproposed && std::mem::take(&mut is_first_unproposed) {
                true => little_late,
                false if rank < shown_max => RESEND_FIRST.max(little_late * 2),
                false => continue,
            };
            let patience = if is_served { patience.max(SERVED_PATIENCE) } else { patience };
            if !own.reach.is_everybody()
                && own.has_waited(now, patience, validators)
                && self.peers.line.afford_resending(now, own.batch.bytes().len() * validators)
            {
                (own.reach, own.resend) = (Reach::Everybody, now + RESEND_FIRST);
                own.send(self.config.me, &mut self.outbox);
            }
        }
    }

    /// Shows everybody all its old batches and their [manifest](manifests), if the leader serves some and leaves the
    /// rest. A leader that serves none is caught by the oldest. One manifest stands until all its batches have gone,
    /// since a new one would start their clocks again.
    pub(super) fn show_manifest(&mut self) {
        let (now, me, committee) = (self.now, self.me(), self.peers.committee());
        let has_liars = self.outlook().liars_max > 0;
        let OwnBatches { by_age, served_late, manifest, .. } = &mut self.own_batches;
        manifest.take_if(|_| !by_age.values().any(|own| own.is_listed));
        if manifest.is_none() && served_late.take_if(|at| now - *at > DRAINING_MAX).is_some() && has_liars {
            let mut batches = Vec::new();
            let old =
                by_age.values_mut().filter(|own| own.has_waited(now, SERVED_PATIENCE, committee.size()));
            for own in old.take(manifests::len_max(committee)) {
                if !own.reach.is_everybody() {
                    (own.reach, own.resend) = (Reach::Everybody, now + RESEND_MAX);
                    own.send(me, &mut self.outbox);
                }
                own.is_listed = true;
                batches.push(own.batch.id());
            }
            *manifest = (!batches.is_empty()).then_some((batches, now));
        }
        if let Some((batches, resend)) = manifest.as_mut().filter(|(_, resend)| *resend <= now) {
            *resend = now + RESEND_MAX;
            self.outbox.send(Recipient::Others, &Message::Manifest(batches.clone()));
            self.mempool.take_manifest(me, batches.clone(), Some(now));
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

    /// Sends again those that may have been dropped, and gives up on those that can no longer be ordered.
    pub(super) fn resend_own_batches(&mut self) {
        let (now, me, patience) = (self.now, self.me(), self.crowd_patience());
        let mut expired = Vec::new();
        let ranked = self.own_batches.by_age.values_mut().enumerate();
        for (rank, own) in ranked.filter(|(_, own)| own.resend.max(own.submitted + patience) <= now) {
            let (id, age) = (own.batch.id(), now - own.submitted);
            own.resend = now + age.min(RESEND_MAX);
            if age > limits::ID_EARLY_MAX + limits::ID_LATE_MAX {
                expired.push(id);
            } else if !self.mempool.pool.is_pinned(id)
                || own.is_listed
                || (rank < SHOWN_MAX && own.reach.is_everybody())
            {
                let copies = if own.reach.is_everybody() { self.peers.committee().size() } else { 1 };
                if self.peers.line.afford_resending(now, own.batch.bytes().len() * copies) {
                    own.send(me, &mut self.outbox);
                }
                // It may have been in a peer's share first, and have been dropped from there.
                self.mempool.pool.add(now, own.batch.clone(), Some(me));
                self.mempool.pool.get_mut(id).expect("an own batch always has room").checked = true;
                self.mempool.pool.sort_in(BatchRef { id, source: me }, own.number);
            }
        }
        for batch in expired {
            self.own_batches.remove(batch);
            self.outbox.push(Output::Dropped { batch, reason: DropReason::TimedOut, sent: true });
        }
    }
}
