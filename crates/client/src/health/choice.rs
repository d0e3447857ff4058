//! Which validator to ask next.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::Instant;

use super::{Health, RELAPSE_MEMORY};

/// Validators are equally good if their waits differ by less than this, or their round trips by less than half of it.
const EQUAL_WAITS: Duration = Duration::from_millis(30);

/// What a request looks for in a validator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Want {
    Speed,
    /// After `busy`, `full`, `early` or `out_of_order`. If all that were turned away went to the quickest, they would
    /// find it full, and the others' room would go unused.
    Room,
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
        let start = rand::random_range(0..self.seats.get().size());
        let (now_ns, patience_ns) = (self.clock_ns(now), self.patience().as_nanos() as u64);
        let judge = |validator: ValidatorId| {
            let health = &self.healths[validator.index()];
            let wait = Some(health.wait_ns.load(Relaxed)).filter(|&ns| ns > 0).map(Duration::from_nanos);
            let is_recent = health.reached_ns.load(Relaxed) + 2 * patience_ns > now_ns;
            let (evidence, wait) = match (wait, self.distances.to(validator)) {
                _ if want == Want::Room => (Evidence::Nothing, Duration::ZERO),
                (Some(wait), _) if is_recent => (Evidence::RecentAnswer, wait),
                (_, Some(round_trip)) => (Evidence::Distance, 2 * round_trip),
                (Some(wait), None) => (Evidence::OldAnswer, wait),
                (None, None) => (Evidence::Nothing, Duration::ZERO),
            };
            let doubts = Doubts {
                is_suspected: health.suspected.load(Relaxed),
                may_be_lost: self.may_be_lost(validator),
                is_quiet: (1..now_ns.saturating_sub(patience_ns / 2))
                    .contains(&health.asked_ns.load(Relaxed)),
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
        self.healths[validator.index()].heard_ns.load(Relaxed) < self.silence_ns.load(Relaxed)
    }

    /// Only a preferred validator is probed, so former failover validators would stay suspects until no near one was left.
    pub(super) fn forget_old_suspicions(&self, now: Instant) {
        for validator in self.seats.get().validators() {
            let suspicion = self.healths[validator.index()].suspicion.lock();
            if suspicion.as_ref().is_some_and(|its| now - its.probed_at > RELAPSE_MEMORY) {
                self.pardon(validator);
            }
        }
    }
}
