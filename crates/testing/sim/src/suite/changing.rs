//! The runs in which members come and go amid the faults. Any of them may be a liar.

use std::time::Duration;

use switchyard_engine::Phase;
use switchyard_types::{Committee, FormatVersion, ValidatorId, ValidatorSet};

use super::operators::Operators;
use super::plan::{conspiracy, liars};
use super::{Lie, MENDING, PATIENCE, POLL, Plan, REST, demand_progress, demand_rest, demand_switch};
use crate::*;

impl Plan {
    /// The usual plan of this seed, with changes of members and liars to suit them. `validators` are the founders.
    pub fn changing(seed: u64, validators: Option<usize>) -> Self {
        let (mut plan, mut dice) =
            (Self::new(seed, validators), Dice::new(seed ^ u64::from_le_bytes(*b"new seat")));
        let meets_raft =
            plan.setup.protocol == "raft" || plan.switch.is_some_and(|(second, _)| second == "raft");
        // No later version lets the members change under `raft`.
        plan.setup.version = if meets_raft { FormatVersion::V4 } else { FormatVersion::NEWEST };
        plan.switch.take_if(|(second, _)| *second == plan.setup.protocol);
        let (mut members, mut due) = (plan.setup.founders(), Duration::ZERO);
        let (count, fewest, admitted_percent) =
            (dice.pick(&[1, 1, 2, 3, 5, 10]), dice.pick(&[3, 4, 4, 4]), dice.pick(&[20, 50, 80]));
        for _ in 0..count {
            let change = match members.size() <= fewest || dice.percent(admitted_percent) {
                true => Change::Admit(members.numbers()),
                false => Change::Retire(members.in_turn(dice.number()).index()),
            };
            (members, due) = (change.applied_to(members), due + dice.up_to(plan.turmoil / count));
            plan.changes.push((change, due));
        }
        plan.setup.newcomers = members.numbers() - plan.setup.validators;
        plan.setup.validators = members.numbers();
        plan.conspiracy.clear();
        if !std::mem::take(&mut plan.liars).is_empty() {
            plan.draw_liars(&mut dice);
        }
        plan
    }

    /// No epoch has more than it survives. The first is often a leaver or a newcomer.
    fn draw_liars(&mut self, dice: &mut Dice) {
        let mut drawn = liars(dice, Committee::new(self.setup.validators));
        if dice.percent(60) {
            let (Change::Admit(mover) | Change::Retire(mover)) = dice.pick(&self.changes).0;
            drawn.insert(0, (mover, drawn[0].1));
        }
        for (machine, lie) in drawn {
            let all: ValidatorSet = self
                .liars
                .iter()
                .map(|liar| liar.0)
                .chain([machine])
                .map(|its| ValidatorId(its as u16))
                .collect();
            let survives = |members: Committee| {
                all.iter().filter(|&liar| members.has(liar)).count() <= members.liars_max()
            };
            if all.len() > self.liars.len() && self.committees().all(survives) {
                self.liars.push((machine, lie));
            }
        }
        if self.liars.iter().any(|(_, lie)| *lie == Lie::Conspire) {
            self.conspiracy = conspiracy(dice, self);
        }
    }

    /// The founders, and the members after each change.
    pub fn committees(&self) -> impl Iterator<Item = Committee> {
        let mut changes = self.changes.iter();
        std::iter::successors(Some(self.setup.founders()), move |members| {
            Some(changes.next()?.0.applied_to(*members))
        })
    }
}

/// In a crash epoch, a majority by one has no answer to spare for a validator that has restarted.
fn vouch_for_a_bare_majority(cluster: &mut Cluster) {
    for machine in cluster.everyone() {
        let phase = cluster.status(machine).map(|status| status.phase);
        if matches!(phase, Some(Phase::Recovering { may_vouch: true, .. }))
            && !cluster.machines[machine].is_harmed()
        {
            cluster.kill(machine);
            cluster.machines[machine].vouched = true;
            cluster.restart(machine);
        }
    }
}

/// A healed network makes the remaining changes under load. Its leavers then stop, and a bare quorum of the rest goes on.
pub(super) fn finish(cluster: &mut Cluster, plan: &Plan, operators: &mut Operators) {
    cluster.set_load(Some(plan.load_gap));
    cluster.heal_network();
    cluster.everyone().into_iter().for_each(|machine| cluster.revive(machine));
    cluster.run_for(REST);
    vouch_for_a_bare_majority(cluster);
    let (mut members, mut end) = (cluster.members(), cluster.now() + PATIENCE);
    while operators.change_members(cluster, &cluster.honest_members()) {
        if members != cluster.members() {
            (members, end) = (cluster.members(), cluster.now() + PATIENCE);
        }
        assert!(cluster.now() < end, "stalled: expected a change of members within {PATIENCE:?}\n{cluster}");
        cluster.run_for(POLL);
    }
    cluster.set_load(None);
    let honest = cluster.honest_members();
    demand_switch(cluster, &honest, operators);
    let leavers: Vec<_> = cluster.honest().into_iter().filter(|machine| !honest.contains(machine)).collect();
    cluster.expect("the leavers stop", PATIENCE, |cluster| {
        leavers.iter().all(|&leaver| cluster.is_dismissed(leaver))
    });
    demand_progress(cluster, &honest);
    let quorum = cluster.dice.sample(honest.clone(), cluster.epoch().quorum());
    let outside: Vec<_> = honest.iter().copied().filter(|machine| !quorum.contains(machine)).collect();
    cluster.impose(Rule::between(&outside, &cluster.others(&[]), Effect::Disconnect));
    demand_progress(cluster, &quorum);
    cluster.heal_network();
    demand_progress(cluster, &honest);
    demand_rest(cluster, &honest);
    if plan.setup.retain.is_none() {
        honest.iter().for_each(|&machine| cluster.expect_all_history(machine, MENDING));
    }
}
