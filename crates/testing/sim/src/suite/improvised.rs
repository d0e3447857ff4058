//! Runs in which liars with no script look for holes in the promise of progress. One thing is demanded: once the
//! network is stable, every payment of every honest member settles before it expires.

use std::time::Duration;

use switchyard_lies::Habit;
use switchyard_protocol::Protocol;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::{Committee, FaultModel};

use super::plan::{machines, millis};
use super::{Fault, Lie, Operators, Plan, demand_switch, turmoil};
use crate::*;

/// One seed in so many has 49 validators, 19, or 10 or 13. Each is prime, so those seeds cover every protocol.
const SIZES_EVERY: [(u64, &[usize]); 3] = [(251, &[49]), (53, &[19]), (13, &[10, 13])];
const GULLIBLE_PERCENT: u32 = 40;
const OUTAGE_PERCENT: u32 = 15;

impl Plan {
    /// Consecutive seeds go through the Byzantine protocols.
    pub fn improvised(seed: u64, validators: Option<usize>) -> Self {
        let mut dice = Dice::new(seed ^ u64::from_le_bytes(*b"no plot!"));
        let all = switchyard_modules::all();
        let (byzantine, pilots): (Vec<_>, Vec<_>) =
            all.iter().copied().partition(|protocol: &Protocol| protocol.model == FaultModel::Byzantine);
        let last = byzantine[(seed % byzantine.len() as u64) as usize].name;
        let sizes = SIZES_EVERY.iter().find(|(every, _)| seed % every == every - 1);
        let drawn = dice.pick(sizes.map_or(&[4, 4, 4, 5, 7, 7], |(_, sizes)| sizes));
        let committee = Committee::new(validators.unwrap_or(drawn));
        let first = if dice.percent(25) { dice.pick(&[&all[..], &pilots].concat()).name } else { last };
        let turmoil = millis(&mut dice, if first == last { &[0, 0, 2_000] } else { &[2_000] });
        let setup = Setup { seed, ..machines(&mut dice, Setup::new(first, committee.size())) };
        let among = dice.pick(&[committee.liars_max(), committee.liars_max(), committee.size()]);
        let has_outage = dice.percent(OUTAGE_PERCENT);
        let outages_s: &[_] = if committee.size() == 4 { &[3, 20, 100, 900] } else { &[3, 3, 20] };
        let kinds = dice.pick(&[0, 0, 1, 2, 5]);
        Self {
            // Each segment begins with all the uncertified proposals, of which liars can make many.
            setup: Setup { segment_bytes: 16 << 20, is_gullible: dice.percent(GULLIBLE_PERCENT), ..setup },
            switch: (first != last).then(|| (last, dice.up_to(turmoil / 2))),
            liars: dice
                .sample(0..among, committee.liars_max())
                .into_iter()
                .map(|liar| (liar, Lie::Conspire))
                .collect(),
            conspiracy: Vec::new(),
            changes: Vec::new(),
            habits: Habit::draw_several(&mut dice),
            faults: [vec![Fault::Deafen], dice.sample(Fault::ALL, kinds)].concat(),
            muted_percent: 0,
            turmoil,
            fault_gap: millis(&mut dice, &[600, 2_000]),
            fault_span: millis(&mut dice, &[500, 2_000]),
            load_gap: millis(&mut dice, &[40, 150, 150, 100_000]),
            standstill: Duration::from_secs(if has_outage { dice.pick(outages_s) } else { 0 }),
            siege: millis(&mut dice, &[1_000, 2_000, 2_000, 6_000]),
        }
    }
}

pub(super) fn run(cluster: &mut Cluster, plan: &Plan, operators: &mut Operators) {
    turmoil::run(cluster, plan, operators);
    // This ends a rush that is under way.
    cluster.set_load(Some(plan.load_gap));
    cluster.heal_network();
    cluster.everyone().into_iter().for_each(|machine| cluster.revive(machine));
    let honest = cluster.honest();
    leave_crash_epoch(cluster, &honest, operators);
    if !plan.standstill.is_zero() {
        cluster.set_load(None);
        suffer_outage(cluster, &honest, plan.standstill);
        cluster.set_load(Some(plan.load_gap));
    }
    cluster.expect_voting(&honest, ID_LATE_MAX);
    cluster.longest_wait = cluster.serve(&honest, plan.siege, ID_LATE_MAX);
}

/// The liars' seals are needed for that, so they behave until an honest validator holds the certificate.
fn leave_crash_epoch(cluster: &mut Cluster, honest: &[MachineId], operators: &mut Operators) {
    cluster.liars_rest = true;
    if !cluster.tolerates_lies() {
        demand_switch(cluster, honest, operators);
    }
    cluster.expect("an honest validator leaves the crash epoch", ID_LATE_MAX, |cluster| {
        honest
            .iter()
            .filter_map(|&machine| cluster.status(machine))
            .any(|its| its.model == FaultModel::Byzantine)
    });
    cluster.liars_rest = false;
}

/// Work waits and the liars go on, while the honest validators are one short of a quorum or every vote is lost.
fn suffer_outage(cluster: &mut Cluster, honest: &[MachineId], span: Duration) {
    let mut present = cluster.dice.sample(honest.iter().copied(), usize::MAX);
    let away = present.split_off(cluster.epoch().quorum() - 1);
    let (all, effect) = (cluster.others(&[]), cluster.dice.pick(&[Effect::Lose, Effect::Disconnect]));
    let no_votes = Rule::one_way(&all, &all, Effect::Lose).only(&[Topic::Vote, Topic::Seal]);
    let rule = cluster.dice.pick(&[Rule::between(&away, &all, effect), no_votes]);
    let rule = cluster.impose(rule);
    let end = cluster.now() + span;
    while cluster.now() < end {
        cluster.pay(present[0]);
        cluster.run_for((ID_LATE_MAX / 2).min(end - cluster.now()));
    }
    cluster.lift(rule);
}
