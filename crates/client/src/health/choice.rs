//! Which validator to ask next, and which one takes over all the submissions of another.
//!
//! A busy member's submissions must stay together. One validator makes large batches of them, which it deals out itself. Many
//! would each make small ones, which the leader has to carry, and the client would check every block's proof once for each.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::seq::IteratorRandom;
use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::Instant;

use super::{Health, OVERTAKING_MARGIN, RELAPSE_MEMORY};

/// Validators are equally good if their waits differ by less than this, or their round trips by less than half of it.
const EQUAL_WAITS: Duration = Duration::from_millis(30);
/// A stand-in begins with a backlog, so its waits count only after this time.
const TERM_MIN: Duration = Duration::from_secs(2);
const STAND_INS_BY_NUMBER: u32 = 3;

/// What a request looks for in a validator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Want {
    Speed,
    /// After `busy`, `full`, `early` or `out_of_order`. If all that were turned away went to the quickest, they would
    /// find it full, and the others' room would go unused.
    Room,
}

#[derive(Clone, Copy)]
pub(super) struct StandIn {
    validator: ValidatorId,
    since: Instant,
    /// How many have had the office before it.
    predecessors: u32,
}

/// What speaks against a validator, the gravest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Doubts {
    is_suspected: bool,
    /// It has not been heard since another fell silent, as that one's whole region may have.
    may_be_lost: bool,
    /// It owes an answer, and gives none. When many freeze, the others slow down, so theirs are the best waits.
    is_quiet: bool,
    evidence: Evidence,
}

/// What shows how long a validator takes, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    RecentAnswer,
    Distance,
    OldAnswer,
    Nothing,
}

impl Health {
    /// The most promising validator not in `asked`; among equals, a random one, which spreads the load.
    pub fn pick(&self, asked: &ValidatorSet, want: Want, now: Instant) -> Option<ValidatorId> {
        self.pick_from(rand::random_range(0..self.seats.get().size()), asked, want, now)
    }

    /// Among equals it takes the first, counting round from the validator with the index `start`.
    fn pick_from(&self, start: usize, asked: &ValidatorSet, want: Want, now: Instant) -> Option<ValidatorId> {
        let (now_ns, patience_ns) = (self.clock_ns(now), self.patience().as_nanos() as u64);
        let judge = |validator: ValidatorId| {
            let standing = &self.standings[validator.index()];
            let wait = Some(standing.wait_ns.load(Relaxed)).filter(|&ns| ns > 0).map(Duration::from_nanos);
            let is_recent = standing.reached_ns.load(Relaxed) + 2 * patience_ns > now_ns;
            let (evidence, wait) = match (wait, self.distances.to(validator)) {
                _ if want == Want::Room => (Evidence::Nothing, Duration::ZERO),
                (Some(wait), _) if is_recent => (Evidence::RecentAnswer, wait),
                (_, Some(round_trip)) => (Evidence::Distance, 2 * round_trip),
                (Some(wait), None) => (Evidence::OldAnswer, wait),
                (None, None) => (Evidence::Nothing, Duration::ZERO),
            };
            let doubts = Doubts {
                is_suspected: standing.suspected.load(Relaxed),
                may_be_lost: self.may_be_lost(validator),
                is_quiet: (1..now_ns.saturating_sub(patience_ns / 2))
                    .contains(&standing.asked_ns.load(Relaxed)),
                evidence,
            };
            (doubts, wait)
        };
        let committee = self.seats.get();
        let in_turn = committee.validators().cycle().skip(start).take(committee.size());
        let judged = Vec::from_iter(in_turn.filter(|one| !asked.contains(*one)).map(|one| (judge(one), one)));
        let &((fewest, shortest), _) = judged.iter().min()?;
        judged
            .iter()
            .find(|(its, _)| *its <= (fewest, shortest + EQUAL_WAITS))
            .map(|&(_, validator)| validator)
    }

    fn may_be_lost(&self, validator: ValidatorId) -> bool {
        self.standings[validator.index()].heard_ns.load(Relaxed) < self.silence_ns.load(Relaxed)
    }

    /// Who takes the submissions that `absent` does not, unless all others are suspects.
    ///
    /// The first stand-ins are the next by number among the best, so that all of a member's clients choose the same. Any
    /// later one is drawn by chance, or liars could line up behind each other.
    pub fn stand_in_for(&self, absent: ValidatorId, now: Instant) -> Option<ValidatorId> {
        let stand_in = &mut *self.standings[absent.index()].stand_in.lock();
        let predecessors = match *stand_in {
            Some(StandIn { validator, .. })
                if !self.is_suspected(validator) && self.seats.get().has(validator) =>
            {
                return Some(validator);
            }
            last => last.map_or(0, |last| last.predecessors + 1),
        };
        let is_by_number = predecessors < STAND_INS_BY_NUMBER;
        let start = if is_by_number {
            self.seats.get().place_of(absent)
        } else {
            rand::random_range(0..self.seats.get().size())
        };
        let best = self.pick_from(start, &[absent].into_iter().collect(), Want::Speed, now);
        let validator = best.filter(|best| !self.is_suspected(*best))?;
        Some(stand_in.insert(StandIn { validator, since: now, predecessors }).validator)
    }

    /// Goes round a validator that calls itself slow, for as long as it does, if another is known to be about as near.
    pub fn relieve(&self, slow: ValidatorId) {
        let Some(round_trip) = self.distances.to(slow) else { return };
        let is_near = |other| self.distances.to(other).is_some_and(|its| its <= round_trip + EQUAL_WAITS / 2);
        if self
            .seats
            .get()
            .validators()
            .any(|other| other != slow && !self.is_suspected(other) && is_near(other))
        {
            self.suspect(slow);
            self.record_probe(slow, false, 1);
        }
    }

    /// Only a preferred validator is probed, so former stand-ins would stay suspects until no near one was left.
    pub(super) fn forget_old_suspicions(&self, now: Instant) {
        for validator in self.seats.get().validators() {
            let suspicion = self.standings[validator.index()].suspicion.lock();
            if suspicion.as_ref().is_some_and(|its| now - its.probed_at > RELAPSE_MEMORY) {
                self.pardon(validator);
            }
        }
    }

    /// Whom to send a spare copy, so that the stand-in's waits can be compared with another's.
    pub fn rival_of(&self, stand_in: ValidatorId) -> Option<ValidatorId> {
        let sound = self.seats.get().validators().filter(|&one| one != stand_in && !self.is_suspected(one));
        sound.choose(&mut rand::rng())
    }

    /// Replaces the stand-in for `absent` if it takes clearly longer than a `rival` has just done. Otherwise a liar could keep
    /// the office by answering everything just in time.
    pub fn review_stand_in(&self, absent: ValidatorId, rival: ValidatorId, wait: Duration, now: Instant) {
        self.record_answer(rival, wait);
        let stand_in = &mut *self.standings[absent.index()].stand_in.lock();
        if let Some(StandIn { validator, since, predecessors }) = *stand_in
            && now - since >= TERM_MIN
            && Duration::from_nanos(self.standings[validator.index()].wait_ns.load(Relaxed))
                > wait + OVERTAKING_MARGIN
        {
            let best = self.pick(&[absent, validator].into_iter().collect(), Want::Speed, now);
            *stand_in =
                best.map(|validator| StandIn { validator, since: now, predecessors: predecessors + 1 });
        }
    }
}
