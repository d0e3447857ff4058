//! Validators that catch up while the others go on paying.

use crate::fixture::*;

const PROTOCOLS: [&str; 4] = ["panel", "pbft", "hotstuff", "raft"];

fn longest_commit(cluster: &mut Cluster, machine: usize) -> usize {
    let lengths = cluster.history(machine).commits_from(Height(1)).map(|commit| commit.unwrap().steps.len());
    lengths.max().unwrap()
}

/// Its batches are held up until it has heard more new certificates than it has room for.
#[test]
fn new_certificates_that_fill_a_laggards_room_neither_stop_it_nor_lengthen_its_commits() {
    for protocol in PROTOCOLS {
        let mut cluster = quiet(lean(protocol, 4));
        let laggard = cluster.others(&[cluster.leader().unwrap()])[2];
        let rest = cluster.others(&[laggard]);
        cluster.kill(laggard);
        cluster.set_load(Some(millis(5)));
        cluster.expect("it is far behind", seconds(60), |cluster| cluster.newest().height > Height(600));
        cluster.impose(Rule::between(&[laggard], &rest, Effect::Delay(millis(40))));
        let cut = cluster.impose(Rule::one_way(&rest, &[laggard], Effect::Lose).only(&[Topic::Batch]));
        cluster.restart(laggard);
        cluster.expect("more is paid", seconds(60), |cluster| cluster.newest().height > Height(1000));
        cluster.lift(cut);
        cluster.expect("it catches up", seconds(10), |cluster| {
            cluster.height(laggard).is_some_and(|its| its.0 + 50 > cluster.newest().height.0)
        });
        let longest = longest_commit(&mut cluster, laggard);
        assert!(
            longest <= 12.max(longest_commit(&mut cluster, rest[0])),
            "{protocol}: a commit has {longest} steps"
        );
    }
}

/// Two answers from each peer in a round trip would be 3 MB a second, and the load is 4.
#[test]
fn a_far_laggard_gains_on_a_heavy_load() {
    let mut cluster = quiet(Setup { segment_bytes: 16 << 20, ..lean("pbft", 4) });
    let laggard = cluster.others(&[cluster.leader().unwrap()])[2];
    let rest = cluster.others(&[laggard]);
    cluster.impose(Rule::between(&[laggard], &rest, Effect::Delay(millis(150))));
    let pay_for = |cluster: &mut Cluster, seconds: usize| {
        for turn in 0..seconds * 40 {
            let payment = cluster.largest_payment();
            cluster.submit(rest[turn % 3], &payment);
            cluster.run_for(millis(25));
        }
    };
    cluster.kill(laggard);
    pay_for(&mut cluster, 12);
    let missed = cluster.newest().height;
    cluster.restart(laggard);
    pay_for(&mut cluster, 9);
    assert!(cluster.height(laggard) >= Some(missed), "it has {:?} of {missed}", cluster.height(laggard));
}

/// Waiting 3 s for each of the stretches would take longer than the others took to make them.
#[test]
fn peers_that_never_send_waypoints_hold_a_laggard_up_only_once() {
    let mut cluster = quiet(lean("pbft", 7));
    cluster.kill(6);
    cluster.set_load(Some(millis(5)));
    cluster.expect("it is far behind", seconds(120), |cluster| cluster.newest().height > Height(1500));
    cluster.set_load(None);
    lie_with(&mut cluster, 6, |_, message| {
        use switchyard_engine::wire::{Message, Request};
        matches!(message, Message::Request(Request::Waypoints { .. })).then(Vec::new)
    });
    cluster.restart(6);
    cluster.expect("it catches up", seconds(5), |cluster| cluster.height(6) > Some(Height(1500)));
}

/// The laggard does not vote, so the liar's disk is the slowest of a quorum.
#[test]
fn a_liar_that_claims_a_slow_disk_does_not_lengthen_a_laggards_wait_for_it() {
    use switchyard_engine::wire::Message;
    let mut cluster = quiet(lean("pbft", 4));
    cluster.wipe_data(3);
    cluster.serve(&[0, 1, 2], seconds(1), SOON);
    lie_with(&mut cluster, 0, |_, mut message| match &mut message {
        Message::Heartbeat(heartbeat) => {
            heartbeat.sync_us = 16_000_000;
            Some(vec![message])
        }
        Message::Proposals { .. } | Message::Fetched(..) | Message::Bundle(_) => Some(Vec::new()),
        _ => None,
    });
    cluster.impose(Rule::between(&[3], &[1, 2], Effect::Delay(millis(30))));
    let newest = cluster.newest().height;
    cluster.restart(3);
    cluster.expect("it catches up", seconds(8), |cluster| cluster.height(3) >= Some(newest));
}

/// Its first requests are answered at 1 Gbit/s. What it then still lacks takes about 25 s on an uplink of 4 Mbit/s.
#[test]
fn a_laggard_whose_uplink_narrows_does_not_fill_it_with_repeated_requests() {
    let hardware = |mbit| Hardware::new(8.0, mbit);
    let mut cluster = quiet(Setup { segment_bytes: 16 << 20, ..Setup::on(hardware(1000.0), "pbft", 4) });
    let laggard = cluster.others(&[cluster.leader().unwrap()])[2];
    let rest = cluster.others(&[laggard]);
    cluster.impose(Rule::between(&[laggard], &rest, Effect::Delay(millis(2))));
    cluster.kill(laggard);
    for turn in 0..300 {
        let payment = cluster.largest_payment();
        cluster.submit(rest[turn % 3], &payment);
        cluster.run_for(millis(25));
    }
    cluster.run_for(seconds(2));
    let missed = cluster.newest().height;
    cluster.restart(laggard);
    cluster.set_load(Some(millis(50)));
    cluster.expect("it has a third", SOON, |cluster| cluster.height(laggard) > Some(Height(missed.0 / 3)));
    cluster.set_hardware(laggard, hardware(4.0));
    cluster.expect("it catches up", seconds(50), |cluster| cluster.height(laggard) >= Some(missed));
}

/// When it may vote, it still lacks all that was committed while it fetched what it had missed.
#[test]
fn a_returning_validator_takes_no_payment_that_would_wait_for_its_backlog() {
    let mut hardware = Hardware::new(8.0, 1000.0);
    let mut cluster = quiet(Setup::on(hardware, "pbft", 4));
    let laggard = cluster.others(&[cluster.leader().unwrap()])[2];
    let load =
        Crowd { transfers_per_payment: 100, is_tagged: true, ..Crowd::at(&cluster.others(&[laggard])) };
    cluster.add_crowd(load, 10_000);
    cluster.kill(laggard);
    cluster.run_for(seconds(3));
    // Its executor is busy for 60% of the time even when it keeps up.
    hardware.costs.transfer = std::time::Duration::from_micros(60);
    cluster.set_hardware(laggard, hardware);
    cluster.restart(laggard);
    let own = cluster.add_crowd(Crowd::at(&[laggard]), 20);
    let figures = cluster.measure(seconds(9));
    let longest = figures.of(own).wait(100).expect("it has taken payments in the end");
    assert!(longest < millis(500), "a payment has waited {longest:?}");
}
