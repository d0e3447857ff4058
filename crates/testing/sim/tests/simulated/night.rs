//! The night in outline, with a third of the validators lying. The example `night` runs it with every kind of lie.

use crate::fixture::*;

fn night(protocol: &'static str, validators: usize) -> Night {
    Night::begin(
        Setup { seed: seed(), map: Some(Map::new(wan5())), ..Setup::new(protocol, validators) },
        10_000,
    )
}

fn has_panel(cluster: &Cluster) -> bool {
    cluster.status(cluster.leader().unwrap()).unwrap().panel.is_some()
}

#[test]
fn a_panel_that_liars_have_stalled_is_not_tried_again_soon() {
    let mut night = night("panel", 19);
    assert!(has_panel(&night.cluster));
    night.cluster.conspire(&night.victims.clone(), &[Kind::WithholdPrepares]);
    let first = night.cluster.measure(seconds(2));
    assert_eq!(first.view_changes, 1);
    assert!(first.view_change_reasons["panel_stalled"] > 0.5, "{}", first.causes());
    let later = night.cluster.measure(seconds(8));
    assert!(later.view_changes == 0 && !has_panel(&night.cluster), "{}", later.causes());
    assert!(night.wait(&later, 99) < millis(300));
}

/// Among 19 the best leader of a panel is in San Francisco, which is far from most validators.
#[test]
fn a_leader_that_has_lost_its_panel_for_long_makes_way_for_one_that_needs_none() {
    let mut night = night("panel", 19);
    let (first, usual) = (night.cluster.leader(), night.cluster.measure(millis(500)));
    night.cluster.conspire(&night.victims.clone(), &[Kind::WithholdPrepares]);
    assert_eq!(night.cluster.measure(seconds(2)).view_changes, 1);
    let later = night.cluster.measure(seconds(1));
    let [usual, wide] = [usual, later].map(|figures| night.wait(&figures, 50));
    println!("the median is {wide:?}, and was {usual:?}");
    assert!(night.cluster.leader() != first && wide < usual + millis(50));
}

#[test]
fn a_panel_is_soon_back_after_its_members_were_frozen_or_killed() {
    for fault in [Cluster::pause, Cluster::kill] {
        let Night { mut cluster, .. } = night("panel", 19);
        let leader = cluster.leader().unwrap();
        let members = cluster.status(leader).unwrap().panel.unwrap().into_iter().map(ValidatorId::index);
        members
            .filter(|&member| member != leader)
            .rev()
            .take(3)
            .for_each(|member| fault(&mut cluster, member));
        assert!(cluster.measure(seconds(1)).view_changes > 0, "the panel has not stalled");
        cluster.expect("a panel is seated", seconds(10), has_panel);
    }
}

#[test]
fn a_planned_stop_of_the_leader_or_of_its_panel_needs_no_change_of_view() {
    let mut night = night("panel", 19);
    for with_members in [0, 0, 5] {
        let cluster = &mut night.cluster;
        let leader = cluster.leader().unwrap();
        let members = cluster.status(leader).unwrap().panel.into_iter().flatten().map(ValidatorId::index);
        let leavers = Vec::from_iter(members.filter(|&its| its != leader).take(with_members).chain([leader]));
        let witness = cluster.others(&leavers)[0];
        let changes = |cluster: &Cluster| cluster.status(witness).unwrap().counters.view_changes;
        let before = changes(cluster);
        leavers.iter().for_each(|&leaver| cluster.give(leaver, switchyard_engine::Input::Drain));
        cluster.run_for(millis(400));
        let status = cluster.status(witness).unwrap();
        let mut in_office = status.leader.into_iter().chain(status.panel.into_iter().flatten());
        assert!(
            in_office.all(|its| !leavers.contains(&its.index())),
            "{leavers:?} have not made way\n{cluster}"
        );
        cluster.drain(&leavers);
        cluster.run_for(millis(500));
        assert_eq!(changes(cluster), before, "with {with_members} members");
        leavers.iter().for_each(|&leaver| cluster.restart(leaver));
        cluster.expect_voting(&leavers, SOON);
        cluster.run_for(seconds(1));
    }
}

#[test]
fn a_leader_of_raft_steps_down_before_a_planned_stop() {
    let mut cluster = evenly_spread("raft", 5, millis(10));
    let (leader, began) = (cluster.leader().unwrap(), cluster.now());
    cluster.drain(&[leader]);
    assert!(cluster.now() - began < millis(600) && cluster.leader().is_some_and(|next| next != leader));
}

fn expect_few_view_changes(validators: usize, lie: Kind, span: u64, changes_max: u64) {
    let mut night = night("panel", validators);
    night.cluster.conspire(&night.victims.clone(), &[lie]);
    night.cluster.run_for(seconds(5));
    let figures = night.cluster.measure(seconds(span));
    assert!(
        figures.view_changes <= changes_max,
        "{} changes of view: {}",
        figures.view_changes,
        figures.causes()
    );
}

#[test]
fn liars_that_keep_changing_the_map_do_not_keep_changing_the_view() {
    expect_few_view_changes(19, Kind::TwoFaced, 10, 1);
}

#[test]
#[ignore = "slow"]
fn sixteen_schemers_start_no_storm_of_view_changes() {
    expect_few_view_changes(49, Kind::Scheme, 20, 1);
}

/// A load under which a change of view leaves a backlog.
fn loaded_night() -> Night {
    let setup = Setup { seed: seed(), map: Some(Map::new(wan5())), ..Setup::new("panel", 19) };
    Night::begin(setup, 20_000)
}

/// Stops all that these machines receive for the `pause`.
fn hold_up(cluster: &mut Cluster, machines: &[MachineId], pause: std::time::Duration) {
    let rule = cluster.impose(Rule::one_way(&cluster.everyone(), machines, Effect::Delay(pause)));
    cluster.run_for(pause);
    cluster.lift(rule);
}

fn view_changes(cluster: &Cluster, machine: MachineId) -> u64 {
    cluster.status(machine).unwrap().counters.view_changes
}

/// Six liars and four others are a majority.
#[test]
fn validators_whose_own_uplinks_pause_do_not_help_liars_to_depose_the_leader() {
    let Night { mut cluster, victims, .. } = loaded_night();
    let leader = cluster.leader().unwrap();
    let liars = Vec::from_iter(victims.into_iter().filter(|&its| its != leader));
    let panel = cluster.status(leader).unwrap().panel.unwrap();
    let honest = cluster.others(&[&liars[..], &[leader]].concat()).into_iter();
    let unlucky = Vec::from_iter(honest.filter(|&its| !panel.contains(&id(its))));
    assert!(liars.len() + unlucky.len() >= 10);
    cluster.conspire(&liars, &[Kind::Usurp]);
    cluster.run_for(millis(500));
    let before = view_changes(&cluster, leader);
    for &machine in &unlucky {
        hold_up(&mut cluster, &[machine], millis(300));
    }
    cluster.run_for(millis(500));
    assert_eq!(view_changes(&cluster, leader), before);
}

#[test]
fn a_panel_that_pauses_under_load_for_less_than_a_change_of_view_takes_is_waited_for() {
    let Night { mut cluster, .. } = loaded_night();
    let leader = cluster.leader().unwrap();
    let panel = cluster.status(leader).unwrap().panel.unwrap().into_iter().map(ValidatorId::index);
    let members = Vec::from_iter(panel.filter(|&its| its != leader).take(4));
    let before = view_changes(&cluster, leader);
    hold_up(&mut cluster, &members, millis(300));
    cluster.run_for(seconds(1));
    assert_eq!(view_changes(&cluster, leader), before);
}
