//! How long a commit each peer may send. A liar can leave out certificates, so that true history passes as one commit,
//! and every later read of any of its blocks would pay for all of them. Honest peers hold long commits too.
//!
//! So a peer that overruns its allowance loses its turn. The allowance doubles only once an honest peer has overrun it
//! too, or nobody is left who might send less.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_store::Point;
use switchyard_types::{Committee, Sequence, Time, ValidatorId, ValidatorSet};

use super::proof::ALLOWED_STEPS;

/// So long after a peer first overran, silent ones get a last turn, and are then done without.
const SILENCE_MAX: Duration = Duration::from_secs(120);
/// Liars can make one round of leads last longer than that. So many beginnings have a whole round between them.
const ROUNDS_MIN: u64 = 2;

/// How often the first allowance is doubled. None is no limit but that of every commit.
pub(super) type Doublings = Option<u32>;

/// What the peers have shown of the commit after one point.
#[derive(Default)]
struct Contest {
    /// How many allowances each has overrun.
    overruns: BTreeMap<ValidatorId, u32>,
    /// When, and in which round of leads.
    first_overrun: BTreeMap<ValidatorId, (Time, u64)>,
    /// Those that have waited long enough for the others.
    unrivalled: ValidatorSet,
    /// Those that lack this history and the rest of its gap, or have sent it wrong.
    excused: ValidatorSet,
}

pub(super) enum Overrun {
    New,
    /// The peer has overrun as much before.
    Repeated,
    /// The same, and it has no limit from now on, unless one of the `silent` proves this commit first.
    LastCall {
        silent: ValidatorSet,
    },
}

pub(super) struct Lengths {
    me: ValidatorId,
    pub committee: Committee,
    /// At most one for each hole.
    contests: BTreeMap<Point, Contest>,
}

impl Lengths {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        Self { me, committee, contests: BTreeMap::new() }
    }

    pub fn others(&self, peer: ValidatorId) -> impl Iterator<Item = ValidatorId> {
        self.committee.validators().filter(move |&its| its != self.me && its != peer)
    }

    pub fn allowed(&self, after: Point, peer: ValidatorId) -> Doublings {
        let Some(Contest { overruns, unrivalled, excused, .. }) = self.contests.get(&after) else {
            return Some(0);
        };
        if self.has_overrun_just_before(after, peer) {
            return Some(0);
        }
        if unrivalled.contains(peer) {
            return None;
        }
        let of = |validator| overruns.get(&validator).copied().unwrap_or(0);
        let rivals = self.others(peer).filter(|&its| !excused.contains(its));
        let shortest_rival = rivals.map(of).min()?;
        let is_honest = |&count: &u32| {
            overruns.values().filter(|&&its| its >= count).count() > self.committee.liars_max()
        };
        let honest = overruns.values().copied().filter(is_honest).max().unwrap_or(0);
        Some(shortest_rival.max(honest))
    }

    /// Its long commit for that earlier hole will cover this one too. If this one were filled first, it would hide the
    /// certificates at which the other can end, and so make that longer.
    fn has_overrun_just_before(&self, after: Point, peer: ValidatorId) -> bool {
        let near = Point { sequence: Sequence(after.sequence.0.saturating_sub(ALLOWED_STEPS)), ..after };
        self.contests
            .range(near..after)
            .any(|(_, its)| its.overruns.contains_key(&peer) && !its.excused.contains(peer))
    }

    pub fn overrun(
        &mut self,
        (now, round): (Time, u64),
        after: Point,
        peer: ValidatorId,
        doublings: u32,
    ) -> Overrun {
        let Contest { overruns, first_overrun, unrivalled, excused } =
            self.contests.entry(after).or_default();
        let (since, first_round) = *first_overrun.entry(peer).or_insert((now, round));
        if overruns.insert(peer, doublings + 1).is_none_or(|before| before <= doublings) {
            Overrun::New
        } else if now - since < SILENCE_MAX || round < first_round + ROUNDS_MIN {
            Overrun::Repeated
        } else {
            unrivalled.insert(peer);
            let is_silent = |its: &ValidatorId| !overruns.contains_key(its) && !excused.contains(*its);
            Overrun::LastCall { silent: self.committee.validators().filter(is_silent).collect() }
        }
    }

    /// The peer has answered, and with nothing of use.
    pub fn excuse(&mut self, after: Point, peer: ValidatorId) {
        self.contests.entry(after).or_default().excused.insert(peer);
    }

    pub fn is_excused(&self, after: Point, peer: ValidatorId) -> bool {
        self.contests.get(&after).is_some_and(|contest| contest.excused.contains(peer))
    }

    /// The peer has proved a commit that ends at `end`. What it has learnt of the others still holds, or a hole that it
    /// alone can fill would wait for them at every commit.
    pub fn advance(&mut self, after: Point, end: Point, peer: ValidatorId) {
        let Some(mut contest) = self.contests.remove(&after) else { return };
        contest.overruns.clear();
        contest.first_overrun.clear();
        contest.unrivalled = contest.unrivalled.iter().filter(|its| *its == peer).collect();
        contest.excused.remove(peer);
        self.contests.retain(|point, _| !(after..end).contains(point));
        self.contests.insert(end, contest);
    }

    /// No hole follows `after`.
    pub fn forget(&mut self, after: Point) {
        self.contests.remove(&after);
    }
}
