//! Who leads each round.
//!
//! Each proposal's memo says whose turn is next and who sits out. It follows from the parent's memo and the
//! rounds that failed in between, and voters check it. So the leader of a round depends only on the proposal
//! that it extends, never on how much a validator has seen certified. Nobody can bench another at will,
//! but a leader far from the others benches itself, because its rounds are the slow ones.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_protocol::*;

/// One validator leaves the bench in this many proposals, so those still at fault cost a round only rarely,
/// and never two in a row.
const PAROLE_PROPOSALS: u64 = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Memo {
    /// Leads the next round unless benched.
    next: ValidatorId,
    /// Longest sitting first.
    bench: Vec<ValidatorId>,
}

/// The leaders that may extend one proposal.
pub struct Rota {
    committee: Committee,
    round: Round,
    sequence: Sequence,
    memo: Memo,
}

impl Rota {
    /// `parent` has a quorum, so honest voters have checked its memo. The origin's is empty.
    pub fn after(committee: Committee, first_leader: ValidatorId, parent: &Anchor) -> Self {
        let memo = borsh::from_slice(&parent.memo).unwrap_or(Memo { next: first_leader, bench: Vec::new() });
        Self { committee, round: parent.round, sequence: parent.sequence, memo }
    }

    /// Once everyone off the bench has failed, all validators take plain turns.
    pub fn leader(&self, round: Round) -> ValidatorId {
        let plain = ValidatorId((round.0 % self.committee.size() as u64) as u16);
        self.turns().nth(self.failed_before(round)).unwrap_or(plain)
    }

    /// The memo of `round`'s proposal. A leader that `steps_aside` benches itself if there is room.
    pub fn memo(&self, round: Round, steps_aside: bool) -> Vec<u8> {
        let leader = self.leader(round);
        let is_parole = self.sequence.next().0.is_multiple_of(PAROLE_PROPOSALS);
        let still_benched = self.memo.bench.iter().copied().skip(usize::from(is_parole));
        let failed = self.turns().take(self.failed_before(round));
        let mut bench: Vec<_> = still_benched.chain(failed).filter(|benched| *benched != leader).collect();
        // More than can lie stay off the bench.
        let seats = self.committee.size() / 2;
        bench.drain(..bench.len().saturating_sub(seats));
        if steps_aside && bench.len() < seats {
            bench.push(leader);
        }
        encode(&Memo { next: self.successor(leader), bench })
    }

    fn failed_before(&self, round: Round) -> usize {
        round.0.saturating_sub(self.round.next().0).try_into().unwrap_or(usize::MAX)
    }

    fn turns(&self) -> impl Iterator<Item = ValidatorId> {
        let bench: ValidatorSet = self.memo.bench.iter().copied().collect();
        std::iter::successors(Some(self.memo.next), |validator| Some(self.successor(*validator)))
            .take(self.committee.size())
            .filter(move |validator| !bench.contains(*validator))
    }

    /// Strides about three eighths of the way round, so that neighbours, which tend to fail together, lead
    /// far apart. The stride shares no factor with the size, so it reaches everyone.
    fn successor(&self, validator: ValidatorId) -> ValidatorId {
        let size = self.committee.size();
        let mut stride = size * 3 / 8;
        while common_divisor(stride, size) != 1 {
            stride += 1;
        }
        ValidatorId(((validator.index() + stride) % size) as u16)
    }
}

fn common_divisor(a: usize, b: usize) -> usize {
    if b == 0 { a } else { common_divisor(b, a % b) }
}
