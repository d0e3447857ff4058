//! Ending an epoch that an older release began.

use super::*;

impl Core {
    /// The epoch goes on under its old rules until one of these requests is ordered.
    pub(super) fn ask_to_upgrade(&mut self) {
        let is_old = self.chain.epochs.current().version < FormatVersion::NEWEST;
        if is_old && self.may_sign() && !self.is_behind() && self.now >= self.timers.upgrade {
            self.timers.upgrade = self.now + crate::tuning::UPGRADE_REPEAT;
            let id = SubmissionId::new(self.peers.network_time(self.now), &[0; 10]);
            self.broadcast_batch(self.guard.sign_upgrade(id));
        }
    }
}
