//! Validators that announce their stop, and hand their duties over first.

use crate::fixture::*;

fn view_changes(cluster: &Cluster, machine: MachineId) -> u64 {
    cluster.status(machine).unwrap().counters.view_changes
}

#[test]
fn a_draining_validator_commits_what_it_has_taken_and_then_stops() {
    on_every_protocol(4, |cluster| {
        let machine = cluster.others(&[cluster.leader().unwrap()])[0];
        let (payment, before) = (cluster.largest_payment(), cluster.newest().height);
        cluster.submit(machine, &payment);
        cluster.run_for(millis(1));
        let began = cluster.now();
        cluster.drain(&[machine]);
        assert!(cluster.newest().height > before && cluster.now() - began < seconds(1));
        cluster.restart(machine);
        cluster.expect_voting(&[machine], SOON);
        all_settle(cluster, &cluster.everyone());
    });
}

#[test]
fn a_draining_leader_has_a_successor_before_it_stops() {
    let mut cluster = evenly_spread("panel", 13, millis(10));
    cluster.set_load(Some(millis(5)));
    cluster.run_for(seconds(2));
    let leader = cluster.leader().unwrap();
    let rest = cluster.others(&[leader]);
    let before = view_changes(&cluster, rest[0]);
    cluster.drain(&[leader]);
    assert!(rest.iter().all(|&machine| cluster.status(machine).unwrap().leader != Some(id(leader))));
    all_settle(&mut cluster, &rest);
    assert!(view_changes(&cluster, rest[0]) <= before + 1);
}

#[test]
fn a_whole_network_that_drains_waits_for_no_successor() {
    on_every_protocol(4, |cluster| {
        let (everyone, began) = (cluster.everyone(), cluster.now());
        cluster.drain(&everyone);
        assert!(cluster.now() - began < millis(600));
    });
}

/// Both validators of one site drain, and one of them is a busy origin.
#[test]
fn a_draining_relay_that_its_group_cannot_spare_is_left_out_of_the_plans() {
    let setup = Setup { map: Some(Map::new(wan5())), ..Setup::new("panel", 13) };
    let Night { cluster, .. } = &mut Night::begin(setup, 10_000);
    let began = cluster.now();
    cluster.drain(&[4, 9]);
    assert!(cluster.now() - began < millis(1200), "it has taken {:?}", cluster.now() - began);
    let figures = cluster.measure(seconds(1));
    assert!(figures.committed_per_second() > 5_000);
}
