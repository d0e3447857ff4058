//! Keeps holds, accepts and joins out of blocks whose time too few clocks bear out.
//!
//! A batch that waits leaves the pool. So it is not proposed, not reported and not owed, and no leader is late for it.

use super::*;
use crate::ClockWait;
use crate::tuning::{CLOCKS_AGREE_AT_ADMISSION, CLOCKS_AGREE_IN_POOL};

impl Core {
    pub fn clock_wait(&self) -> ClockWait {
        self.peers.clock.wait(self.now, CLOCKS_AGREE_AT_ADMISSION)
    }

    pub(super) fn drop_batches_that_await_clocks(&mut self) {
        let wait = self.peers.clock.wait(self.now, CLOCKS_AGREE_IN_POOL);
        if !wait.is_any() {
            return;
        }
        let pool = &self.mempool.pool;
        let queued = self.peers.committee().validators().flat_map(|origin| pool.queue(origin));
        let waits = |id: &BatchId| pool.clock_needs(*id).is_some_and(|needs| wait.holds_back(needs));
        for id in Vec::from_iter(queued.map(|queued| queued.id).filter(waits)) {
            self.mempool.pool.set_aside(id);
            self.give_up_own_batch(id, DropReason::Busy);
        }
    }

    /// Whether to deny a proposal the vote for a batch that should have waited.
    pub(super) fn awaits_clocks(&self, proposal: &Proposal) -> bool {
        let wait = self.peers.clock.wait_at_vote(self.now, proposal.time);
        let mut needs = proposal.batches.iter().filter_map(|batch| self.mempool.pool.clock_needs(batch.id));
        wait.is_any()
            && !self.may_ignore_clocks(proposal.proposer)
            && needs.any(|needs| wait.holds_back(needs))
    }

    /// Release 0.8.0 passes over no batch, so refusing it would stop all payments whenever it leads.
    fn may_ignore_clocks(&self, proposer: ValidatorId) -> bool {
        self.chain.epochs.current().version < FormatVersion::V5
            && self.peers[proposer].wire.is_some_and(|wire| wire < self.config.release.wire.newest)
    }
}
