//! A busy origin has room for twice its load while a round takes a second, so its clients' backlog drains.

use std::time::Duration;

use switchyard_engine::budget::{Budget, CAP_BYTES_DEFAULT};

use crate::fixture::*;

const VALIDATORS: usize = 8;
const SITES: usize = 4;
const HOME: MachineId = 3;
/// In transfers a second. It has the bytes of a busy member's singly signed ones on the busiest night, about 8 MB a second.
const LOAD: u64 = 100_000;

/// A few validators far apart, each with the share of the pool that it has among 49. Returns the busy crowd and the light one.
fn busy_network() -> (Cluster, [CrowdId; 2]) {
    let trips = |from| Vec::from_iter((0..SITES).map(|to| if from == to { 2 } else { 400 }));
    let share_bytes = Budget::new(CAP_BYTES_DEFAULT, Committee::new(49)).unwrap().pool_bytes_per_peer;
    // Among so few there are no relays, so an origin sends seven copies of each batch. They must cost it no more than dispersal does.
    let mut hardware = Hardware::new(8.0, 5_000.0);
    hardware.costs.byte /= 5;
    let mut cluster = quiet(Setup {
        seed: seed(),
        map: Some(Map::new(Vec::from_iter((0..SITES).map(trips)))),
        share_bytes: Some(share_bytes),
        ..Setup::on(hardware, "panel", VALIDATORS)
    });
    let crowd = |machines: &[MachineId], transfers_per_payment| Crowd {
        transfers_per_payment,
        is_tagged: true,
        runs_client: true,
        ..Crowd::at(machines)
    };
    let light = cluster.add_crowd(crowd(&[1, 5], 1), 100);
    cluster.run_for(seconds(3));
    let crowds = [cluster.add_crowd(crowd(&[HOME], 100), 0), light];
    for rate in [LOAD / 16, LOAD / 8, LOAD / 4, LOAD / 2] {
        cluster.set_rate(crowds[0], rate);
        cluster.run_for(millis(1_500));
    }
    cluster.set_rate(crowds[0], LOAD);
    let calm = waits_after(&mut cluster, crowds, 4);
    assert!(calm.iter().all(|wait| (millis(800)..millis(1_000)).contains(wait)), "calm waits are {calm:?}");
    assert_ne!(cluster.leader().unwrap() % SITES, HOME, "the busy origin's way to the leader is short");
    (cluster, crowds)
}

/// Each crowd's p99 in the last of so many seconds.
fn waits_after(cluster: &mut Cluster, crowds: [CrowdId; 2], count: usize) -> [Duration; 2] {
    let each = (0..count).map(|_| {
        let figures = cluster.measure(seconds(1));
        let waits = crowds.map(|crowd| figures.of(crowd).wait(99).unwrap_or(Duration::MAX));
        println!("{} a second, p99 {waits:.2?}. {}", figures.committed_per_second(), figures.causes());
        waits
    });
    Vec::from_iter(each)[count - 1]
}

#[test]
fn a_busy_origin_carries_twice_its_load_at_a_round_of_a_second() {
    let (mut cluster, crowds) = busy_network();
    cluster.set_rate(crowds[0], 2 * LOAD);
    let waits = waits_after(&mut cluster, crowds, 6);
    assert!(waits.iter().all(|wait| *wait < millis(1_500)), "waits are {waits:?}");
}

#[test]
fn a_failover_validator_works_off_the_backlog_of_a_busy_member_at_a_round_of_a_second() {
    let (mut cluster, crowds) = busy_network();
    cluster.kill(HOME);
    let waits = waits_after(&mut cluster, crowds, 8);
    assert!(waits.iter().all(|wait| *wait < millis(1_500)), "waits are {waits:?}");
}
