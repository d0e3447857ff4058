//! Faults on machines that have little processor time to spare, as at the night's load or in the large drills.
//! Each test is a known issue, and first measures the same network without its fault.

use std::time::Duration;

use crate::fixture::*;
use crate::members::make;

/// The drills allow a payment, and a validator's return, this long.
const DRILL_LIMIT: Duration = seconds(10);

fn start(hardware: Hardware, protocol: &'static str, validators: usize) -> Cluster {
    quiet(Setup {
        seed: seed(),
        map: Some(Map::new(wan5())),
        ..Setup::on(hardware, protocol, validators).pinned()
    })
}

fn wait(cluster: &mut Cluster, crowd: CrowdId, span: Duration, percent: usize) -> Duration {
    let wait = cluster.measure(span).of(crowd).wait(percent).unwrap();
    println!("{percent}% waited up to {wait:?}");
    wait
}

/// Sixteen validators, of which the first few are busy. Transfers and bytes cost so much more than they really do that a
/// small `rate` takes most of the one core.
fn night(busy_members: usize, cost: u32, rate: u64) -> (Cluster, CrowdId) {
    let mut hardware = Hardware::new(1.0, 5_000.0);
    hardware.costs.transfer = Duration::from_micros(10) * cost;
    hardware.costs.byte = Duration::from_nanos(50) * cost;
    let (mut cluster, homes) = (start(hardware, "panel", 16), Vec::from_iter(0..busy_members));
    let crowd = Crowd { fails_over: true, is_tagged: true, transfers_per_payment: 100, ..Crowd::at(&homes) };
    let crowd = cluster.add_crowd(crowd, 500);
    cluster.run_for(seconds(4));
    cluster.set_rate(crowd, rate);
    cluster.run_for(seconds(1));
    (cluster, crowd)
}

#[test]
#[should_panic(expected = "the waits grow")]
fn followers_that_begin_to_lose_a_third_of_their_processor_time_add_little_to_the_waits() {
    let (mut cluster, crowd) = night(4, 2, 10_000);
    let usual = wait(&mut cluster, crowd, seconds(1), 99);
    for follower in cluster.others(&[cluster.leader().unwrap()]).into_iter().take(4) {
        cluster.rob(follower, Some(Theft::Tenants { share: 0.34 }));
    }
    assert!(wait(&mut cluster, crowd, seconds(2), 99) < usual * 3 / 2, "the waits grow");
}

/// The limit is the target in `journal/measurements/figures-of-0-5-to-0-8.md`.
#[test]
#[should_panic(expected = "the restarts delay payments")]
fn a_third_of_the_validators_restart_together_and_delay_no_payment_for_long() {
    let ((mut cluster, crowd), limit) = (night(3, 3, 12_000), millis(1_500));
    assert!(wait(&mut cluster, crowd, seconds(2), 100) < limit * 3 / 4);
    let restarted = [0, 12, 13, 14, 15];
    restarted.into_iter().for_each(|machine| cluster.kill(machine));
    cluster.run_for(seconds(2));
    restarted.into_iter().for_each(|machine| cluster.restart(machine));
    assert!(wait(&mut cluster, crowd, seconds(5), 100) < limit, "the restarts delay payments");
}

/// The limit is the target in `journal/measurements/figures-of-0-5-to-0-8.md`.
#[test]
#[should_panic(expected = "the change of members delays payments")]
fn a_busy_member_retires_and_delays_no_payment_for_long() {
    let ((mut cluster, crowd), limit) = (night(3, 3, 11_000), seconds(1));
    assert!(wait(&mut cluster, crowd, seconds(2), 100) < limit * 3 / 4);
    make(&mut cluster, Change::Retire(0));
    assert!(wait(&mut cluster, crowd, seconds(3), 100) < limit, "the change of members delays payments");
}

/// It must execute all that it has missed, as in `full/switches-16-down`. The load takes 90% of the ledger's thread.
#[test]
#[should_panic(expected = "it is still replaying")]
fn a_validator_votes_soon_however_much_load_it_has_missed() {
    let mut hardware = Hardware::new(4.0, 1_000.0);
    hardware.costs.transfer = Duration::from_micros(900);
    let mut cluster = start(hardware, "panel", 4);
    cluster.add_crowd(Crowd { transfers_per_payment: 20, ..Crowd::at(&[0, 1, 2]) }, 1_000);
    let mut is_back_in_time = |absence| {
        cluster.kill(3);
        cluster.run_for(absence);
        cluster.restart(3);
        cluster.run_until(DRILL_LIMIT, |cluster| cluster.is_voting(3))
    };
    assert!(is_back_in_time(seconds(1)));
    assert!(is_back_in_time(seconds(15)), "it is still replaying");
}

/// As in `full/pbft-crashes`, the first outage's backlog is still there when the second begins.
#[test]
#[should_panic(expected = "of the backlog still wait")]
fn the_backlog_of_two_outages_is_soon_gone() {
    let mut cluster = start(Hardware::new(0.02, 1_000.0), "pbft", 4);
    let everyone = cluster.everyone();
    let crowd = cluster.add_crowd(Crowd { fails_over: true, ..Crowd::at(&everyone) }, 200);
    cluster.run_for(seconds(2));
    cluster.set_rate(crowd, 650);
    assert!(wait(&mut cluster, crowd, seconds(4), 100) < seconds(3));
    let mut backlog = 0;
    for (victims, well) in [(&everyone[2..], seconds(6)), (&everyone[..], Duration::ZERO)] {
        victims.iter().for_each(|&machine| cluster.kill(machine));
        let outage = cluster.measure(seconds(6));
        victims.iter().for_each(|&machine| cluster.restart(machine));
        for Tally { offered, committed, .. } in [outage.of(crowd), cluster.measure(well).of(crowd)] {
            backlog = backlog + offered - committed;
        }
    }
    let left = backlog.saturating_sub(cluster.measure(DRILL_LIMIT).of(crowd).committed);
    assert!(left == 0, "{left} transfers of the backlog still wait");
}

/// As `small/panel-overload` on a crowded machine.
#[test]
#[should_panic(expected = "the overload delays a light client")]
fn an_overload_of_starved_machines_delays_no_light_client_for_long() {
    let mut hardware = Hardware::new(8.0, 1_000.0);
    hardware.costs.signature = Duration::from_micros(800);
    let mut cluster = start(hardware, "panel", 7);
    let everyone = cluster.everyone();
    let light = cluster.add_crowd(Crowd::at(&everyone), 50);
    let theft = Theft::Stutter { pause: millis(270), period: millis(300) };
    everyone.iter().for_each(|&machine| cluster.rob(machine, Some(theft)));
    assert!(wait(&mut cluster, light, seconds(5), 100) < seconds(3));
    let flood = cluster.add_crowd(Crowd::at(&everyone), 4_000);
    cluster.run_for(seconds(4));
    cluster.set_rate(flood, 0);
    assert!(wait(&mut cluster, light, seconds(20), 100) < DRILL_LIMIT, "the overload delays a light client");
}
