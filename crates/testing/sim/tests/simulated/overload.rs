//! More load than the machines can carry.

use std::sync::LazyLock;
use std::time::Duration;

use switchyard_engine::wire::{Message, Overdue};
use switchyard_types::link::Lane;

use crate::fixture::*;

const CAPACITY: u64 = 3_000;

fn start(hardware: Hardware, validators: usize) -> Cluster {
    quiet(Setup { seed: seed(), map: Some(Map::new(wan5())), ..Setup::on(hardware, "panel", validators) })
}

/// One network, which is large enough for its leader to carry the batches, before, during and after a rush.
struct Rush {
    crowd: CrowdId,
    before: Figures,
    during: Figures,
    after: Figures,
}

static RUSH: LazyLock<Rush> = LazyLock::new(|| {
    let mut cluster = start(Hardware::new(0.1, 1_000.0), 16);
    let crowd = cluster.add_crowd(Crowd::at(&cluster.everyone()), 200);
    cluster.run_for(seconds(8));
    let mut offer = |rate, unmeasured, measured| {
        cluster.set_rate(crowd, rate);
        cluster.run_for(seconds(unmeasured));
        let figures = cluster.measure(seconds(measured));
        let (committed, bytes) = (figures.committed_per_second(), figures.bytes_per_transfer(&Lane::ALL));
        println!(
            "{committed} of {rate} a second, {bytes} bytes each, median {:?}",
            figures.of(crowd).wait(50)
        );
        figures
    };
    Rush {
        crowd,
        before: offer(CAPACITY, 4, 3),
        during: offer(7 * CAPACITY, 0, 10),
        after: offer(CAPACITY * 4 / 5, 10, 3),
    }
});

#[test]
fn control_the_network_carries_its_capacity_before_the_rush() {
    assert!(RUSH.before.committed_per_second() > CAPACITY * 95 / 100);
    assert_eq!((RUSH.before.of(RUSH.crowd).refused, RUSH.before.view_changes), (0, 0));
    assert!(RUSH.before.of(RUSH.crowd).wait(50).unwrap() < seconds(1));
}

#[test]
fn a_network_under_overload_still_commits_its_capacity() {
    assert!(RUSH.during.committed_per_second() > CAPACITY * 95 / 100, "overload lowers the rate");
}

#[test]
fn a_transfer_takes_no_more_bytes_under_overload() {
    let [before, during] = [&RUSH.before, &RUSH.during].map(|figures| figures.bytes_per_transfer(&Lane::ALL));
    assert!(during < before * 5 / 4, "overload multiplies the bytes");
}

#[test]
fn waits_are_short_again_ten_seconds_after_an_overload() {
    let median = RUSH.after.of(RUSH.crowd).wait(50);
    assert!(median.is_some_and(|wait| wait < seconds(1)), "waits outlast the overload");
}

/// The same network at half its capacity, and its crowd.
fn half_loaded() -> (Cluster, CrowdId) {
    let mut cluster = start(Hardware::new(0.1, 1_000.0), 16);
    let crowd = cluster.add_crowd(Crowd::at(&cluster.everyone()), 200);
    cluster.run_for(seconds(3));
    cluster.set_rate(crowd, CAPACITY / 2);
    cluster.run_for(seconds(1));
    (cluster, crowd)
}

fn ride_out(times_capacity: u64) {
    let (mut cluster, crowd) = half_loaded();
    let light = cluster.add_crowd(Crowd::at(&cluster.everyone()), 50);
    let usual = cluster.measure(seconds(1)).of(crowd).wait(99).unwrap();
    cluster.set_rate(crowd, times_capacity * CAPACITY);
    let during = cluster.measure(seconds(8));
    cluster.set_rate(crowd, CAPACITY / 2);
    cluster.run_for(seconds(2));
    let after = cluster.measure(seconds(1)).of(crowd).wait(90).unwrap();
    let (committed, Tally { offered, refused, .. }) = (during.committed_per_second(), during.of(light));
    println!(
        "{committed} a second, {refused} of {offered} refused, {after:?} afterwards and {usual:?} before"
    );
    assert!(committed >= CAPACITY * 98 / 100);
    assert!(after < usual * 3 / 2, "waits are not normal after two seconds");
    assert_eq!((*refused, during.view_changes), (0, 0));
}

#[test]
fn twice_the_capacity_costs_no_rate_no_view_and_no_light_client() {
    ride_out(2);
}

#[test]
fn ten_times_the_capacity_costs_no_rate_no_view_and_no_light_client() {
    ride_out(10);
}

/// A known issue.
#[test]
#[should_panic(expected = "the view changes")]
fn an_overload_costs_no_view_if_some_followers_are_starved_meanwhile() {
    let (mut cluster, crowd) = half_loaded();
    cluster.set_rate(crowd, 10 * CAPACITY);
    for follower in cluster.others(&[cluster.leader().unwrap()]).into_iter().take(5) {
        cluster.set_hardware(follower, Hardware::new(0.03, 1_000.0));
    }
    assert_eq!(cluster.measure(seconds(4)).view_changes, 0, "the view changes");
}

/// A known issue. The load is one that the machines carry while they are well.
#[test]
#[should_panic(expected = "payments are refused")]
fn a_high_load_is_carried_although_some_machines_lose_half_their_processor_time() {
    let (mut cluster, crowd) = half_loaded();
    cluster.set_rate(crowd, CAPACITY * 9 / 10);
    cluster.run_for(seconds(3));
    assert_eq!(cluster.measure(seconds(2)).of(crowd).refused, 0);
    (0..6).for_each(|machine| cluster.set_hardware(machine, Hardware::new(0.05, 1_000.0)));
    assert_eq!(cluster.measure(seconds(4)).of(crowd).refused, 0, "payments are refused");
}

/// A known issue.
#[test]
#[should_panic(expected = "nothing is committed")]
fn commits_go_on_although_each_machine_runs_for_only_a_tenth_of_every_four_seconds() {
    let mut cluster = start(Hardware::new(8.0, 1_000.0), 7);
    let crowd = cluster.add_crowd(Crowd::at(&cluster.everyone()), 20);
    assert!(cluster.measure(seconds(2)).of(crowd).committed > 0);
    let theft = Theft::Stutter { pause: millis(3600), period: seconds(4) };
    cluster.everyone().into_iter().for_each(|machine| cluster.rob(machine, Some(theft)));
    let spans = [(); 6].map(|()| cluster.measure(seconds(20)).of(crowd).committed);
    assert!(!spans.contains(&0), "nothing is committed for 20 s: {spans:?}");
}

/// The leader takes none of one member's batches and fetches none, while it serves all the others as fast as it can.
/// Its accomplices report only a batch of their own, so the network seems congested and the victim may show less.
fn censor_one_member(rate: u64, accomplices: usize, limit: Duration) {
    let (mut cluster, crowd) = half_loaded();
    cluster.set_rate(crowd, rate);
    assert_eq!(
        cluster.measure(seconds(3)).view_changes,
        0,
        "a new leader might be moved for its place alone"
    );
    let leader = cluster.leader().unwrap();
    let victim = cluster.others(&[leader])[0];
    cluster.impose(Rule::one_way(&[victim], &[leader], Effect::Lose).only(&[Topic::Batch]));
    lie_with(&mut cluster, leader, |_, message| matches!(message, Message::Request(_)).then(Vec::new));
    for liar in cluster.others(&[leader, victim]).into_iter().take(accomplices) {
        let batch = BatchRef { id: batch_of(&cluster.payment(1)).id(), source: id(liar) };
        lie_with(&mut cluster, liar, move |_, message| {
            let Message::Heartbeat(mut heartbeat) = message else { return None };
            (heartbeat.overdue, heartbeat.overdue_stands) =
                (vec![Overdue { batch, available: false }], false);
            Some(vec![Message::Heartbeat(heartbeat)])
        });
    }
    let (payment, began) = (cluster.pay(victim), cluster.now());
    cluster.expect("it settles", limit, |cluster| cluster.is_final(&payment));
    println!("it took {:?}", cluster.now() - began);
    assert_ne!(cluster.leader(), Some(leader));
}

#[test]
fn a_leader_that_leaves_out_one_member_of_an_overloaded_network_is_replaced() {
    censor_one_member(5 * CAPACITY, 0, seconds(15));
}

#[test]
fn liars_that_feign_congestion_do_not_keep_a_censor_in_its_place() {
    censor_one_member(CAPACITY / 2, 4, SOON);
}

#[test]
#[ignore = "slow"]
fn nor_do_they_in_a_network_that_is_overloaded() {
    censor_one_member(5 * CAPACITY, 4, seconds(15));
}

/// The percentage of a light client's payments that a validator refuses, while others send it so many a second.
fn refused_beside(flood: u64) -> u64 {
    let mut cluster = start(Hardware::new(0.1, 1_000.0), 4);
    let light = cluster.add_crowd(Crowd::at(&[0]), 50);
    cluster.add_crowd(Crowd { streams_per_machine: 8, ..Crowd::at(&[0]) }, flood);
    cluster.run_for(seconds(1));
    let figures = cluster.measure(seconds(2));
    let Tally { offered, refused, .. } = figures.of(light);
    println!("{refused} of {offered} were refused");
    100 * refused / offered
}

#[test]
fn a_light_client_passes_a_flood_that_fits_the_admission_queue() {
    assert_eq!(refused_beside(50_000), 0);
}

#[test]
fn a_light_client_passes_a_flood_that_fills_the_admission_queue() {
    assert!(refused_beside(400_000) < 5, "the flood shuts the light client out");
}

#[test]
fn waits_are_short_while_load_first_fills_the_uplinks() {
    let mut cluster = start(Hardware::new(4.0, 2.0), 7);
    let crowd = cluster.add_crowd(Crowd::at(&cluster.everyone()), 4_000);
    let first = cluster.measure(seconds(8));
    let (wait, changes) = (first.of(crowd).wait(99).unwrap(), first.view_changes);
    assert!(wait < seconds(3), "payments pause for {wait:?}, with {changes} changes of view");
}

/// A known issue.
#[test]
#[should_panic(expected = "changes of view")]
fn the_leader_stays_while_load_first_fills_the_uplinks() {
    let mut cluster = start(Hardware::new(4.0, 2.0), 7);
    let crowd = cluster.add_crowd(Crowd::at(&cluster.everyone()), 4_000);
    let first = cluster.measure(seconds(5));
    let (wait, changes) = (first.of(crowd).wait(100).unwrap(), first.view_changes);
    assert!(wait < seconds(2) && changes == 0, "a payment waits {wait:?}, with {changes} changes of view");
}

/// A known issue.
#[test]
#[should_panic(expected = "the dip delays a payment")]
fn no_payment_waits_ten_seconds_at_the_first_dip_of_wide_uplinks() {
    // It shows on about every other seed.
    for seed in seed()..seed() + 6 {
        let setup = Setup::on(Hardware::new(4.0, 100.0), "panel", 7);
        let mut cluster = quiet(Setup { seed, map: Some(Map::new(wan5())), ..setup });
        let everyone = cluster.everyone();
        let crowd = Crowd { transfers_per_payment: 100, is_tagged: true, ..Crowd::at(&everyone) };
        let crowd = cluster.add_crowd(crowd, 20_000);
        assert!(cluster.measure(seconds(2)).of(crowd).wait(100).unwrap() < seconds(1));
        everyone.iter().for_each(|&machine| cluster.set_hardware(machine, Hardware::new(4.0, 1.0)));
        let wait = cluster.measure(seconds(16)).of(crowd).wait(100).unwrap();
        assert!(wait < seconds(10), "the dip delays a payment by {wait:?}");
    }
}

/// A network that has been offered more than its uplinks carry for 12 s, and the figures of the last 4.
fn fill_uplinks(offered: u64) -> (Cluster, CrowdId, Figures) {
    let mut cluster = start(Hardware::new(4.0, 2.0), 7);
    let crowd = cluster.add_crowd(Crowd::at(&cluster.everyone()), offered);
    cluster.run_for(seconds(8));
    let full = cluster.measure(seconds(4));
    (cluster, crowd, full)
}

#[test]
fn waits_are_short_soon_after_load_has_filled_the_uplinks() {
    let (_, crowd, full) = fill_uplinks(4_000);
    assert!(full.of(crowd).wait(99).unwrap() < seconds(3), "some payments still wait for seconds");
}

#[test]
fn a_full_uplink_closes_the_admission_queue_until_it_widens() {
    let offered = 4_000;
    let (mut cluster, crowd, full) = fill_uplinks(offered);
    let mbit = (8 * full.committed_per_second() * full.bytes_per_transfer(&Lane::ALL)) as f64 / 1e6;
    assert!((1.0..2.0).contains(&mbit), "an uplink of 2 Mbit/s carried {mbit}");
    assert!(full.of(crowd).refused > 0);

    let everyone = cluster.everyone();
    everyone.iter().for_each(|&machine| cluster.set_hardware(machine, Hardware::new(4.0, 100.0)));
    cluster.run_for(seconds(5));
    assert!(cluster.measure(seconds(2)).committed_per_second() > offered * 9 / 10);
    cluster.audit();
}

#[test]
fn limited_machines_restart_and_catch_up_under_load() {
    let mut cluster = start(Hardware::new(0.2, 20.0), 4);
    let (everyone, leader) = (cluster.everyone(), cluster.leader().unwrap());
    cluster.add_crowd(Crowd { transfers_per_payment: 10, ..Crowd::at(&everyone) }, 2_000);
    cluster.run_for(seconds(1));
    cluster.cut_power(leader);
    assert!(cluster.measure(seconds(3)).view_changes > 0);
    cluster.restart(leader);
    cluster.expect_voting(&everyone, SOON);
    all_settle(&mut cluster, &everyone);
    cluster.audit();
}
