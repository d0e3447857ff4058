//! Finds the relays that keep shards back, and benches them.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_protocol::Probation;
use switchyard_types::{Committee, Time, ValidatorId, ValidatorSet};

use crate::peers::ranked;
use crate::tuning::{BLAME_MEMORY, RELAY_BENCH_FIRST, RELAY_BENCH_MAX};
use crate::wire::Plan;

/// A relay is blamed if it passes on less than this share of what the better ones do. A third of all relays that stay
/// just above it cost fewer shards than a reserve has.
const SHARE_MIN: f32 = 0.7;
/// At least so much of a record is left after each payload, however long ago the last one was.
const KEPT_MIN: f32 = 0.875;
/// A record starts with so many shards that came, so that one lost packet gets nobody blamed.
const SHARDS_CREDITED: f32 = 4.0;

/// Of a relay's shards: those that came in time, and those that the other relay on their way would have let through.
#[derive(Clone, Copy, Default)]
struct Record {
    came: f32,
    due: f32,
}

impl Record {
    fn share(self) -> f32 {
        ((self.came + SHARDS_CREDITED) / (self.due + SHARDS_CREDITED)).min(1.0)
    }
}

/// How each relay has lately done.
#[derive(Default)]
pub struct Misses {
    records: BTreeMap<ValidatorId, Record>,
    noted: Time,
}

impl Misses {
    /// Takes each shard's disperser and relay, and whether it came. A missing one counts against either only as far as the other is reliable.
    pub fn note(&mut self, now: Time, routes: &[([ValidatorId; 2], bool)]) {
        let share = |relay| self.records.get(&relay).copied().unwrap_or_default().share();
        let mut counts = BTreeMap::<_, Record>::new();
        for run in routes.chunk_by(|one, next| one.0 == next.0) {
            let ([disperser, relay], came) = (run[0].0, run.iter().filter(|(_, came)| *came).count());
            for (one, other) in [(disperser, relay), (relay, disperser)] {
                let count = counts.entry(one).or_default();
                count.came += came as f32;
                count.due += run.len() as f32 * if one == other { 1.0 } else { share(other) };
            }
        }
        let kept = (1.0 - (now - self.noted).div_duration_f32(BLAME_MEMORY)).max(KEPT_MIN);
        self.noted = self.noted.max(now);
        for (relay, count) in counts {
            let record = self.records.entry(relay).or_default();
            *record = Record { came: record.came * kept + count.came, due: record.due * kept + count.due };
        }
    }

    /// One that has been benched starts afresh when it serves again.
    pub fn keep_relays_of(&mut self, plan: &Plan) {
        let relays: ValidatorSet = plan.groups.iter().flat_map(|its| its.relays.iter().copied()).collect();
        self.records.retain(|&relay, _| relays.contains(relay));
    }

    /// If all do badly, the fault is the author's or this validator's own.
    pub fn blamed(&self) -> ValidatorSet {
        let shares = self.records.values().map(|record| record.share().to_bits());
        let good = ranked(shares, self.records.len() * 3 / 4 + 1).map_or(0.0, f32::from_bits);
        self.records
            .iter()
            .filter(|(_, its)| its.share() < good * SHARE_MIN)
            .map(|(relay, _)| *relay)
            .collect()
    }
}

pub struct Bench {
    committee: Committee,
    /// Whom each peer blames.
    blame: Vec<ValidatorSet>,
    probations: Vec<Probation>,
}

impl Bench {
    pub fn new(committee: Committee) -> Self {
        let (blame, probations) = (ValidatorSet::default(), Probation::default());
        Self {
            committee,
            blame: vec![blame; committee.numbers()],
            probations: vec![probations; committee.numbers()],
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        self.blame.resize_with(committee.numbers(), Default::default);
        self.probations.resize_with(committee.numbers(), Default::default);
    }

    pub fn take_blame(&mut self, from: ValidatorId, mut blamed: ValidatorSet) {
        blamed.remove(from);
        self.blame[from.index()] = blamed;
    }

    /// Benches each relay that most of its own group blame, and each disperser that more blame than can lie. Other relays
    /// serve no far validator, so such blame of them proves nothing. This validator's `own` blame counts like a peer's.
    pub fn review(&mut self, now: Time, plan: &Plan, own: ValidatorSet) {
        let blaming: Vec<_> = self
            .committee
            .validators()
            .map(|its| (its, &self.blame[its.index()]))
            .filter(|(_, its)| !its.is_empty())
            .collect();
        if blaming.is_empty() {
            return;
        }
        for (place, group) in plan.groups.iter().enumerate() {
            let members: ValidatorSet = group.members().collect();
            for &relay in &group.relays {
                let accusers =
                    blaming.iter().filter(|(_, its)| its.contains(relay)).map(|(accuser, _)| *accuser);
                let all = accusers.clone().count() + usize::from(own.contains(relay));
                let near = accusers.filter(|&accuser| members.contains(accuser)).count();
                let is_blamed =
                    place == 0 && all > self.committee.liars_max() || 2 * near >= members.len().max(2) - 1;
                if is_blamed {
                    self.probations[relay.index()].sight(now, RELAY_BENCH_FIRST, RELAY_BENCH_MAX);
                }
            }
        }
    }

    /// It does not fall while the validator still serves and is still blamed.
    pub fn remaining(&self, now: Time, validator: ValidatorId) -> Duration {
        self.probations[validator.index()].remaining(now)
    }
}
