//! How long a commit each peer may send. A liar can leave out certificates, so that true history passes as one commit,
//! and every later read of any of its blocks would pay for all of them. Honest peers hold long commits too.
//!
//! So a peer that overruns its allowance loses its turn. The allowance doubles only once an honest peer has overrun it
//! too, or nobody is left who might send less.

use std::collections::BTreeMap;

use switchyard_store::Point;
use switchyard_types::*;

/// Silent peers are waited for until another has overrun the same allowance again so often. That takes two minutes at
/// least, and each time the turn passes to every peer that has not failed lately.
const REPEATS_MAX: u32 = 6;

/// How often the first allowance is doubled. None is no limit but that of every commit.
pub(super) type Doublings = Option<u32>;

/// What the peers have shown of the commit after one point.
#[derive(Default)]
struct Contest {
    /// How many allowances each has overrun.
    overruns: BTreeMap<ValidatorId, u32>,
    repeats: BTreeMap<ValidatorId, u32>,
    /// Those that lack this history, or have sent it wrong.
    excused: ValidatorSet,
}

pub(super) struct Lengths {
    me: ValidatorId,
    committee: Committee,
    /// At most one for each hole.
    contests: BTreeMap<Point, Contest>,
}

impl Lengths {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        Self { me, committee, contests: BTreeMap::new() }
    }

    pub fn allowed(&self, after: Point, peer: ValidatorId) -> Doublings {
        let Some(Contest { overruns, repeats, excused }) = self.contests.get(&after) else { return Some(0) };
        if repeats.get(&peer).is_some_and(|&count| count >= REPEATS_MAX) {
            return None;
        }
        let of = |validator| overruns.get(&validator).copied().unwrap_or(0);
        let rivals = self
            .committee
            .validators()
            .filter(|&its| its != self.me && its != peer && !excused.contains(its));
        let shortest_rival = rivals.map(of).min()?;
        let is_honest = |&count: &u32| {
            overruns.values().filter(|&&its| its >= count).count() > self.committee.liars_max()
        };
        let honest = overruns.values().copied().filter(is_honest).max().unwrap_or(0);
        Some(shortest_rival.max(honest))
    }

    /// False if the peer has overrun as much before.
    pub fn overrun(&mut self, after: Point, peer: ValidatorId, doublings: u32) -> bool {
        let Contest { overruns, repeats, .. } = self.contests.entry(after).or_default();
        let is_new = overruns.insert(peer, doublings + 1).is_none_or(|before| before <= doublings);
        *repeats.entry(peer).or_default() += u32::from(!is_new);
        is_new
    }

    /// The peer has answered, and with nothing of use.
    pub fn excuse(&mut self, after: Point, peer: ValidatorId) {
        if let Some(contest) = self.contests.get_mut(&after) {
            contest.excused.insert(peer);
        }
    }

    /// The peer has proved a commit that ends at `end`. What it has learnt of the others still holds, or a hole that it
    /// alone can fill would wait for them at every commit.
    pub fn advance(&mut self, after: Point, end: Point, peer: ValidatorId) {
        let Some(mut contest) = self.contests.remove(&after) else { return };
        contest.overruns.clear();
        contest.repeats.retain(|its, _| *its == peer);
        contest.excused.remove(peer);
        self.contests.retain(|point, _| !(after..end).contains(point));
        self.contests.insert(end, contest);
    }

    /// No hole follows `after`.
    pub fn forget(&mut self, after: Point) {
        self.contests.remove(&after);
    }
}
