//! A planned stop. The validator tells its peers, and goes on with all its work until they have taken its duties over.

use super::*;
use crate::tuning::{DRAIN_GRACE, DRAIN_MAX, NEIGHBOUR_DISTANCE_MAX};

/// The first wire version that has [`Message::Draining`].
const WIRE_MIN: u16 = 9;

pub struct Drain {
    began: Time,
    /// When it last had a duty.
    needed: Time,
}

impl Core {
    pub fn on_drain(&mut self) {
        if self.drain.is_none() {
            self.drain = Some(Drain { began: self.now, needed: self.now });
            self.review_drain();
            self.timers.heartbeat = self.now;
            self.peers.linked().iter().for_each(|peer| self.announce_drain_to(peer));
        }
    }

    pub(super) fn announce_drain_to(&mut self, peer: ValidatorId) {
        if self.drain.is_some() && self.peers[peer].wire >= Some(WIRE_MIN) {
            self.outbox.send_to(peer, &Message::Draining);
        }
    }

    pub(super) fn on_draining(&mut self, validator: ValidatorId) {
        if !self.peers[validator].draining {
            self.peers.note_drain(self.now, validator);
            self.timers.tick = self.now;
        }
    }

    /// For what others would wait if this validator stopped now.
    pub fn duty(&self) -> Option<&'static str> {
        let me = self.me();
        let duties = [
            (self.has_steady_leader() && self.leader == Some(me), "leader"),
            (self.epoch.panel.is_some_and(|panel| panel.contains(me)), "panel"),
            (self.router.is_relay(), "relay"),
            (self.own_batches.oldest().is_some(), "origin"),
        ];
        duties.into_iter().find_map(|(has, duty)| has.then_some(duty))
    }

    /// Without a quorum of voters that stay, nobody could take a duty over.
    fn has_successors(&self) -> bool {
        let stays = |&peer: &ValidatorId| self.peers.is_voter(self.now, peer) && !self.peers[peer].draining;
        self.peers.others().filter(stays).count() >= self.chain.epochs.current().quorum()
    }

    pub(super) fn review_drain(&mut self) {
        let Some(Drain { began, .. }) = self.drain else { return };
        // Members often stop together. A leader first hears which of its neighbours do, or it could name one as its transferee.
        if self.leader != Some(self.me()) || self.now - began >= NEIGHBOUR_DISTANCE_MAX {
            self.on_draining(self.me());
        }
        if self.duty().is_some() && self.has_successors() {
            self.drain.iter_mut().for_each(|drain| drain.needed = self.now);
        }
    }

    pub(super) fn has_stopped_admitting(&self) -> bool {
        self.drain.as_ref().is_some_and(|drain| self.now - drain.began >= DRAIN_GRACE)
    }

    /// It stays for a round trip after its last duty, since shards and votes are still on their way to it.
    pub fn is_drained(&self) -> bool {
        self.drain.as_ref().is_some_and(|Drain { began, needed }| {
            let is_free = self.now - *needed > self.peers.round_trip() && self.own_batches.oldest().is_none();
            !self.may_sign() || self.has_stopped_admitting() && is_free || self.now - *began >= DRAIN_MAX
        })
    }
}
