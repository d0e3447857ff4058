//! Holds, accepts and joins wait while too few clocks agree, and plain payments do not wait with them.

use switchyard_engine::wire::Message;

use crate::clocks::{HOUR_US, restart, submit_dated};
use crate::deadlines::{
    come_back_with, follow_a_fast_minority, go_down_for_ten_minutes, place_hold, send, send_line,
};
use crate::fixture::*;

fn offer_hold(cluster: &mut Cluster) -> Submission {
    let time = cluster.true_wall_clock();
    send(cluster, time, Operation::Hold { until: time + seconds(600) })
}

/// After an outage, only so many run, and the last of them have wrong clocks.
fn after_an_outage_among_49(protocol: &'static str, running: usize, wrong: usize) -> Cluster {
    let mut cluster = quiet(lean(protocol, 49));
    place_hold(&mut cluster, seconds(30 * 86_400));
    go_down_for_ten_minutes(&mut cluster);
    // A start under `raft` takes one more than a quorum.
    (running - wrong..=running).for_each(|machine| cluster.skew_clock(machine, -HOUR_US));
    restart(&mut cluster, &Vec::from_iter(0..=running));
    cluster.kill(running);
    cluster.run_for(seconds(1));
    cluster
}

#[test]
fn payments_settle_while_24_clocks_of_49_are_right_and_holds_do_once_25_are() {
    for (protocol, running, wrong) in [("panel", 33, 9), ("raft", 25, 1)] {
        let mut cluster = after_an_outage_among_49(protocol, running, wrong);
        let hold = offer_hold(&mut cluster);
        cluster.settle(2, &[0, 1, 2], SOON);
        assert!(cluster.take_refusal(&hold) && !cluster.is_final(&hold), "the hold is not busy");
        cluster.skew_clock(running - 1, 0);
        cluster.run_for(seconds(1));
        place_hold(&mut cluster, seconds(600));
    }
}

/// Machines 3 and 4, whose clocks are an hour slow, show some peers the right time.
fn flatter(cluster: &mut Cluster, is_shown: fn(ValidatorId) -> bool) {
    for liar in [3, 4] {
        let lie = move |_: &mut liars::Pen, to, mut message: Message| {
            if let Message::Heartbeat(heartbeat) = &mut message
                && is_shown(to)
            {
                heartbeat.wall_clock = heartbeat.wall_clock + seconds(3600);
            }
            vec![message]
        };
        cluster.corrupt(liar, Box::new(lie));
    }
}

/// The two slow clocks show the right time to machine 2 alone, which so takes the hold and proposes it whenever it leads.
#[test]
fn a_validator_that_takes_a_hold_which_the_others_refuse_stops_no_payment() {
    on_byzantine_protocols(7, |cluster| {
        let running = come_back_with(cluster, &[0, 0, 0, -3600, -3600]);
        flatter(cluster, |to| to == id(2));
        cluster.run_for(seconds(1));
        let hold = offer_hold(cluster);
        let mut has_led = false;
        for _ in 0..12 {
            let leader = cluster.leader().unwrap_or(0);
            cluster.pause(leader);
            cluster.run_for(millis(800));
            cluster.resume(leader);
            let payment = cluster.pay(0);
            cluster.insist(&payment);
            let deadline = cluster.now() + SOON * 2;
            while !cluster.is_final(&payment) {
                assert!(cluster.now() < deadline, "payments have stopped");
                has_led |= cluster.leader() == Some(2);
                cluster.run_for(millis(10));
            }
        }
        assert!(has_led, "machine 2 has never led");
        assert!(!cluster.take_refusal(&hold) && !cluster.is_final(&hold));
        all_settle(cluster, &running[..3]);
    });
}

#[test]
fn validators_that_have_heard_enough_right_clocks_need_not_hear_them_again() {
    on_every_protocol(7, |cluster| {
        cluster.run_for(seconds(16));
        [5, 6].into_iter().for_each(|machine| cluster.kill(machine));
        cluster.skew_clock(3, HOUR_US);
        cluster.skew_clock(4, -HOUR_US);
        cluster.run_for(seconds(2));
        let accept = place_hold(cluster, seconds(600));
        send(cluster, cluster.true_wall_clock(), accept);
        cluster.expect("it is accepted", SOON, |cluster| cluster.witness.books.held() == 0);
    });
}

/// It would refuse what the others propose, and with it every payment behind that.
#[test]
fn holds_wait_everywhere_if_one_validator_has_forgotten_those_clocks() {
    on_every_protocol(7, |cluster| {
        cluster.run_for(seconds(16));
        [5, 6].into_iter().for_each(|machine| cluster.kill(machine));
        [3, 4].into_iter().for_each(|machine| cluster.skew_clock(machine, -HOUR_US));
        restart(cluster, &[0]);
        cluster.run_for(seconds(5));
        let hold = offer_hold(cluster);
        all_settle(cluster, &[0, 1, 2, 3, 4]);
        assert!(cluster.take_refusal(&hold), "the hold is not busy");
    });
}

/// Block time is still held to the slow clocks, and only a payer can end that.
#[test]
fn an_accept_is_the_payer_that_bears_out_clocks_which_have_been_set() {
    on_every_protocol(7, |cluster| {
        let accept = place_hold(cluster, seconds(86_400));
        go_down_for_ten_minutes(cluster);
        come_back_with(cluster, &[-600, -600, -600, 0, 0]);
        cluster.run_for(seconds(20));
        (0..3).for_each(|machine| cluster.skew_clock(machine, 0));
        cluster.run_for(seconds(2));
        let late = send(cluster, Timestamp(cluster.true_wall_clock().0 - 600_000_000), accept.clone());
        cluster.run_for(seconds(1));
        assert!(cluster.take_refusal(&late), "the slow accept is not busy");
        send(cluster, cluster.true_wall_clock(), accept);
        cluster.expect("it is accepted", SOON, |cluster| cluster.witness.books.held() == 0);
        assert!(cluster.true_wall_clock() - cluster.newest().time < seconds(2));
    });
}

/// Only machine 0 has the new release. The others play the old one: they are shown enough right clocks, and so pass over nothing.
#[test]
fn a_leader_of_the_last_release_is_not_refused_for_a_hold() {
    let mut cluster = Cluster::start(Setup { version: FormatVersion::V4, ..Setup::new("hotstuff", 7) }, None);
    for machine in 1..7 {
        cluster.machines[machine].release.version = FormatVersion::V4;
        cluster.machines[machine].release.wire.newest = 8;
    }
    let running = come_back_with(&mut cluster, &[0, 0, 0, -3600, -3600]);
    flatter(&mut cluster, |to| to != id(0));
    cluster.run_for(seconds(1));
    assert!(cluster.status(0).unwrap().holds_await_clocks);
    place_hold(&mut cluster, seconds(600));
    all_settle(&mut cluster, &running[..3]);
}

#[test]
fn a_join_is_busy_while_most_running_clocks_are_wrong_and_payments_settle() {
    for skew in [-600, 600] {
        on_every_protocol(7, |cluster| {
            go_down_for_ten_minutes(cluster);
            let running = come_back_with(cluster, &[skew, skew, skew, 0, 0]);
            cluster.run_for(seconds(20));
            let time = cluster.status(2).unwrap().wall_time;
            let parties = [(2, -1), (3, 1)].map(|(account, net)| Party { account: AccountId(account), net });
            let deal = Deal { nonce: [0; 16], until: time + seconds(120), parties: parties.into() };
            let own = Transfer { from: AccountId(2), to: AccountId(2), amount: 1, reference: String::new() };
            let line = Line::new(Operation::Join(deal.into()), own);
            let join = send_line(cluster, time, line.clone());
            let payment = send(cluster, time, Operation::Pay);
            cluster.expect("it is paid", SOON, |cluster| cluster.is_final(&payment));
            assert!(cluster.take_refusal(&join) && !cluster.is_final(&join), "the join is not busy");

            running.iter().for_each(|&machine| cluster.skew_clock(machine, skew * 1_000_000));
            cluster.expect("the wait ends", SOON, |cluster| {
                running.iter().all(|&machine| !cluster.status(machine).unwrap().holds_await_clocks)
            });
            let join = send_line(cluster, cluster.status(2).unwrap().wall_time, line);
            cluster.expect("it joins", SOON, |cluster| cluster.is_final(&join));
        });
    }
}

/// Its proposal is over 10 s old before it has a certificate.
#[test]
fn an_accept_on_slow_disks_deposes_no_leader() {
    for protocol in ["panel", "pbft", "raft"] {
        run(Setup { seed: seed(), ..lean(protocol, 4) }, |cluster| {
            let accept = place_hold(cluster, seconds(3600));
            (0..4).for_each(|machine| cluster.machines[machine].sync_time = seconds(5));
            cluster.set_load(Some(seconds(2)));
            cluster.run_for(seconds(60));
            cluster.set_load(None);
            cluster.settle(0, &[0, 1], seconds(150));
            let before = cluster.status(0).unwrap().counters.view_changes;
            let accept = send(cluster, cluster.true_wall_clock(), accept);
            cluster.expect("it is accepted", seconds(150), |cluster| cluster.is_final(&accept));
            assert_eq!(cluster.status(0).unwrap().counters.view_changes, before);
        });
    }
}

/// Block time is still held to the time that all had shown, since no payer has borne out the new one.
#[test]
fn no_hold_is_accepted_late_once_all_clocks_have_been_set() {
    on_every_protocol(4, |cluster| {
        let accept = place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        let running = come_back_with(cluster, &[-600; 4]);
        cluster.run_for(seconds(20));
        running.iter().for_each(|&machine| cluster.skew_clock(machine, 0));
        cluster.run_for(seconds(2));
        send(cluster, Timestamp(cluster.true_wall_clock().0 - 600_000_000), accept);
        cluster.run_for(seconds(2));
        all_settle(cluster, &running);
        cluster.expect("the hold ends", SOON, |cluster| cluster.witness.books.held() == 0);
        assert!(cluster.witness.books.has_seen(Outcome::Released), "the hold was accepted");
    });
}

/// Machine 5 misses a hold and the leap after it. It `returns`, and leads while the fast clocks are most of those that run.
fn lead_after_missing_a_leap(returns: fn(&mut Cluster)) {
    for protocol in ["raft", "pbft"] {
        run(Setup { seed: seed(), ..lean(protocol, 7) }, |cluster| {
            cluster.kill(5);
            place_hold(cluster, seconds(200));
            let deadline = cluster.newest().due().unwrap();
            follow_a_fast_minority(cluster, 25);
            returns(cluster);
            cluster.expect_voting(&[5], seconds(30));
            cluster.kill(4);
            while cluster.leader() != Some(5) {
                assert!(cluster.true_wall_clock() + seconds(60) < deadline, "machine 5 has never led");
                let leader = cluster.leader().unwrap_or(0);
                cluster.pause(leader);
                submit_dated(cluster, 25_000_000);
                cluster.run_for(millis(1500));
                cluster.resume(leader);
                cluster.run_for(millis(500));
            }
            while cluster.true_wall_clock() + seconds(16) < deadline {
                submit_dated(cluster, 25_000_000);
                cluster.run_for(seconds(4));
            }
            assert_eq!(cluster.witness.books.held(), 1, "the hold has expired early");
        });
    }
}

#[test]
fn a_leader_that_has_missed_a_leap_cuts_no_hold_short() {
    lead_after_missing_a_leap(|cluster| restart(cluster, &[5]));
}

#[test]
fn nor_does_one_that_has_restarted_since_it_caught_up() {
    lead_after_missing_a_leap(|cluster| {
        restart(cluster, &[5]);
        cluster.expect("it catches up", SOON, |cluster| cluster.height(5) == Some(cluster.newest().height));
        cluster.run_for(millis(20));
        restart(cluster, &[5]);
    });
}

#[test]
fn nor_does_one_on_a_new_disk() {
    lead_after_missing_a_leap(|cluster| {
        cluster.wipe_data(5);
        restart(cluster, &[5]);
    });
}
