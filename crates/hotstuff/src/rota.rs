//! Who leads each round.
//!
//! Each proposal's memo says whose turn is next and who sits out. It follows from the parent's memo and the
//! rounds that failed in between, and voters check it. So the leader of a round depends only on the proposal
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
/// One proposal in this many has no understudy. Otherwise two liars that can trip whoever follows them
/// could lead for ever.
const UNAIDED_PROPOSALS: u64 = 4;
/// For the same reason, the leader of one proposal in this many is not its first substitute.
const UNPROVEN_PROPOSALS: u64 = 16;

/// Why a validator sits out, from the least to the most pressing reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Reason {
    Remote { round_trip_ms: u16 },
    Failed,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Memo {
    /// Leads the next round unless benched.
    next: ValidatorId,
    leader: ValidatorId,
    /// The leader before, which has just shown that it works. It takes over if the next round fails, so that
    /// faulty leaders seldom come two in a row.
    understudy: ValidatorId,
    /// Longest sitting first.
    bench: Vec<(ValidatorId, Reason)>,
    /// The leader's round trip to a quorum, if it offers to sit out. All else is checked.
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
        let first = succession[0];
        let fresh =
            Memo { next: first, leader: first, understudy: first, bench: Vec::new(), remote_ms: None };
        let memo = borsh::from_slice(&parent.memo).unwrap_or(fresh);
        Self { succession, committee, round: parent.round, sequence: parent.sequence, memo }
    }

    /// Once everyone off the bench has failed, all validators take plain turns.
    pub fn leader(&self, round: Round) -> ValidatorId {
        let plain = ValidatorId((round.0 % self.committee.size() as u64) as u16);
        let failed = self.failed_before(round);
        self.turns().nth(failed).map_or(plain, |in_turn| self.substitute(failed).unwrap_or(in_turn))
    }

    /// After two failed rounds, every other one goes to a leader from outside the order of turns, which liars
    /// can fill in a row: first to the one that has just succeeded, and then to others by lot. The rounds between stay in that order, so that validators of version 0.1, which know
    /// of no substitutes, agree on at least half the leaders.
    fn substitute(&self, failed: usize) -> Option<ValidatorId> {
        let tried = (failed / 2).checked_sub(1).filter(|_| failed.is_multiple_of(2))?;
        let proven = (!self.sequence.0.is_multiple_of(UNPROVEN_PROPOSALS)).then_some(self.memo.leader);
        let (before, after) =
            self.succession.split_at((self.round.0 % self.succession.len() as u64) as usize);
        let first_two: ValidatorSet = self.turns().take(2).collect();
        let is_untainted = |drawn: &ValidatorId| {
            !first_two.contains(*drawn) && !self.memo.bench.contains(&(*drawn, Reason::Failed))
        };
        proven.iter().chain(after).chain(before).copied().filter(is_untainted).nth(tried)
    }

    /// Whether `proposal` is by its round's leader, with a memo that follows from the parent's and from
    /// whom its timeouts find `unfit`.
    pub fn allows(&self, proposal: &Proposal, unfit: ValidatorSet) -> bool {
        let Ok(Memo { remote_ms, .. }) = borsh::from_slice(&proposal.memo) else { return false };
        proposal.proposer == self.leader(proposal.round)
            && proposal.memo == self.next_memo(proposal.round, unfit, remote_ms)
    }

    /// The memo of `round`'s proposal. A `remote` leader gives its round trip.
    pub fn memo(&self, round: Round, unfit: ValidatorSet, remote: Option<Duration>) -> Vec<u8> {
        let remote_ms = remote.map(|round_trip| round_trip.as_millis().try_into().unwrap_or(u16::MAX));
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
        bench.extend(remote_ms.map(|round_trip_ms| (leader, Reason::Remote { round_trip_ms })));
        while bench.len() > seats(self.committee) {
            let least_pressing = (0..bench.len()).min_by_key(|seat| bench[*seat].1);
            bench.remove(least_pressing.expect("the bench is full"));
        }
        let stood_in = self.failed_before(round) == 1 && self.understudy() == Some(leader);
        let next = if stood_in { self.memo.next } else { self.successor(leader) };
        encode(&Memo { next, leader, understudy: self.memo.leader, bench, remote_ms })
    }

    fn failed_before(&self, round: Round) -> usize {
        round.0.saturating_sub(self.round.next().0).try_into().unwrap_or(usize::MAX)
    }

    /// Everyone off the bench, once each.
    fn turns(&self) -> impl Iterator<Item = ValidatorId> {
        let understudy = self.understudy();
        let mut others = self.in_rotation().filter(move |validator| Some(*validator) != understudy);
        others.next().into_iter().chain(understudy).chain(others)
    }

    fn understudy(&self) -> Option<ValidatorId> {
        let is_free = self.in_rotation().skip(1).any(|validator| validator == self.memo.understudy);
        (is_free && !self.sequence.0.is_multiple_of(UNAIDED_PROPOSALS)).then_some(self.memo.understudy)
    }

    fn in_rotation(&self) -> impl Iterator<Item = ValidatorId> {
        let bench: ValidatorSet = self.memo.bench.iter().map(|(benched, _)| *benched).collect();
        let (size, stride) = (self.committee.size(), stride(self.committee));
        let first = self.memo.next.index();
        (0..size)
            .map(move |turn| ValidatorId(((first + turn * stride) % size) as u16))
            .filter(move |validator| !bench.contains(*validator))
    }

    fn successor(&self, validator: ValidatorId) -> ValidatorId {
        ValidatorId(((validator.index() + stride(self.committee)) % self.committee.size()) as u16)
    }
}

/// The size of the bench. More than can lie stay off it.
pub fn seats(committee: Committee) -> usize {
    committee.size() / 2
}

/// About three eighths of the way round, so that neighbours, which tend to fail together, lead far apart.
/// It shares no factor with the size, so it reaches everyone.
fn stride(committee: Committee) -> usize {
    let mut stride = committee.size() * 3 / 8;
    while common_divisor(stride, committee.size()) != 1 {
        stride += 1;
    }
    stride
}

fn common_divisor(a: usize, b: usize) -> usize {
    if b == 0 { a } else { common_divisor(b, a % b) }
}
