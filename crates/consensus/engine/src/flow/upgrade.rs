//! A validator's request for the newest format. It ends an epoch that an older release began. In any other it changes
//! nothing, and serves as work for the leader.

use super::*;
use crate::tuning::{PROBE_REPEAT, UPGRADE_REPEAT};

impl Core {
    /// An old epoch goes on under its old rules until one of these requests is ordered.
    pub(super) fn ask_to_upgrade(&mut self) {
        let is_old = self.chain.epochs.current().version < FormatVersion::NEWEST;
        let is_due = self.now >= self.timers.upgrade;
        let has_moved = self.chain.last_commit + UPGRADE_REPEAT > self.timers.upgrade;
        let is_wanted = is_old && is_due || self.is_read_held_up() && (is_due || has_moved);
        if is_wanted && self.may_sign() && !self.is_behind() {
            self.timers.upgrade = self.now + UPGRADE_REPEAT;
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
