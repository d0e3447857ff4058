//! A planned stop. The validator tells its peers that it no longer votes, and sends new submissions elsewhere. But it goes
//! on leading, relaying and voting while the others replace it.

use super::*;

impl Core {
    pub fn on_stopping(&mut self) {
        (self.stopping_since, self.timers.heartbeat) = (Some(self.now), self.now);
    }

    pub fn has_handed_over(&self) -> bool {
        let Some(since) = self.stopping_since else { return false };
        let can_be_spared = self.peers.voters(self.now) > self.chain.epochs.current().quorum();
        let is_replaced = self.leader != Some(self.me()) && self.now - since > self.peers.round_trip();
        !self.may_sign() || !can_be_spared || is_replaced && self.own_batches.oldest().is_none()
    }
}
