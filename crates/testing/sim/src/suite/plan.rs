//! What a seed stands for. Each run draws only some kinds of fault, so that no kind drowns out another.

use std::fmt;
use std::time::Duration;

use switchyard_protocol::Protocol;
use switchyard_types::{Committee, FaultModel, FormatVersion};

use super::fault::Fault;
use crate::*;

/// One seed in this many runs a network of the full size. It is prime, so those seeds cover every pair.
const FULL_SIZE_EVERY: u64 = 499;
const FULL_SIZE: usize = 49;
/// Likewise for networks that are just large enough for relays and panels.
const MIDDLING_EVERY: u64 = 11;
/// Likewise for chains that begin in version 1, and upgrade amid the faults.
const OLD_VERSION_EVERY: u64 = 13;
const USUAL_SIZE_MAX: usize = 7;
const GLUT_EVERY: usize = 200;
const MINUTES_EVERY: usize = 50;
/// Prime, like [`FULL_SIZE_EVERY`].
const HOURS_EVERY: u64 = 997;
/// The lies that crowd out others or make a run slow. A conspiracy has one at most.
const HEAVY: &[Kind] = &[
    Kind::Equivocate,
    Kind::Silent,
    Kind::Mute,
    Kind::Forge,
    Kind::Boast,
    Kind::Mislead,
    Kind::FloodFuture,
    Kind::FloodHashes,
    Kind::FloodBytes,
    Kind::Pad,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    Twin,
    Equivocate,
    IgnoreLocks,
    Mutate { percent: u32 },
    Conspire,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub setup: Setup,
    /// The protocol of the next epoch, and when the operators ask for it.
    pub switch: Option<(&'static str, Duration)>,
    pub liars: Vec<(MachineId, Lie)>,
    /// The members that come and go, in order, and when the operators ask for each. Only a [changing](Self::changing) run has any.
    pub changes: Vec<(Change, Duration)>,
    /// The lies that all the liars of [`Lie::Conspire`] tell together.
    pub conspiracy: Vec<Kind>,
    /// What they do instead in an [improvised](Self::improvised) run. Empty in any other.
    pub habits: Vec<Habit>,
    pub faults: Vec<Fault>,
    /// The share of the rounds' steps that some machines never hear.
    pub muted_percent: u32,
    /// How long faults go on.
    pub turmoil: Duration,
    /// The longest wait for the next fault.
    pub fault_gap: Duration,
    /// The longest that one fault lasts.
    pub fault_span: Duration,
    pub load_gap: Duration,
    /// How long nothing commits after the faults, for want of a quorum or of work.
    pub standstill: Duration,
    /// How long every honest member keeps paying among the liars, once all is healed.
    pub siege: Duration,
}

impl Plan {
    /// Consecutive seeds go through each protocol alone, then each ordered pair.
    pub fn new(seed: u64, validators: Option<usize>) -> Self {
        let mut dice = Dice::new(!seed);
        let names: Vec<_> = switchyard_modules::all().iter().map(|protocol| protocol.name).collect();
        let case = (seed % (names.len() * (names.len() + 1)) as u64) as usize;
        let (first, second) =
            (names[case % names.len()], (case / names.len()).checked_sub(1).map(|i| names[i]));
        let usual = dice.pick(&[4, 4, 4, 5, 5, 6, 7]);
        let middling = dice.pick(&[13, 13, 16, 19]);
        let drawn = match seed.wrapping_add(1) {
            count if count.is_multiple_of(FULL_SIZE_EVERY) => FULL_SIZE,
            count if count.is_multiple_of(MIDDLING_EVERY) => middling,
            _ => usual,
        };
        let validators = validators.unwrap_or(drawn);
        let muted_percent = dice.pick(&[0, 0, 0, 40, 70]);
        // Muted rounds end by timeout, so few fit in a second.
        let turmoil =
            millis(&mut dice, if muted_percent > 0 { &[8_000, 16_000] } else { &[2_000, 4_000, 8_000] });
        let kinds = dice.pick(&[1, 2, 3, 5, Fault::ALL.len()]);
        let mut plan = Self {
            setup: Setup { seed, ..machines(&mut dice, Setup::new(first, validators)) },
            switch: second.map(|second| (second, dice.up_to(turmoil / 2))),
            liars: Vec::new(),
            changes: Vec::new(),
            conspiracy: Vec::new(),
            habits: Vec::new(),
            faults: dice.sample(Fault::ALL, kinds),
            muted_percent,
            turmoil,
            fault_gap: millis(&mut dice, &[200, 600, 2_000]),
            fault_span: millis(&mut dice, &[500, 2_000, 5_000]),
            load_gap: turmoil / dice.pick(&[5, 20, 50]),
            standstill: Duration::ZERO,
            siege: Duration::ZERO,
        };
        if seed % OLD_VERSION_EVERY == 1 && FormatVersion::V1.admits(first) {
            plan.setup.version = FormatVersion::V1;
        }
        if dice.below(GLUT_EVERY) == 0 {
            plan.faults.push(Fault::Glut);
        }
        if plan.model() == FaultModel::Byzantine && dice.percent(70) {
            plan.liars = liars(&mut dice, Committee::new(validators));
        }
        if plan.liars.iter().any(|(_, lie)| *lie == Lie::Conspire) {
            plan.conspiracy = conspiracy(&mut dice, &plan);
            plan.siege = millis(&mut dice, &[2_000, 6_000]);
        }
        if validators <= USUAL_SIZE_MAX && seed % HOURS_EVERY == HOURS_EVERY - 1 {
            plan.standstill = Duration::from_hours(dice.pick(&[1, 2, 5]));
        } else if validators <= USUAL_SIZE_MAX && dice.below(MINUTES_EVERY) == 0 {
            plan.standstill = dice.up_to(Duration::from_mins(3));
        }
        plan
    }

    pub fn protocols(&self) -> impl Iterator<Item = Protocol> {
        std::iter::once(self.setup.protocol).chain(self.switch.map(|(second, _)| second)).map(protocol)
    }

    /// The stricter of the run's fault models.
    pub fn model(&self) -> FaultModel {
        self.protocols().map(|protocol| protocol.model).fold(FaultModel::Crash, FaultModel::max)
    }

    pub fn quorum(&self) -> usize {
        Committee::new(self.setup.validators).quorum(self.model())
    }

    pub fn replay_command(&self) -> String {
        let Setup { seed, validators, newcomers, .. } = self.setup;
        let family = match () {
            _ if !self.habits.is_empty() => " --improvised",
            _ if !self.changes.is_empty() => " --changing",
            _ => "",
        };
        let validators = validators - newcomers;
        format!("scripts/simulate.sh{family} --seed {seed} --validators {validators} --trace messages")
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let names: Vec<_> = self.protocols().map(|protocol| protocol.name).collect();
        write!(
            f,
            "{} on {} validators, {} lying",
            names.join(" then "),
            self.setup.validators,
            self.liars.len()
        )?;
        if self.setup.is_gullible {
            write!(f, ", gullible")?;
        }
        self.changes.iter().try_for_each(|(change, _)| write!(f, ", {change:?}"))?;
        self.conspiracy.iter().try_for_each(|kind| write!(f, " {kind:?}"))?;
        self.habits.iter().try_for_each(|Habit { deed, aim, when }| write!(f, "; {when:?} {aim:?} {deed:?}"))
    }
}

pub(super) fn millis(dice: &mut Dice, choices: &[u64]) -> Duration {
    Duration::from_millis(dice.pick(choices))
}

/// Segments, snapshots and history are tiny, so that a short run fills, takes and prunes them.
pub(super) fn machines(dice: &mut Dice, setup: Setup) -> Setup {
    let map = (setup.validators > USUAL_SIZE_MAX && dice.percent(90)).then(|| Map::draw(dice));
    Setup {
        delay_max: millis(dice, if map.is_some() { &[1] } else { &[2, 20, 20, 100] }),
        job_max: millis(dice, if map.is_some() { &[1, 1, 4] } else { &[1, 4, 40] }),
        map,
        segment_bytes: dice.pick(&[4 << 10, 32 << 10]),
        snapshot_period: millis(dice, &[200, 1_000]),
        snapshot_every_transfers: dice.pick(&[1, 25]),
        delta_every_transfers: [u64::MAX, 2, 10][(setup.seed / 16 % 3) as usize],
        retain: dice.percent(40).then(|| millis(dice, &[0, 1_000])),
        is_cramped: dice.percent(30),
        ..setup
    }
}

/// As many as the network tolerates. In half the runs they are the first to lead.
pub(super) fn liars(dice: &mut Dice, committee: Committee) -> Vec<(MachineId, Lie)> {
    let among = dice.pick(&[committee.liars_max(), committee.size()]);
    let lies = [
        Lie::Twin,
        Lie::Twin,
        Lie::Equivocate,
        Lie::IgnoreLocks,
        Lie::Mutate { percent: 10 },
        Lie::Mutate { percent: 50 },
    ];
    let machines = dice.sample(0..among, committee.liars_max());
    let lies: &[_] = if dice.percent(50) { &[Lie::Conspire] } else { &lies };
    machines.into_iter().map(|machine| (machine, dice.pick(lies))).collect()
}

pub(super) fn conspiracy(dice: &mut Dice, plan: &Plan) -> Vec<Kind> {
    let setup = &plan.setup;
    let count = 1 + dice.below(5);
    let mut kinds = dice.sample(Kind::LAWFUL.iter().copied(), count);
    kinds.extend(dice.percent(30).then(|| dice.pick(HEAVY)));
    if protocol(setup.protocol).model == FaultModel::Crash && dice.percent(70) {
        kinds.insert(0, Kind::Turncoat);
    }
    if plan.protocols().any(|protocol| !protocol.panel_votes.is_empty()) {
        kinds.splice(..0, dice.pick(&[None, Some(Kind::Gerrymander), Some(Kind::WithholdPrepares)]));
    }
    if setup.map.is_some() {
        kinds.extend(dice.pick(&[
            None,
            Some(Kind::DeadRelay),
            Some(Kind::FickleRelay),
            Some(Kind::ForgingRelay),
            Some(Kind::Misdeal),
        ]));
    }
    kinds
}
