//! The first part of a run: faults at random times, and at the moments when they hurt most.

use std::time::Duration;

use switchyard_types::{EpochNumber, Height, Round, Time, ValidatorId};

use super::fault::{Sequel, Sequels};
use super::{Lie, Operators, Plan};
use crate::agenda::Agenda;
use crate::*;

/// How often the operators and the twins look at the network.
const GLANCE: Duration = Duration::from_millis(100);
const BOUNDARY_STRIKE_PERCENT: u32 = 80;

enum Step {
    /// A fault, and the wait for the next.
    Routine,
    Strike,
    Sequel(Sequel),
    Glance,
}

/// What faults are timed by.
#[derive(Clone, Copy, PartialEq)]
struct Signs {
    leader: (EpochNumber, Round, ValidatorId),
    height: Height,
    /// The closing block is on a first disk, or in a first commit.
    boundary: (Height, EpochNumber),
}

impl Signs {
    fn of(cluster: &Cluster) -> Self {
        let boundary = (cluster.overheard.closing, cluster.epoch().config.number);
        Self { leader: cluster.overheard.leader, height: cluster.newest().height, boundary }
    }
}

pub(super) fn run(cluster: &mut Cluster, plan: &Plan, operators: &mut Operators) {
    let mut steps = Agenda::new();
    steps.at(Time(0) + cluster.dice.up_to(plan.fault_gap), Step::Routine);
    steps.at(Time(0), Step::Glance);
    cluster.mute_steps(plan.muted_percent);
    let mut twins = corrupt(cluster, plan);
    let (on_leader, on_commit) = (cluster.dice.pick(&[0, 10, 70]), cluster.dice.pick(&[0, 0, 15]));
    let end = Time(0) + plan.turmoil;
    while cluster.now() < end {
        let before = Signs::of(cluster);
        let next = steps.next_time().unwrap_or(end).min(end);
        cluster.run_until(next - cluster.now(), |cluster| Signs::of(cluster) != before);
        let (now, after) = (cluster.now(), Signs::of(cluster));
        let aimed = after.boundary != before.boundary && cluster.dice.percent(BOUNDARY_STRIKE_PERCENT)
            || after.leader != before.leader && cluster.dice.percent(on_leader)
            || after.height != before.height && cluster.dice.percent(on_commit);
        if aimed {
            steps.at(now + cluster.dice.tail(plan.setup.delay_max * 4), Step::Strike);
        }
        let sequels = match steps.advance(now) {
            Some(Step::Routine) => {
                steps.at(now + cluster.dice.up_to(plan.fault_gap), Step::Routine);
                strike(cluster, plan)
            }
            Some(Step::Strike) => strike(cluster, plan),
            Some(Step::Sequel(sequel)) => sequel.happen(cluster, plan),
            Some(Step::Glance) => {
                steps.at(now + GLANCE, Step::Glance);
                operators.act(cluster, None);
                operators.change_members(cluster, &cluster.members());
                start_twins(cluster, &mut twins);
                continue;
            }
            None => continue,
        };
        sequels.into_iter().for_each(|(delay, sequel)| steps.at(now + delay, Step::Sequel(sequel)));
    }
}

/// Half of all faults fall on the leader.
fn strike(cluster: &mut Cluster, plan: &Plan) -> Sequels {
    let (leader, anyone) = (cluster.overheard.leader.2.index(), cluster.dice.below(plan.setup.validators));
    let victim = cluster.dice.pick(&[leader, anyone]);
    let span = cluster.dice.up_to(plan.fault_span) / cluster.dice.pick(&[1, 1, 1, 20]);
    cluster.dice.pick(&plan.faults).strike(cluster, plan, victim, span)
}

/// Returns the machines that are to have twins.
fn corrupt(cluster: &mut Cluster, plan: &Plan) -> Vec<MachineId> {
    let validators = cluster.genesis.committee().validators();
    let deceived = cluster.dice.sample(validators, plan.setup.validators / 2).into_iter().collect();
    let (mut twins, mut conspirators) = (Vec::new(), Vec::new());
    for &(machine, lie) in &plan.liars {
        cluster.witness.faulty.insert(cluster.machines[machine].validator);
        match lie {
            Lie::IgnoreLocks => cluster.machines[machine].ignores_locks = true,
            Lie::Twin => twins.push(machine),
            Lie::Equivocate => {
                cluster.corrupt(machine, liars::equivocator(deceived, |rival| rival.time.0 += 1))
            }
            Lie::Mutate { percent } => cluster.corrupt(machine, liars::mutator(percent)),
            Lie::Conspire => conspirators.push(machine),
        }
    }
    match &plan.habits[..] {
        [] => cluster.conspire(&conspirators, &plan.conspiracy),
        habits => cluster.improvise(&conspirators, habits),
    }
    twins
}

/// Starts them as soon as the fault model allows. In half the runs, some machines never hear a twin.
fn start_twins(cluster: &mut Cluster, originals: &mut Vec<MachineId>) {
    if originals.is_empty() || !cluster.tolerates_lies() {
        return;
    }
    let twins: Vec<_> = originals.iter().map(|&machine| cluster.twin(machine)).collect();
    if cluster.dice.percent(50) {
        let mut honest = cluster.dice.sample(cluster.honest(), usize::MAX);
        let rest = honest.split_off(honest.len() / 2);
        cluster.impose(Rule::one_way(originals, &honest, Effect::Lose));
        cluster.impose(Rule::one_way(&twins, &rest, Effect::Lose));
    }
    originals.clear();
}
