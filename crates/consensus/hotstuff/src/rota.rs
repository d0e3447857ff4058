//! Who leads each round.
//!
//! Leaders take turns in the epoch's succession, except in the rounds of the backstop's holders.
//! Each proposal's memo says whose turn is next and who sits out. It follows from the parent's memo and the
//! rounds that failed in between, and voters check it. So the leader of a round depends only on the quorum
//! that it extends, never on how much a validator has seen certified. Nobody can bench another at will,
//! but a leader far from the others benches itself, because its rounds are the slow ones.
//!
//! A proposal after a failed round also benches all whom more of its timeouts find unfit than can lie.
//! So any number of dead or doubted validators cost one failed round together.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_protocol::*;

/// One validator leaves the bench in this many proposals, so those still at fault cost a round only rarely.
const PAROLE_PROPOSALS: u64 = 256;
/// A holder's first proposals may have no room for batches, and it may have many to order.
const HOLDER_ROUNDS: u64 = 16;

/// So many fit a memo.
const SEATS_MAX: usize = 200;

/// Why a validator sits out, from the least to the most pressing reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Reason {
    Remote { wait_ms: u16 },
    Failed,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Memo {
    /// The place in the succession of whoever leads the next round, unless benched.
    next: u16,
    /// Longest sitting first.
    bench: Vec<(ValidatorId, Reason)>,
    /// What clients would wait under the leader, if it offers to sit out. All else is checked.
    remote_ms: Option<u16>,
}

/// The leaders that may extend one proposal.
pub struct Rota<'a> {
    succession: &'a [ValidatorId],
    committee: Committee,
    round: Round,
    sequence: Sequence,
    memo: Memo,
}

impl<'a> Rota<'a> {
    /// `parent` has a quorum, so honest voters have checked its memo. The origin's is empty.
    pub fn after(committee: Committee, succession: &'a [ValidatorId], parent: &Anchor) -> Self {
        let memo = borsh::from_slice(&parent.memo).unwrap_or_default();
        Self { succession, committee, round: parent.round, sequence: parent.sequence, memo }
    }

    /// Once everyone off the bench has failed, all validators take plain turns.
    pub fn leader(&self, round: Round) -> ValidatorId {
        let plain = self.committee.in_turn(round.0);
        let holder = holder_of(self.committee, self.round, round);
        holder.or_else(|| self.turns().nth(self.failed_before(round))).unwrap_or(plain)
    }

    /// Whether `proposal` is by its round's leader, with a memo that follows from the parent's and from
    /// whom its timeouts find `unfit`.
    pub fn allows(&self, proposal: &Proposal, unfit: ValidatorSet) -> bool {
        let Ok(Memo { remote_ms, .. }) = borsh::from_slice(&proposal.memo) else { return false };
        proposal.proposer == self.leader(proposal.round)
            && proposal.memo == self.next_memo(proposal.round, unfit, remote_ms)
    }

    /// The memo of `round`'s proposal. A `remote` leader says how long clients would wait under it.
    pub fn memo(&self, round: Round, unfit: ValidatorSet, remote: Option<Duration>) -> Vec<u8> {
        let remote_ms = remote.map(|wait| wait.as_millis().try_into().unwrap_or(u16::MAX));
        self.next_memo(round, unfit, remote_ms)
    }

    fn next_memo(&self, round: Round, unfit: ValidatorSet, remote_ms: Option<u16>) -> Vec<u8> {
        let leader = self.leader(round);
        let is_parole = self.sequence.next().0.is_multiple_of(PAROLE_PROPOSALS);
        let still_benched = self.memo.bench.iter().copied().skip(usize::from(is_parole));
        let failed = self.turns().take(self.failed_before(round)).map(|failed| (failed, Reason::Failed));
        let mut bench: Vec<_> =
            still_benched.chain(failed).filter(|(benched, _)| !unfit.contains(*benched)).collect();
        bench.extend(unfit.iter().map(|unfit| (unfit, Reason::Failed)));
        bench.retain(|(benched, _)| *benched != leader);
        bench.extend(remote_ms.map(|wait_ms| (leader, Reason::Remote { wait_ms })));
        while bench.len() > seats(self.committee) {
            let least_pressing = (0..bench.len()).min_by_key(|seat| bench[*seat].1);
            bench.remove(least_pressing.expect("the bench is full"));
        }
        // The order moves on even when a turn goes back, or a liar that trips its successors would lead for ever.
        let failed = self.failed_before(round);
        let furthest = self.turns().nth(failed - usize::from(self.goes_back(failed))).unwrap_or(leader);
        let next = self
            .succession
            .iter()
            .position(|validator| *validator == furthest)
            .map_or(0, |place| place as u16 + 1);
        encode(&Memo { next, bench, remote_ms })
    }

    /// The rounds that the backstop has skipped are nobody's failure.
    fn failed_before(&self, round: Round) -> usize {
        let opening = backstop::turn_of(round) * backstop::ROUNDS_PER_TURN;
        round.0.saturating_sub(self.round.0.max(opening) + 1).try_into().unwrap_or(usize::MAX)
    }

    /// Everyone off the bench, once each. Every second round after a failure goes back to a validator that has
    /// just had its turn without being benched, so that a row of faulty leaders is no long stall.
    fn turns(&self) -> impl Iterator<Item = ValidatorId> {
        let bench: ValidatorSet = self.memo.bench.iter().map(|(benched, _)| *benched).collect();
        let (before, after) = self.succession.split_at(usize::from(self.memo.next) % self.succession.len());
        let mut free =
            after.iter().chain(before).copied().filter(move |validator| !bench.contains(*validator));
        (0..).map_while(move |failed| if self.goes_back(failed) { free.next_back() } else { free.next() })
    }

    /// At an epoch's start nobody has had a turn.
    fn goes_back(&self, failed: usize) -> bool {
        failed % 2 == 1 && self.sequence > Sequence(0)
    }
}

/// Who leads `round` on a `parent` of that round, if the backstop says so. A holder goes on until a round fails.
pub fn holder_of(committee: Committee, parent: Round, round: Round) -> Option<ValidatorId> {
    backstop::holder_of(committee, round, if parent.next() == round { HOLDER_ROUNDS } else { 1 })
}

/// The size of the bench. More than can lie stay off it.
pub fn seats(committee: Committee) -> usize {
    (committee.size() / 2).min(SEATS_MAX)
}

#[cfg(test)]
mod tests {
    use switchyard_types::limits::{MEMO_BYTES_MAX, VALIDATORS_MAX};

    use super::*;

    #[test]
    fn the_fullest_bench_of_the_largest_network_fits_a_memo() {
        let seated = (ValidatorId(0), Reason::Remote { wait_ms: 1 });
        let bench = vec![seated; seats(Committee::new(VALIDATORS_MAX))];
        assert!(encode(&Memo { next: 0, bench, remote_ms: Some(1) }).len() <= MEMO_BYTES_MAX);
    }
}
