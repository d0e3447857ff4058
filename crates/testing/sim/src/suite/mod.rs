//! The conformance suite: for each seed, a spell of faults, then a demand for progress.

mod changing;
mod fault;
mod improvised;
mod operators;
mod plan;
mod search;
mod turmoil;

use std::time::Duration;

pub use fault::Fault;
use operators::Operators;
pub use plan::{Lie, Plan};
pub use search::{harm, search};
use switchyard_types::{FaultModel, FormatVersion};

use crate::*;

/// How long a healed network has for each thing that is demanded of it.
const PATIENCE: Duration = Duration::from_secs(30);
/// Longer than any validator waits to repeat a vote.
const REST: Duration = Duration::from_secs(3);
/// Outlasts the longest time for which a source of history is shunned.
const MENDING: Duration = Duration::from_secs(90);
const FRAYED: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(100);

/// Panics if a promise is broken. Returns the network as the run leaves it.
pub fn run(plan: &Plan, trace: Option<Trace>) -> Cluster {
    let mut cluster = Cluster::start(plan.setup.clone(), trace);
    let mut operators = Operators::new(plan);
    cluster.set_load(Some(plan.load_gap));
    if !plan.habits.is_empty() {
        improvised::run(&mut cluster, plan, &mut operators);
        cluster.audit();
        return cluster;
    }
    turmoil::run(&mut cluster, plan, &mut operators);
    if !plan.changes.is_empty() {
        changing::finish(&mut cluster, plan, &mut operators);
        cluster.audit();
        return cluster;
    }
    cluster.set_load(None);
    stand_still(&mut cluster, plan);

    if cluster.epoch().version < FormatVersion::V3 {
        heal_quorum(&mut cluster, plan);
        cluster
            .expect("the chain upgrades", PATIENCE, |cluster| cluster.epoch().version == FormatVersion::V3);
    }
    let sealers = cluster.epoch().sealers_needed(plan.model());
    if sealers > plan.quorum() && !operators.are_done(&cluster) {
        let sealers = heal_sealers(&mut cluster, sealers);
        demand_switch(&mut cluster, &sealers, &mut operators);
    }
    let mut quorum = heal_quorum(&mut cluster, plan);
    if let Some(sealers) = sealers_awaited(&cluster, &quorum) {
        let sealers = heal_sealers(&mut cluster, sealers);
        cluster.liars_rest = true;
        let sound: Vec<_> = sealers.into_iter().filter(|&machine| cluster.is_honest(machine)).collect();
        cluster.expect_voting(&sound, PATIENCE);
        cluster.liars_rest = false;
        quorum = heal_quorum(&mut cluster, plan);
    }
    demand_progress(&mut cluster, &quorum);
    if !operators.are_done(&cluster) {
        demand_switch(&mut cluster, &quorum, &mut operators);
        demand_progress(&mut cluster, &quorum);
    }

    cluster.heal_network();
    cluster.everyone().into_iter().for_each(|machine| cluster.revive(machine));
    let honest = cluster.honest();
    demand_progress(&mut cluster, &honest);
    demand_service_over_frayed_links(&mut cluster, &honest);
    if !plan.siege.is_zero() {
        cluster.longest_wait = cluster.serve(&honest, plan.siege, PATIENCE);
    }
    demand_rest(&mut cluster, &honest);
    if plan.setup.retain.is_none() {
        honest.iter().for_each(|&machine| cluster.expect_all_history(machine, MENDING));
    }
    cluster.audit();
    cluster
}

/// Leaves the network idle, or with work and too few validators for it. Waiting must use up nothing.
fn stand_still(cluster: &mut Cluster, plan: &Plan) {
    if plan.standstill.is_zero() {
        return;
    }
    cluster.heal_network();
    let left = cluster.dice.pick(&[plan.setup.validators, plan.quorum() - 1, plan.quorum() - 1]);
    let inside = cluster.dice.sample(cluster.everyone(), left);
    cluster.impose(Rule::between(&cluster.others(&inside), &cluster.others(&[]), Effect::Disconnect));
    for machine in inside {
        cluster.revive(machine);
        cluster.pay(machine);
    }
    cluster.liars_rest = true;
    cluster.run_for(plan.standstill);
    cluster.liars_rest = false;
}

/// How many must be up, if a crash epoch has ended and none of the `quorum` holds the certificate. For them the
/// switch is still to be made, which takes more validators than they are.
fn sealers_awaited(cluster: &Cluster, quorum: &[MachineId]) -> Option<usize> {
    let is_in_pilot =
        |&machine: &MachineId| cluster.status(machine).is_some_and(|its| its.model == FaultModel::Crash);
    (cluster.tolerates_lies() && quorum.iter().all(is_in_pilot))
        .then(|| cluster.genesis.committee().exit_quorum())
}

/// Heals as many as it takes to leave a crash epoch, sound ones first.
fn heal_sealers(cluster: &mut Cluster, count: usize) -> Vec<MachineId> {
    let mut sealers = cluster.dice.sample(cluster.everyone(), cluster.setup.validators);
    sealers.sort_by_key(|&machine| (cluster.machines[machine].is_harmed(), !cluster.is_honest(machine)));
    let outside = sealers.split_off(count);
    cluster.heal_network();
    cluster.impose(Rule::between(&outside, &cluster.others(&[]), Effect::Disconnect));
    sealers.iter().for_each(|&machine| cluster.revive(machine));
    sealers
}

/// The other honest validators stay cut off. In half the runs the liars do not.
fn heal_quorum(cluster: &mut Cluster, plan: &Plan) -> Vec<MachineId> {
    let sound: Vec<_> =
        cluster.honest().into_iter().filter(|&machine| !cluster.machines[machine].is_harmed()).collect();
    let quorum = cluster.dice.sample(sound, plan.quorum());
    let (mut outside, liars_stay) = (cluster.others(&quorum), cluster.dice.percent(50));
    outside.retain(|&machine| cluster.is_honest(machine) || !liars_stay);
    cluster.heal_network();
    let effect = cluster.dice.pick(&[Effect::Lose, Effect::Disconnect]);
    cluster.impose(Rule::between(&outside, &cluster.others(&[]), effect));

    // In a crash epoch, a majority by one has no answer to spare for a validator that has restarted.
    let bare = 2 * quorum.len() == cluster.setup.validators + 1;
    let has_crash_epoch = plan.protocols().any(|protocol| protocol.model == FaultModel::Crash);
    for &machine in &quorum {
        if bare && has_crash_epoch && !cluster.is_voting(machine) {
            cluster.kill(machine);
            cluster.machines[machine].vouched = true;
        }
        cluster.revive(machine);
    }
    quorum
}

/// One validator loses its links to the leader and perhaps others, each one way or both, but still reaches a quorum.
/// Its clients must be served like everybody's.
fn demand_service_over_frayed_links(cluster: &mut Cluster, honest: &[MachineId]) {
    let (spare, leader) = (honest.len() - cluster.epoch().quorum(), cluster.leader());
    if spare == 0 || cluster.dice.percent(50) {
        return;
    }
    let mut rest = cluster.dice.sample(honest.iter().copied(), usize::MAX);
    rest.sort_by_key(|&machine| Some(machine) != leader);
    let (victim, count) = ([rest.pop().expect("some are honest")], 1 + cluster.dice.below(spare));
    let effect = cluster.dice.pick(&[Effect::Lose, Effect::Disconnect]);
    for peer in rest.chunks(1).take(count) {
        let rules = [
            Rule::between(&victim, peer, effect),
            Rule::one_way(&victim, peer, effect),
            Rule::one_way(peer, &victim, effect),
        ];
        let rule = cluster.dice.pick(&rules);
        cluster.impose(rule);
    }
    cluster.serve(honest, FRAYED, PATIENCE);
    cluster.heal_network();
}

/// The machines all hold every acknowledged block, commit a new payment of each, and answer a latest read.
fn demand_progress(cluster: &mut Cluster, machines: &[MachineId]) {
    cluster.expect_voting(machines, PATIENCE);
    cluster.serve(machines, Duration::ZERO, PATIENCE);
    let reader = cluster.dice.pick(machines);
    let end = cluster.now() + PATIENCE;
    loop {
        let read = cluster.read(reader);
        cluster.expect("a read is answered", PATIENCE, |cluster| cluster.answer(read).is_some());
        if cluster.answer(read) != Some(Answer::Behind) {
            break;
        }
        assert!(cluster.now() < end, "stalled: {reader} is still behind\n{cluster}");
        cluster.run_for(POLL);
    }
}

fn demand_switch(cluster: &mut Cluster, quorum: &[MachineId], operators: &mut Operators) {
    let end = cluster.now() + PATIENCE;
    while !operators.are_done(cluster) {
        assert!(cluster.now() < end, "stalled: expected a switch within {PATIENCE:?}\n{cluster}");
        operators.act(cluster, Some(quorum[0]));
        cluster.run_for(POLL);
    }
}

/// Every batch is answered, and once the liars are gone an idle network stops voting.
fn demand_rest(cluster: &mut Cluster, honest: &[MachineId]) {
    let answered = |cluster: &Cluster| !honest.iter().any(|&machine| cluster.owes_answer(machine));
    cluster.expect("every batch is committed or dropped", PATIENCE, answered);
    cluster.others(honest).into_iter().for_each(|liar| cluster.kill(liar));
    cluster.await_delayed_frames();
    cluster.expect("the network comes to rest", PATIENCE, |cluster| {
        cluster.now() - cluster.overheard.last_vote > REST
    });
}
