//! Panels that are really narrow, with members and leaders that fail or lie.

use std::time::Duration;

use switchyard_engine::Input;
use switchyard_engine::wire::Message;

use crate::dawdling::wait_under_drip;
use crate::fixture::*;

const VALIDATORS: usize = 19;
/// A payment takes about 150 ms here, so this leaves room for one stall of the panel.
const PROMPTLY: Duration = millis(1000);

/// The panel of the newest prepare, unless that was wide.
fn panel(cluster: &Cluster) -> Option<Vec<MachineId>> {
    match cluster.overheard.about(Topic::Vote).next_back()? {
        Message::Vote { statement: Statement { claim: Claim::Panel(panel), .. }, .. } => {
            Some(panel.iter().map(ValidatorId::index).collect())
        }
        _ => None,
    }
}

#[track_caller]
pub fn await_panel(cluster: &mut Cluster, payers: &[MachineId], limit: Duration) -> Vec<MachineId> {
    let end = cluster.now() + limit;
    loop {
        cluster.serve(payers, Duration::ZERO, SOON);
        match panel(cluster) {
            Some(members) => return members,
            None => assert!(cluster.now() < end, "expected a narrow panel within {limit:?}\n{cluster}"),
        }
    }
}

/// Two sites are close together, and two are far away. The scenario gets the panel's members but its leader.
fn with_a_panel(protocol: &'static str, scenario: impl FnOnce(&mut Cluster, Vec<MachineId>)) {
    let map = Some(Map::new(vec![
        vec![1, 10, 80, 90],
        vec![10, 1, 90, 100],
        vec![80, 90, 1, 20],
        vec![90, 100, 20, 1],
    ]));
    run(Setup { seed: seed(), map, ..lean(protocol, VALIDATORS) }, |cluster| {
        let everyone = cluster.everyone();
        cluster.serve(&everyone, seconds(3), SOON);
        if protocol != "panel" {
            switch(cluster, "panel", &everyone);
        }
        let mut members = await_panel(cluster, &everyone, SOON);
        assert!(members.len() < VALIDATORS && cluster.overheard.quorums_relayed > 0);
        members.retain(|&member| Some(member) != cluster.leader());
        scenario(cluster, members);
    });
}

#[test]
fn a_narrow_panel_is_reached_from_every_protocol_and_left_for_it() {
    for other in switchyard_modules::all().iter().filter(|protocol| protocol.name != "panel") {
        with_a_panel(other.name, |cluster, _| {
            let everyone = cluster.everyone();
            switch(cluster, other.name, &everyone);
            cluster.serve(&everyone, seconds(1), PROMPTLY);
        });
    }
}

#[test]
fn payments_go_on_when_members_of_the_panel_freeze_together() {
    for count in [1, 3, 6] {
        with_a_panel("panel", |cluster, members| {
            members[..count].iter().for_each(|&member| cluster.pause(member));
            cluster.serve(&cluster.others(&members[..count]), seconds(5), PROMPTLY);
        });
    }
}

#[test]
fn nothing_is_lost_when_power_fails_everywhere_under_a_narrow_panel() {
    with_a_panel("panel", |cluster, _| {
        let everyone = cluster.everyone();
        cluster.set_load(Some(millis(5)));
        cluster.run_for(millis(300));
        everyone.iter().for_each(|&machine| cluster.cut_power(machine));
        everyone.iter().for_each(|&machine| cluster.restart(machine));
        cluster.set_load(None);
        cluster.expect_voting(&everyone, SOON);
        await_panel(cluster, &everyone, seconds(15));
    });
}

/// They seal promptly, so they look well. The stalls must grow rare, or they could slow the network for ever.
#[test]
fn liars_that_all_sit_on_the_panel_and_withhold_their_prepares_stall_it_ever_less_often() {
    for kinds in [&[Kind::WithholdPrepares][..], &[Kind::WithholdPrepares, Kind::Rejoin]] {
        with_a_panel("panel", |cluster, members| {
            cluster.conspire(&members[..6], kinds);
            let honest = cluster.honest();
            cluster.serve(&honest, seconds(8), PROMPTLY);
            let stalls =
                (0..10).filter(|_| cluster.serve(&honest, seconds(1), PROMPTLY) > millis(450)).count();
            assert!(stalls <= 2, "{stalls} of 10 spells had a stall");
        });
    }
}

#[test]
fn a_leader_that_packs_the_panel_with_liars_holds_nobody_up_for_long() {
    with_a_panel("panel", |cluster, members| {
        let liars = [&members[..5], &[cluster.leader().unwrap()]].concat();
        cluster.conspire(&liars, &[Kind::Gerrymander, Kind::WithholdPrepares]);
        cluster.serve(&cluster.honest(), seconds(8), SOON);
    });
}

/// The cluster fails the test if honest validators seal rivals in one view. A lying leader can seat a panel in a
/// network of any size, and each seed draws another plot.
#[test]
fn false_panels_give_no_view_two_chains() {
    let mut narrowed = 0;
    for seed in 0..200 {
        let validators = if seed % 4 == 0 { 7 } else { 4 };
        let mut cluster =
            Cluster::start(Setup { seed, delay_max: millis(4), ..lean("panel", validators) }, None);
        let liars: Vec<_> = (0..cluster.genesis.committee().liars_max()).collect();
        cluster.conspire(&liars, &[Kind::Gerrymander]);
        cluster.serve(&cluster.honest(), millis(500), SOON);
        narrowed += u32::from(cluster.overheard.narrow_votes > 0);
    }
    assert!(narrowed >= 20, "honest validators sat on a panel in only {narrowed} runs");
}

#[test]
fn members_that_let_their_prepares_drip_hold_nobody_up_for_long() {
    with_a_panel("panel", |cluster, members| {
        let wait = wait_under_drip(cluster, &members[..6], &[], millis(120));
        assert!(wait < PROMPTLY, "a payment waited {wait:?}");
    });
}

/// Members with slow disks stall the panel, but no other leader would do better.
#[test]
fn slow_disks_everywhere_cost_the_panel_but_not_the_leader() {
    with_a_panel("panel", |cluster, _| {
        let changes = |cluster: &Cluster| cluster.status(0).unwrap().counters.leader_changes;
        let before = changes(cluster);
        cluster.set_load(Some(millis(20)));
        cluster.setup.job_max = millis(250);
        cluster.run_for(seconds(15));
        assert!(changes(cluster) - before <= 1, "{} changes of leader", changes(cluster) - before);
    });
}

/// Takes the cores from these machines for 20 ms in every 30, while others take payments. Returns the most
/// payments that were open at once, each of which stands for a wait of 30 ms.
fn starve(cluster: &mut Cluster, machines: &[MachineId], payer: MachineId, span: Duration) -> usize {
    let (end, mut open, mut most) = (cluster.now() + span, Vec::new(), 0);
    while cluster.now() < end {
        open.push(cluster.pay(payer));
        machines.iter().for_each(|&machine| cluster.pause(machine));
        cluster.run_for(millis(20));
        for &machine in machines {
            cluster.resume(machine);
            cluster.give(machine, Input::Processor { awake: millis(30), running: millis(10) });
        }
        cluster.run_for(millis(10));
        open.retain(|payment| !cluster.is_final(payment));
        most = open.len().max(most);
    }
    most
}

#[test]
fn slow_machines_do_not_lead_and_hold_up_no_panel() {
    with_a_panel("panel", |cluster, members| {
        let slow = [cluster.leader().unwrap(), members[0], members[1]];
        let payer = cluster.others(&slow)[0];
        let usual = starve(cluster, &[], payer, seconds(1));
        starve(cluster, &slow, payer, seconds(6));
        assert!(!slow.contains(&cluster.status(payer).unwrap().leader.unwrap().index()), "{cluster}");
        let most = starve(cluster, &slow, payer, seconds(2));
        assert!(most <= usual, "{most} payments were open, and not {usual}\n{cluster}");
        cluster.serve(&cluster.everyone(), seconds(1), PROMPTLY);
    });
}

/// A known issue. Unseating them costs more than it gains (journal/checks/replaced-fault-tests.md).
#[test]
#[should_panic(expected = "a slow machine is in office")]
fn slow_machines_neither_lead_nor_sit_on_the_panel() {
    with_a_panel("panel", |cluster, members| {
        let slow = [cluster.leader().unwrap(), members[0], members[1]];
        let payer = cluster.others(&slow)[0];
        starve(cluster, &slow, payer, seconds(6));
        let status = cluster.status(payer).unwrap();
        let mut in_office = status.leader.into_iter().chain(status.panel.into_iter().flatten());
        assert!(in_office.all(|validator| !slow.contains(&validator.index())), "a slow machine is in office");
        cluster.serve(&cluster.everyone(), seconds(1), PROMPTLY);
    });
}
