//! Replaces a leader under which a voter stays too far behind to take its clients' submissions.
//!
//! A leader can keep its proposals from one validator, and make them faster than that one can fetch them. Nobody else can tell
//! that from a poor line or a false claim. So each laggard costs a change of leader only rarely, and only until more leaders
//! have been tried than can lie.

use super::batches::BEHIND_BLOCKS;
use super::*;
use crate::tuning::OUTRUN_MAX;

/// A voter that is behind.
pub struct Laggard {
    /// When it last gained ground or the leader changed, and its height and its lag then.
    since: Time,
    height: Height,
    lag_blocks: u64,
    leader: ValidatorId,
    /// The leaders that have outrun it.
    tried: ValidatorSet,
}

impl Core {
    pub(super) fn outruns_a_voter(&mut self, leader: ValidatorId, liars_max: usize) -> bool {
        let (now, own, mut outruns) = (self.now, self.chain.tip.height, false);
        // The laggard judges itself too, since a change of leader may need its complaint.
        for voter in self.peers.committee().validators() {
            let height = if voter == self.me() { own } else { self.peers[voter].position.height };
            let lag_blocks = self.peers.network_height().max(own).0.saturating_sub(height.0);
            if lag_blocks <= BEHIND_BLOCKS || !self.peers.is_voter(now, voter) {
                self.laggards.remove(&voter);
                continue;
            }
            let afresh = |tried| Laggard { since: now, height, lag_blocks, leader, tried };
            let laggard = self.laggards.entry(voter).or_insert_with(|| afresh(ValidatorSet::default()));
            if laggard.leader != leader || lag_blocks + BEHIND_BLOCKS <= laggard.lag_blocks {
                *laggard = afresh(laggard.tried);
            }
            // No leader helps a machine that is slow or stuck.
            let is_able = height > laggard.height && !self.peers[voter].slow;
            if is_able && now - laggard.since > OUTRUN_MAX {
                laggard.tried.insert(leader);
                outruns |= laggard.tried.len() <= liars_max;
            }
        }
        outruns
    }
}
