//! Has a leader disperse a proposed batch that many lack.
//!
//! A leader may get a large batch whose shards reach few others, as when its origin's uplink is full. Everybody then asks the
//! leader, and a copy for each would fill its uplink for seconds. Dispersal costs it little more than one copy.

use super::*;
use crate::tuning::SHARDS_FIRST;
use crate::wire::{BatchNumber, DISPERSED_BYTES_MIN, Payload, Request};

impl Core {
    /// Disperses each batch of the `request` for which more have now asked than can lie.
    pub(super) fn redisperse_wanted_batches(&mut self, asker: ValidatorId, request: &Request) {
        let (Request::Batches { batches, .. } | Request::Bundle { batches, .. }) = request else { return };
        if self.leader != Some(self.me()) || !self.is_carrying() || !self.may_sign() {
            return;
        }
        let (now, epoch, liars_max) = (self.now, self.epoch_number(), self.peers.committee().liars_max());
        for &id in batches.iter().filter(|id| id.bytes as usize >= DISPERSED_BYTES_MIN) {
            let is_proposed = self.mempool.pool.is_pinned(id);
            if let Some(held) = self.mempool.pool.get_mut(id).filter(|held| is_proposed && held.checked)
                && held.askers.insert(asker)
                && held.askers.len() == liars_max + 1
                && self.router.prepare_batch(now, epoch, &mut self.outbox)
            {
                held.redispersed = Some(now);
                self.router.disperse(now, Payload::Batch(held.batch.clone(), BatchNumber::default()));
            }
        }
        self.run_coder();
    }

    /// Takes a batch that `leader` has dispersed again, which it marks by giving no number. In the leader's queue, a committed
    /// batch would fill that share and be ordered again by a successor. So it waits there only until its proposal comes.
    pub(super) fn on_redispersed(&mut self, leader: ValidatorId, batch: Batch) {
        let (pool, id) = (&self.mempool.pool, batch.id());
        if pool.is_pinned(id) {
            self.on_batch(leader, batch, None);
        } else if pool.get(id).is_none() && pool.committed_after(id).is_none() {
            self.on_batch(leader, batch, Some(leader));
        }
    }

    /// Takes out of a `request` the batches whose shards are on their way. Whoever still lacks one asks again.
    pub(super) fn omit_redispersed_batches(&self, request: &mut Request) {
        if let Request::Batches { batches, .. } | Request::Bundle { batches, .. } = request {
            let redispersed = |id| self.mempool.pool.get(id)?.redispersed;
            batches.retain(|&id| redispersed(id).is_none_or(|then| self.now - then > SHARDS_FIRST));
        }
    }
}
