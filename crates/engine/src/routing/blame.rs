//! Finds the relays that keep pieces back, and benches them. Nobody is blamed while parity is enough.

use std::collections::BTreeMap;

use switchyard_protocol::Probation;
use switchyard_types::*;

use crate::tuning::RELAY_BENCH_FIRST;
use crate::wire::Plan;

/// A piece that did not come counts against both its dealer and its relay here. An honest one thus misses about the
/// share of the other kind that lie, and a liar misses nearly all.
const MISSED_SHARE_MAX: f32 = 0.7;
const PARCELS_AVERAGED: f32 = 8.0;

/// For each relay, the share of its pieces that did not come, in the parcels that this validator had to ask for.
#[derive(Default)]
pub struct Misses(BTreeMap<ValidatorId, f32>);

impl Misses {
    /// `held` says which of a parcel's pieces came to a member of `circle`.
    pub fn note(&mut self, plan: &Plan, circle: usize, serial: u64, held: &[bool]) {
        let mut counts = BTreeMap::<_, (f32, f32)>::new();
        for (index, &is_held) in held.iter().enumerate() {
            for hop in [0, circle] {
                let (missed, all) =
                    counts.entry(plan.piece_relay(hop, serial, index, held.len())).or_default();
                (*missed, *all) = (*missed + f32::from(!is_held), *all + 1.0);
            }
        }
        for (relay, (missed, all)) in counts {
            let share = self.0.entry(relay).or_default();
            *share += (missed / all - *share) / PARCELS_AVERAGED;
        }
    }

    /// One that has been benched starts afresh when it serves again.
    pub fn keep_relays_of(&mut self, plan: &Plan) {
        let relays: ValidatorSet = plan.circles.iter().flat_map(|its| its.relays.iter().copied()).collect();
        self.0.retain(|&relay, _| relays.contains(relay));
    }

    pub fn blamed(&self) -> ValidatorSet {
        self.0.iter().filter(|(_, share)| **share > MISSED_SHARE_MAX).map(|(relay, _)| *relay).collect()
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
            blame: vec![blame; committee.size()],
            probations: vec![probations; committee.size()],
        }
    }

    pub fn take_blame(&mut self, from: ValidatorId, blamed: ValidatorSet) {
        self.blame[from.index()] = blamed;
    }

    /// Benches each relay that most of its own circle blame, or more validators than can lie. This validator's `own`
    /// blame counts like a peer's.
    pub fn review(&mut self, now: Time, plan: &Plan, own: ValidatorSet) {
        let blaming: Vec<_> =
            self.committee.validators().zip(&self.blame).filter(|(_, its)| !its.is_empty()).collect();
        if blaming.is_empty() {
            return;
        }
        for circle in &plan.circles {
            let members: ValidatorSet = circle.members().collect();
            for &relay in &circle.relays {
                let accusers =
                    blaming.iter().filter(|(_, its)| its.contains(relay)).map(|(accuser, _)| *accuser);
                let all = accusers.clone().count() + usize::from(own.contains(relay));
                let near = accusers.filter(|&accuser| members.contains(accuser)).count();
                let is_blamed = all > self.committee.liars_max() || 2 * near >= members.len().max(2) - 1;
                if is_blamed && !self.probations[relay.index()].holds(now) {
                    self.probations[relay.index()].strike(now, RELAY_BENCH_FIRST);
                }
            }
        }
    }

    pub fn holds(&self, now: Time, validator: ValidatorId) -> bool {
        self.probations[validator.index()].holds(now)
    }
}
