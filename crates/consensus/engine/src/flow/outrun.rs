//! Replaces a leader under which a voter stays too far behind to take its clients' submissions.
//!
//! A leader can keep its proposals from one validator, and make them faster than that one can fetch them. Nobody else can tell
//! that from a poor uplink or a false claim. So all laggards together cost about one change of leader a minute, and each only until
//! more leaders have been tried than can lie.

use super::batches::BEHIND_BLOCKS;
use super::*;
use crate::tuning::{OUTRUN_EXCUSED_MAX, OUTRUN_MAX};

#[derive(Default)]
pub struct Laggards {
    behind: BTreeMap<ValidatorId, Laggard>,
    /// The voters that have kept up since they last began to vote. No leader answers for one that has come back behind.
    have_kept_up: ValidatorSet,
    /// The last leader that was blamed, and when.
    blamed: Option<(ValidatorId, Time)>,
}

/// A voter that is behind.
struct Laggard {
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
        let (now, me, own, mut outruns) = (self.now, self.me(), self.chain.tip.height, false);
        let Laggards { behind, have_kept_up, blamed } = &mut self.laggards;
        let is_successor = blamed.is_some_and(|(last, at)| last != leader && now - at < OUTRUN_EXCUSED_MAX);
        let is_congested = self.mempool.is_congested(now);
        // The laggard judges itself too, since a change of leader may need its complaint.
        for voter in self.peers.committee().validators() {
            let height = if voter == me { own } else { self.peers[voter].position.height };
            let lag_blocks = self.peers.network_height().max(own).0.saturating_sub(height.0);
            let is_voter = self.peers.is_voter(now, voter);
            if !is_voter {
                have_kept_up.remove(voter);
            } else if lag_blocks <= BEHIND_BLOCKS / 2 {
                have_kept_up.insert(voter);
            }
            if lag_blocks <= BEHIND_BLOCKS || !is_voter {
                behind.remove(&voter);
                continue;
            }
            let afresh = |tried| Laggard { since: now, height, lag_blocks, leader, tried };
            let laggard = behind.entry(voter).or_insert_with(|| afresh(ValidatorSet::default()));
            if laggard.leader != leader || lag_blocks + BEHIND_BLOCKS <= laggard.lag_blocks {
                *laggard = afresh(laggard.tried);
            }
            // No leader helps a machine that is slow or stuck.
            let is_able = height > laggard.height && !self.peers[voter].slow;
            // To a laggard, every network looks congested.
            let is_excused = is_successor || is_congested && voter != me || !have_kept_up.contains(voter);
            let patience = if is_excused { OUTRUN_EXCUSED_MAX } else { OUTRUN_MAX };
            if is_able && now - laggard.since > patience {
                laggard.tried.insert(leader);
                outruns |= laggard.tried.len() <= liars_max;
            }
        }
        *blamed = outruns.then_some((leader, now)).or(*blamed);
        outruns
    }
}
