//! Batches, in and out of the pool.

use std::time::Duration;

use super::*;
use crate::Set;
use crate::budget::PIPELINE_BYTES_MAX;
use crate::mempool::pool::Arrival;

/// With a batch of its own waiting this long, a validator takes no more than a trickle.
const BUSY_AGE: Duration = ms(1000);
pub const TRICKLE_BYTES: usize = 64 << 10;
/// Further behind its peers than this, a validator sends its clients elsewhere.
const BEHIND_BLOCKS: u64 = 200;
/// A link that is newer than this may have missed a batch through nobody's fault.
const LINK_SETTLED: Duration = ms(2000);
/// How long after a proposal its batches may come, beside a round trip.
const WITHHELD_SLACK: Duration = ms(50);

impl Core {
    pub(super) fn is_behind(&self) -> bool {
        self.peers.network_height().0.saturating_sub(self.chain.tip.height.0) > BEHIND_BLOCKS
    }

    pub fn intake(&self) -> Result<usize, DropReason> {
        if !self.may_sign() || self.is_behind() {
            return Err(DropReason::Behind);
        }
        let slow = self.own_batches.oldest().is_some_and(|oldest| self.now - oldest > BUSY_AGE);
        let is_crowded = self.pool.loose_bytes() + self.chain.tree.pinned_bytes() > PIPELINE_BYTES_MAX;
        let window_room =
            if is_crowded { self.own_batches.window_room(self.chain.last_commit) } else { usize::MAX };
        match self.pool.own_room_bytes().min(window_room) {
            room if room > 0 && !(slow && self.own_batches.bytes > TRICKLE_BYTES) => Ok(room),
            _ => Err(DropReason::Busy),
        }
    }

    pub(super) fn add_checked(&mut self, batch: Verified<Batch>, source: Option<ValidatorId>) {
        let id = batch.id();
        self.pool.add(self.now, batch.into_inner(), source);
        self.mark_checked(id);
    }

    fn mark_checked(&mut self, id: BatchId) {
        if let Some(held) = self.pool.get_mut(id) {
            held.checked = true;
            self.work_stirred = true;
            self.chain.stirred |= self.pool.is_pinned(id);
        }
    }

    /// A stray that the leader has fetched joins the share of whoever gave it.
    pub(super) fn on_fetched(&mut self, from: ValidatorId, batch: Batch) {
        let (id, pinned) = (batch.id(), self.pool.is_pinned(batch.id()));
        if self.pool.get(id).is_none() && (pinned || self.watchdog.is_stray(id)) {
            self.counters.batches_fetched += 1;
            self.on_batch(from, batch, (!pinned).then_some(from));
        }
    }

    pub(super) fn on_batch(&mut self, from: ValidatorId, batch: Batch, source: Option<ValidatorId>) {
        let id = batch.id();
        if self.peers.is_barred(self.now, from) && !self.pool.is_pinned(id) {
            self.counters.frames_dropped += 1;
            return;
        }
        match self.pool.add(self.now, batch, source) {
            Arrival::New => {
                self.checker.add(id, from);
                self.chain.stirred |= self.pool.is_pinned(id);
                let claimers = self.watchdog.take_stray(id);
                if !claimers.is_empty() {
                    claimers.iter().for_each(|claimer| self.take_claim(claimer, id));
                }
            }
            Arrival::Known => {}
            Arrival::NoRoom => self.counters.frames_dropped += 1,
        }
    }

    pub(super) fn take_claim(&mut self, from: ValidatorId, id: BatchId) {
        let quorum = self.chain.epochs.current().quorum();
        self.work_stirred |= self.watchdog.take_claim(self.now, from, id, &mut self.pool, quorum);
    }

    pub(super) fn check_spacing(&self) -> Duration {
        if self.leader == Some(self.me()) { self.pace.leader_check } else { self.pace.follower_check }
    }

    pub(super) fn start_checks(&mut self) {
        while self.checker.due(self.check_spacing()).is_some_and(|due| due <= self.now) {
            self.outbox.push(self.checker.start(self.now, &self.pool));
        }
    }

    pub fn on_checked(&mut self, job: u64, verdicts: Vec<Option<Verified<Batch>>>) {
        for ((id, from), verdict) in self.checker.finish(job).into_iter().zip(verdicts) {
            match verdict {
                Some(batch) => self.mark_checked(batch.id()),
                None => {
                    self.pool.remove(id);
                    self.peers.bar(self.now, from);
                }
            }
        }
    }

    pub(super) fn commit_batch(&mut self, batch: &BatchRef, after: Height) {
        self.own_batches.commit(self.now, batch.id);
        if self.pool.commit(batch.id, after) {
            self.name_withholder(batch.source);
        }
    }

    pub(super) fn batch_patience(&self) -> Duration {
        WITHHELD_SLACK + self.peers.round_trip()
    }

    /// Names the senders that a proposal has long been waiting for. One that waits for ever never commits.
    pub(super) fn watch_senders(&mut self) {
        let patience = self.batch_patience();
        let stuck =
            self.chain.tree.gathering().filter(|node| !node.is_final() && self.now - node.since > patience);
        let missing =
            stuck.flat_map(|node| &node.proposal.batches).filter(|batch| self.pool.get(batch.id).is_none());
        let sources: ValidatorSet =
            missing.map(|batch| batch.source).filter(|&v| self.peers.is_peer(v)).collect();
        if !sources.is_empty() && !self.is_loaded(&Set::default()) {
            sources.iter().for_each(|source| self.name_withholder(source));
        }
    }

    fn name_withholder(&mut self, source: ValidatorId) {
        let settled = |since: Time| self.now - since > LINK_SETTLED;
        if self.peers.is_peer(source)
            && self.peers[source].linked_since.is_some_and(settled)
            && !self.is_behind()
        {
            self.watchdog.name_withholder(self.now, source);
        }
    }
}
