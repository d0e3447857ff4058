//! Submissions that a validator makes under its own key, other than a rejoin.

use super::*;
use crate::tuning::{ANNOUNCEMENT_REPEAT, PROBE_REPEAT};

impl Core {
    pub fn on_import_step(&mut self, step: ImportStep) {
        if self.may_sign() && !self.is_behind() {
            let id = SubmissionId::new(self.peers.network_time(self.now), &[1; 10]);
            self.broadcast_batch(self.guard.sign_import(
                id,
                self.chain.epochs.current().config.terms(),
                step,
            ));
        }
    }

    /// Corrects what the chain says of this validator, whether it has been upgraded or taken back. That also makes a block.
    pub(super) fn review_readiness(&mut self) {
        let is_ready = self.config.release.version > self.chain.epochs.current().version;
        let is_misstated = !self.chain.tip.is_before_upgrade()
            && self.chain.tip.rollout().ready.contains(self.me()) != is_ready;
        // A rollback has led from the old ledger straight into version 4. Its header has no room for the posts that it has kept.
        let lacks_roster = self.chain.tip.generation.is_none()
            && self.chain.epochs.current().config.last_rollback().is_some();
        if (is_misstated || lacks_roster) && self.now >= self.timers.announcement {
            self.announce_version();
        }
    }

    /// Gives the leader work, by an announcement that need not be news.
    pub(super) fn nudge_leader(&mut self) {
        let is_due = self.now >= self.timers.announcement;
        if self.is_read_held_up() && (is_due || self.has_moved_since_announcement()) {
            self.announce_version();
        }
    }

    /// While block time is ahead of the clocks, only blocks move it, and only a submission makes a block before a
    /// deadline. The leader makes that submission, and the others take turns if it does not.
    pub(super) fn keep_time_running(&mut self) {
        let turn = self.peers.clock.wall_time(self.now).0 / ANNOUNCEMENT_REPEAT.as_micros() as u64;
        let is_due = self.now >= self.timers.announcement;
        let is_called = match self.leader == Some(self.me()) {
            true => is_due || self.has_moved_since_announcement(),
            false => {
                is_due
                    && self.now - self.chain.last_commit > ANNOUNCEMENT_REPEAT
                    && self.peers.committee().in_turn(turn) == self.me()
            }
        };
        if is_called && self.peers.clock.stands(self.now) && self.own_batches.oldest().is_none() {
            self.announce_version();
        }
    }

    fn has_moved_since_announcement(&self) -> bool {
        self.chain.last_commit + ANNOUNCEMENT_REPEAT > self.timers.announcement
    }

    fn announce_version(&mut self) {
        if self.may_sign() && !self.is_behind() {
            self.timers.announcement = self.now + ANNOUNCEMENT_REPEAT;
            let id = SubmissionId::new(self.peers.network_time(self.now), &[0; 10]);
            let terms = self.chain.epochs.current().config.terms();
            self.broadcast_batch(self.guard.sign_version(id, terms, self.config.release.version));
        }
    }

    /// A leader can have too few seal a block, which reads must then wait for. On an idle network nobody owes that
    /// block. The next commit certifies it or shows that it has lost.
    fn is_read_held_up(&self) -> bool {
        self.now - self.chain.last_commit > PROBE_REPEAT
            && self.reads.awaits_block(self.now, self.chain.epochs.current().quorum())
    }
}
