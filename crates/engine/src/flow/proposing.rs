//! What a leader puts in its next proposal.

use std::time::Duration;

use switchyard_types::limits::PROPOSAL_BYTES_MAX;

use super::*;
use crate::budget::PIPELINE_BYTES_MAX;

/// Between empty blocks that lead up to the end of an epoch.
const EMPTY_BLOCK_INTERVAL: Duration = ms(20);
/// After so many leaders in a row have failed, the next opens with an empty proposal.
const JAM_LEADERS: u32 = 4;

impl Core {
    pub(super) fn select_batches(&self, parent: ProposalId) -> Vec<BatchRef> {
        if self.chain.newest_after(parent).is_some_and(|newest| self.chain.ends_epoch(newest)) {
            return Vec::new();
        }
        let tree = &self.chain.tree;
        let room_bytes = PIPELINE_BYTES_MAX.saturating_sub(tree.pinned_bytes()).min(PROPOSAL_BYTES_MAX);
        let taken =
            tree.ancestry(parent).flat_map(|node| &node.proposal.batches).map(|batch| batch.id).collect();
        self.pool.select(taken, room_bytes, |source, held| self.watchdog.may_propose(source, held))
    }

    /// Whether followers may have no room for a child of `parent`. An empty one needs none, and its certificate
    /// clears their forks away. Rounds alone may have been skipped, and leaders alone may just be ahead of the seals.
    pub(super) fn may_be_jammed(&self, parent: ProposalId, round: Round) -> bool {
        let tree = &self.chain.tree;
        let parent_round = tree.get(parent).map_or(tree.anchor.round, |node| node.proposal.round);
        self.watchdog.failed_leaders() >= JAM_LEADERS
            && round.0.saturating_sub(parent_round.0) >= u64::from(JAM_LEADERS)
    }

    pub(super) fn wants_empty_block(&self, parent: ProposalId) -> bool {
        let made = self.chain.tree.get(parent).map_or(self.chain.last_commit, |node| node.since);
        let wanted = |newest: &Header| newest.wants_successor() && !self.chain.ends_epoch(newest);
        self.now >= made + EMPTY_BLOCK_INTERVAL && self.chain.newest_after(parent).is_some_and(wanted)
    }
}
