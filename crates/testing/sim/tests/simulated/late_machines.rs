//! Machines that lose processor time, and busy members whose clients move to a failover validator.

use std::time::Duration;

use crate::fixture::*;

const VALIDATORS: usize = 19;
const STUTTER: Theft = Theft::Stutter { pause: millis(20), period: millis(60) };

/// The crowd sends its payments of so many `transfers` to the `homes`.
fn paying(homes: &[MachineId], transfers: usize) -> (Cluster, CrowdId) {
    paying_in(setup(seed()).pinned(), homes, transfers)
}

fn setup(seed: u64) -> Setup {
    Setup { seed, map: Some(Map::new(wan5())), ..Setup::on(Hardware::new(8.0, 5_000.0), "panel", VALIDATORS) }
}

fn paying_in(setup: Setup, homes: &[MachineId], transfers: usize) -> (Cluster, CrowdId) {
    let mut cluster = quiet(setup);
    let crowd =
        Crowd { fails_over: true, is_tagged: true, transfers_per_payment: transfers, ..Crowd::at(homes) };
    let crowd = cluster.add_crowd(crowd, 500);
    cluster.run_for(seconds(5));
    (cluster, crowd)
}

fn wait(cluster: &mut Cluster, crowd: CrowdId, span: Duration, percent: usize) -> Duration {
    let figures = cluster.measure(span);
    let wait = figures.of(crowd).wait(percent).unwrap();
    println!("{percent}% waited up to {wait:?}");
    assert_eq!(figures.of(crowd).refused, 0);
    assert_eq!(figures.view_changes, 0, "the view changes");
    wait
}

#[test]
fn members_of_the_panel_that_stutter_add_little_to_the_wait() {
    let (mut cluster, crowd) = paying(&Vec::from_iter(0..VALIDATORS), 1);
    let (usual, leader) = (wait(&mut cluster, crowd, seconds(2), 99), cluster.leader().unwrap());
    let panel = cluster.status(leader).unwrap().panel.unwrap().into_iter().map(ValidatorId::index);
    panel.filter(|&member| member != leader).take(5).for_each(|member| cluster.rob(member, Some(STUTTER)));
    cluster.run_for(seconds(2));
    assert!(wait(&mut cluster, crowd, seconds(4), 99) < usual + millis(25));
}

#[test]
fn slow_members_that_cannot_keep_up_leave_the_panel() {
    let (mut cluster, crowd) = paying(&[1, 3], 1);
    let leader = cluster.leader().unwrap();
    let panel =
        |cluster: &Cluster| cluster.status(1).unwrap().panel.into_iter().flatten().map(ValidatorId::index);
    let slow = Vec::from_iter(panel(&cluster).filter(|member| ![leader, 1, 3].contains(member)).take(5));
    let mut hardware = Hardware::new(8.0, 5_000.0);
    hardware.costs.signature = millis(5);
    for &member in &slow {
        cluster.set_hardware(member, hardware);
        cluster.rob(member, Some(Theft::Tenants { share: 0.5 }));
    }
    cluster.run_for(seconds(5));
    assert!(panel(&cluster).all(|member| !slow.contains(&member)), "{cluster}");
    assert!(cluster.measure(seconds(2)).of(crowd).wait(50).unwrap() < millis(300));
}

/// The member's validator is in Frankfurt.
fn busy_member(rate: u64, transfers: usize) -> (Cluster, CrowdId, MachineId) {
    let (mut cluster, crowd) = paying(&[3], transfers);
    cluster.set_rate(crowd, rate);
    cluster.run_for(millis(1_500));
    (cluster, crowd, 3)
}

/// A known issue. The load is taken at once, but the leader carries most of it in that second.
#[test]
#[should_panic(expected = "batches were dispersed")]
fn a_failover_validator_takes_a_busy_members_whole_load_at_once_and_disperses_it() {
    // That is about 7 MB a second.
    let (mut cluster, crowd, home) = busy_member(90_000, 100);
    let (dispersed, carried) = (cluster.overheard.batches_dispersed, cluster.overheard.batches_carried);
    cluster.pause(home);
    assert!(wait(&mut cluster, crowd, seconds(1), 100) < millis(600));
    let (dispersed, carried) =
        (cluster.overheard.batches_dispersed - dispersed, cluster.overheard.batches_carried - carried);
    assert!(dispersed > 3 * carried, "{dispersed} batches were dispersed, and {carried} carried");
}

/// Nobody can tell those from batches that it has withheld, and most validators must fetch them.
#[test]
fn a_busy_origin_goes_on_dispersing_although_a_few_of_its_batches_have_been_late() {
    let (mut cluster, _, home) = busy_member(90_000, 100);
    let leader = cluster.leader().unwrap();
    let abroad = Vec::from_iter(cluster.others(&[leader]).into_iter().filter(|other| other % 5 != home));
    let rule = cluster.impose(Rule::one_way(&[3, 8, 13, 18], &abroad, Effect::Lose).only(&[Topic::Batch]));
    cluster.run_for(millis(300));
    cluster.lift(rule);
    cluster.run_for(millis(1_200));
    let dispersed = cluster.overheard.batches_dispersed;
    cluster.run_for(millis(200));
    assert!(cluster.overheard.batches_dispersed > dispersed, "the origin is in quarantine");
}

#[test]
fn machines_that_begin_to_lose_processor_time_add_little_to_a_busy_members_waits() {
    let (mut cluster, crowd, home) = busy_member(30_000, 300);
    let usual = wait(&mut cluster, crowd, millis(500), 99);
    for machine in [home + 5, home + 10, 0, 12] {
        cluster.rob(machine, Some(Theft::Tenants { share: 0.45 }));
    }
    assert!(wait(&mut cluster, crowd, seconds(1), 99) < usual * 6 / 5, "the waits grow");
}

/// The p99 of a busy member's waits, while a third of the validators begin to tell a new `lie`, as schemers often do.
fn expect_prompt_among_liars(lie: Kind) {
    let (mut cluster, crowd, _) = busy_member(30_000, 300);
    let liars =
        Vec::from_iter(cluster.others(&[cluster.leader().unwrap()]).into_iter().rev().take(VALIDATORS / 3));
    cluster.conspire(&liars, &[lie]);
    let wait = cluster.measure(millis(1_500)).of(crowd).wait(99).unwrap();
    assert!(wait <= millis(500), "the liars delay payments by {wait:?}");
}

/// A known issue.
#[test]
#[should_panic(expected = "the liars delay payments")]
fn liars_that_stall_a_panel_delay_few_payments() {
    expect_prompt_among_liars(Kind::WithholdPrepares);
}

#[test]
fn liars_that_stop_relaying_delay_few_payments() {
    expect_prompt_among_liars(Kind::DeadRelay);
}

#[test]
fn liars_that_relay_late_or_only_to_some_delay_few_payments() {
    [Kind::SelectiveRelay, Kind::LateRelay, Kind::TricklingRelay]
        .into_iter()
        .for_each(expect_prompt_among_liars);
}

#[test]
fn a_liar_that_disperses_others_payloads_flat_adds_no_load_and_no_wait() {
    let (mut cluster, crowd, home) = busy_member(30_000, 300);
    let second = |cluster: &mut Cluster| {
        let shards = cluster.overheard.shards_relayed;
        (wait(cluster, crowd, seconds(1), 50), cluster.overheard.shards_relayed - shards)
    };
    let usual = second(&mut cluster);
    let liar = [home + 5, home + 10].into_iter().find(|&its| Some(its) != cluster.leader()).unwrap();
    cluster.conspire(&[liar], &[Kind::Flatten]);
    // New links bring it the authors' plans.
    cluster.kill(liar);
    cluster.restart(liar);
    cluster.run_for(seconds(3));
    let (wait, shards) = second(&mut cluster);
    assert!(wait < usual.0 + millis(15) && shards < usual.1 * 5 / 4, "{usual:?} became {:?}", (wait, shards));
}

/// How much longer the p99 is in the three seconds in which a starved leader is found out and makes way.
fn cost_of_a_starved_leader() -> Duration {
    let (mut cluster, crowd) = paying(&Vec::from_iter(0..VALIDATORS), 1);
    let (usual, leader) = (wait(&mut cluster, crowd, seconds(2), 99), cluster.leader().unwrap());
    cluster.rob(leader, Some(Theft::Tenants { share: 0.31 }));
    let cost = wait(&mut cluster, crowd, seconds(3), 99).saturating_sub(usual);
    assert_ne!(cluster.leader(), Some(leader));
    cost
}

#[test]
fn a_starved_leader_makes_way_without_a_change_of_view() {
    cost_of_a_starved_leader();
}

#[test]
fn a_starved_leader_adds_little_to_the_waits_before_it_goes() {
    assert!(cost_of_a_starved_leader() < millis(80), "the waits grow");
}

/// Each machine's loss is drawn anew every two seconds. It is mostly small, so that some are much slower than the median.
#[test]
fn the_lead_seldom_moves_while_all_machines_are_noisy() {
    let (mut cluster, crowd) = paying(&Vec::from_iter(0..VALIDATORS), 1);
    cluster.set_rate(crowd, 100);
    let changes = |cluster: &Cluster| cluster.status(1).unwrap().counters.leader_changes;
    let before = changes(&cluster);
    for _ in 0..8 {
        for machine in cluster.everyone() {
            let share = [0.02, 0.05, 0.1, 0.35][cluster.dice.below(4)];
            cluster.rob(machine, Some(Theft::Tenants { share }));
        }
        wait(&mut cluster, crowd, seconds(2), 99);
    }
    println!("{} changes of leader", changes(&cluster) - before);
    assert!(changes(&cluster) - before <= 4);
}

#[test]
fn starved_followers_add_little_to_the_waits_before_they_are_found_out() {
    let (mut cluster, crowd) = paying(&Vec::from_iter(0..VALIDATORS), 1);
    let (usual, leader) = (wait(&mut cluster, crowd, seconds(2), 99), cluster.leader().unwrap());
    for follower in cluster.others(&[leader]).into_iter().take(4) {
        cluster.rob(follower, Some(Theft::Tenants { share: 0.5 }));
    }
    assert!(wait(&mut cluster, crowd, seconds(1), 99) < usual + millis(25), "the waits grow");
}

#[test]
fn nor_do_starved_followers_that_are_needed_for_a_quorum() {
    starve_needed_followers(setup(seed()).pinned());
}

/// A known issue: the test above holds only in some histories.
#[test]
#[should_panic(expected = "the waits grow")]
fn known_bug_starved_followers_make_the_waits_grow_in_some_histories() {
    (seed()..seed() + 12).for_each(|seed| starve_needed_followers(setup(seed)));
}

fn starve_needed_followers(setup: Setup) {
    let (mut cluster, crowd) = paying_in(setup, &Vec::from_iter(0..VALIDATORS), 1);
    let (usual, leader) = (wait(&mut cluster, crowd, seconds(2), 99), cluster.leader().unwrap());
    for follower in cluster.others(&[leader]).into_iter().take(VALIDATORS / 3 + 1) {
        cluster.rob(follower, Some(Theft::Tenants { share: 0.5 }));
    }
    assert!(wait(&mut cluster, crowd, seconds(1), 99) < usual + millis(25), "the waits grow");
}

/// Each has been the slowest for a while, and takes the delays that all now share for its own.
#[test]
fn starved_validators_do_not_send_their_clients_to_each_other() {
    let mut cluster = quiet(Setup { seed: seed(), ..Setup::on(Hardware::new(8.0, 5_000.0), "panel", 4) });
    for machine in cluster.everyone().repeat(3) {
        cluster.rob(machine, Some(Theft::Tenants { share: 0.8 }));
        cluster.run_for(seconds(2));
        cluster.rob(machine, None);
        cluster.run_for(seconds(3));
    }
    for machine in cluster.everyone() {
        cluster.rob(machine, Some(Theft::Tenants { share: 0.8 }));
    }
    let everyone = cluster.everyone();
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(100))).only(&[Topic::Heartbeat]));
    cluster.run_for(seconds(3));
    let crowd = cluster.add_crowd(Crowd::at(&everyone), 100);
    let figures = cluster.measure(seconds(5));
    assert_eq!(figures.of(crowd).refused, 0);
    assert!(figures.committed_per_second() >= 80);
}

#[test]
fn a_leader_may_pause_for_longer_where_all_machines_are_starved() {
    let mut cluster = quiet(Setup { seed: seed(), ..Setup::on(Hardware::new(8.0, 5_000.0), "pbft", 7) });
    cluster.add_crowd(Crowd::at(&cluster.everyone()), 100);
    for machine in cluster.everyone() {
        cluster.rob(machine, Some(Theft::Stutter { pause: millis(54), period: millis(60) }));
    }
    cluster.run_for(seconds(3));
    let leader = cluster.leader().unwrap();
    cluster.pause(leader);
    cluster.run_for(millis(500));
    cluster.resume(leader);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.leader(), Some(leader));
    cluster.pause(leader);
    let rest = cluster.others(&[leader]);
    cluster.settle(rest[0], &rest, seconds(3));
}
