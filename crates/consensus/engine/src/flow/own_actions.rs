//! Submissions that a validator makes under its own key, other than a rejoin.

use super::*;
use crate::tuning::{NUDGE_REPEAT, PROBE_REPEAT};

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

    /// Gives the leader work, by asking for an upgrade to the version that the epoch has. That changes nothing.
    pub(super) fn nudge_leader(&mut self) {
        let is_due = self.now >= self.timers.nudge;
        let has_moved = self.chain.last_commit + NUDGE_REPEAT > self.timers.nudge;
        let is_wanted = self.is_read_held_up() && (is_due || has_moved);
        if is_wanted && self.may_sign() && !self.is_behind() {
            self.timers.nudge = self.now + NUDGE_REPEAT;
            let id = SubmissionId::new(self.peers.network_time(self.now), &[0; 10]);
            self.broadcast_batch(self.guard.sign_upgrade(id, self.chain.epochs.current().config.terms()));
        }
    }

    /// A leader can have too few seal a block, which reads must then wait for. On an idle network nobody owes that
    /// block. The next commit certifies it or shows that it has lost.
    fn is_read_held_up(&self) -> bool {
        self.now - self.chain.last_commit > PROBE_REPEAT
            && self.reads.awaits_block(self.now, self.chain.epochs.current().quorum())
    }
}
