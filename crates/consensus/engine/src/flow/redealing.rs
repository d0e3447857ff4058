//! Has a leader deal out a proposed batch that many lack.
//!
//! A leader may get a large batch whose pieces reach few others, as when its origin's line is full. Everybody then asks the
//! leader, and a copy for each would fill its line for seconds. Dealing costs it little more than one copy.

use super::*;
use crate::tuning::PIECES_FIRST;
use crate::wire::{DEALT_BYTES_MIN, Parcel, Request};

impl Core {
    /// Deals each batch of the `request` for which more have now asked than can lie.
    pub(super) fn redeal_wanted_batches(&mut self, asker: ValidatorId, request: &Request) {
        let (Request::Batches { batches, .. } | Request::Bundle { batches, .. }) = request else { return };
        if self.leader != Some(self.me()) || !self.is_carrying() || !self.may_sign() {
            return;
        }
        let (now, epoch, liars_max) = (self.now, self.epoch_number(), self.peers.committee().liars_max());
        for &id in batches.iter().filter(|id| id.bytes as usize >= DEALT_BYTES_MIN) {
            let is_proposed = self.mempool.pool.is_pinned(id);
            if let Some(held) = self.mempool.pool.get_mut(id).filter(|held| is_proposed && held.checked)
                && held.askers.insert(asker)
                && held.askers.len() == liars_max + 1
                && self.router.prepare_batch(now, epoch, &mut self.outbox)
            {
                held.redealt = Some(now);
                self.router.deal(now, Parcel::Batch(held.batch.clone(), held.number));
            }
        }
        self.run_coder();
    }

    /// Takes out of a `request` the batches whose pieces are on their way. Whoever still lacks one asks again.
    pub(super) fn omit_redealt_batches(&self, request: &mut Request) {
        if let Request::Batches { batches, .. } | Request::Bundle { batches, .. } = request {
            let redealt = |id| self.mempool.pool.get(id)?.redealt;
            batches.retain(|&id| redealt(id).is_none_or(|then| self.now - then > PIECES_FIRST));
        }
    }
}
