//! What a leader puts in its next proposal.

use std::time::Duration;

use super::*;
use crate::tuning::EMPTY_BLOCK_INTERVAL;

impl Core {
    pub(super) fn select_batches(&self, parent: ProposalId) -> Vec<BatchRef> {
        if self.chain.newest_after(parent).is_some_and(|newest| self.chain.ends_epoch(newest)) {
            return Vec::new();
        }
        let tree = &self.chain.tree;
        let taken =
            tree.ancestry(parent).flat_map(|node| &node.proposal.batches).map(|batch| batch.id).collect();
        let dispersal = self.intervals.proposal.as_secs_f64() * self.dispersal_bytes_per_second();
        self.mempool.select(taken, tree.pinned_bytes(), self.is_carrying().then_some(dispersal as usize))
    }

    pub(super) fn dispersal_bytes_per_second(&self) -> f64 {
        let uplink = self.peers.uplink.dispersal_bytes_per_second();
        self.mempool.dispersal_bytes_per_second().min(uplink.unwrap_or(f64::MAX))
    }

    pub(super) fn date(&mut self, parent: ProposalId, batches: &[BatchRef]) -> Timestamp {
        let parent = self.chain.tree.get(parent).map_or(self.chain.tip.time, |node| node.proposal.time);
        let pooled = batches.iter().filter_map(|batch| self.mempool.pool.get(batch.id));
        let ids = pooled.flat_map(|pooled| pooled.batch.glances()).map(|glance| glance.id);
        self.peers.clock.date(self.now, parent, ids)
    }

    /// Whether a proposal of this `time` must be empty. A block frees overdue money only after its lines have run, so
    /// after a pause they would be refused for want of money that their payers should have back.
    pub(super) fn must_submissions_wait(&self, parent: ProposalId, time: Timestamp) -> bool {
        let (newest, clock) = (self.chain.newest_after(parent).unwrap_or(&self.chain.tip), &self.peers.clock);
        let is_overdue = newest.is_due_at(time);
        clock.doubts(self.now, time) || is_overdue && clock.is_resuming(self.now, time)
    }

    /// Whether earlier leaders' forks may leave a follower no room for a proposal of `round`. An empty one needs
    /// none, and its certificate clears those forks away. A liar can so delay batches by one commit at most.
    pub(super) fn may_be_jammed(&self, round: Round) -> bool {
        let (now, chain) = (self.now, &self.chain);
        let is_cramped = |peer| {
            self.peers[peer].cramped
                && self.peers[peer].position == chain.position()
                && self.peers.is_voter(now, peer)
        };
        let is_steady = self.protocol().is_some_and(|protocol| protocol.steady_leader);
        round > chain.tree.anchor.round
            && (is_steady || now - chain.last_commit > crate::tuning::JAM_STALL)
            && self.peers.others().any(is_cramped)
    }

    /// Whether a block should follow `newest` even if no submission waits. A deadline counts once it is `grace` old.
    pub(super) fn is_block_due(&self, newest: &Header, grace: Duration) -> bool {
        let time = self.peers.clock.block_time(self.now).0.saturating_sub(grace.as_micros() as u64);
        newest.wants_successor() || newest.is_due_at(Timestamp(time))
    }

    pub(super) fn wants_empty_block(&self, parent: ProposalId) -> bool {
        let made = self.chain.tree.get(parent).map_or(self.chain.last_commit, |node| node.since);
        let wanted = |newest: &Header| self.is_block_due(newest, ms(0)) && !self.chain.ends_epoch(newest);
        let slot = |time: Time| (time - Time(0)).as_micros() / EMPTY_BLOCK_INTERVAL.as_micros();
        slot(self.now) > slot(made) && self.chain.newest_after(parent).is_some_and(wanted)
    }
}
