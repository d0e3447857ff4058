//! What the proposal of a decision to recover meant in releases 0.4.0 to 0.6.0.

use std::time::Duration;

use crate::formats::*;

/// Releases up to 0.5.0 used the decided rounds below this.
const RANKED_ROUND_MIN: u64 = (1 << 63) + (1 << 62);
const ROLLBACK_LEAP: Duration = Duration::from_secs(3600);

fn accepts_loss(proposal: &Proposal) -> bool {
    proposal.round.is_decided() && proposal.memo.len() > size_of::<Digest>()
}

/// What the id of an era that the proposal begins rests on, given the hash of the block before the epoch's last.
pub fn era_seed(proposal: &Proposal, parent: &Digest) -> Digest {
    if accepts_loss(proposal) { proposal.id() } else { *parent }
}

/// For a decision of release 0.6.0 that accepts a rollback, its rank, which is no less than the time when it was drafted.
pub fn accepted_at(proposal: &Proposal) -> Option<Timestamp> {
    proposal.round.0.checked_sub(RANKED_ROUND_MIN).filter(|_| accepts_loss(proposal)).map(Timestamp)
}

/// The time of the proposal's blocks, after a block of time `parent`. If that is later than the date of an accepted rollback,
/// block time leaps past the undone ids.
pub fn block_time(proposal: &Proposal, parent: Timestamp) -> Timestamp {
    let is_dated_rollback = accepts_loss(proposal) && proposal.time != Timestamp(0);
    if is_dated_rollback && parent > proposal.time {
        parent + ROLLBACK_LEAP
    } else {
        parent.max(proposal.time)
    }
}

/// The least number that an account may be opened under after the proposal. Releases up to 0.5.0 named none.
pub fn next_account(proposal: &Proposal) -> u32 {
    if proposal.rules() == Rules::Version3 {
        return proposal.rollback().map_or(0, |rollback| rollback.next_account);
    }
    let named = proposal.memo.get(size_of::<Digest>()..).filter(|_| proposal.round.is_decided());
    named.and_then(|bytes| bytes.try_into().ok()).map_or(0, u32::from_le_bytes).min(ACCOUNTS_MAX)
}
