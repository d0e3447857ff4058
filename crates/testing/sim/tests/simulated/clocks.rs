//! Wrong clocks, and right ones that are heard late.

use switchyard_engine::wire::Message;

use crate::fixture::*;

/// Block time never goes back, so one block from the future would expire every later submission.
#[test]
fn a_leader_that_restarts_with_its_clock_an_hour_fast_does_not_move_block_time() {
    on_every_protocol(4, |cluster| {
        cluster.kill(0);
        cluster.skew_clock(0, 3_600_000_000);
        cluster.impose(Rule::one_way(&[2, 3], &[0], Effect::Lose).only(&[Topic::Heartbeat]));
        cluster.restart(0);
        cluster.set_load(Some(millis(20)));
        cluster.run_for(seconds(2));
        assert!(cluster.newest().time <= cluster.true_wall_clock());
        cluster.heal_network();
        all_settle(cluster, &[0, 1, 2, 3]);
    });
}

#[test]
fn stale_heartbeats_do_not_tip_the_time_towards_a_slow_clock() {
    run(Setup::new("pbft", 4), |cluster| {
        cluster.skew_clock(3, -3_600_000_000);
        cluster.set_weather(Weather { jitter: millis(100), ..Weather::default() });
        let lag =
            cluster.impose(Rule::one_way(&[2], &[0], Effect::Delay(seconds(8))).only(&[Topic::Heartbeat]));
        cluster.run_for(seconds(8));
        cluster.lift(lag);
        cluster.run_for(millis(300));
        for _ in 0..50 {
            cluster.run_for(millis(100));
            assert!(cluster.true_wall_clock() - cluster.status(0).unwrap().network_time < seconds(1));
        }
    });
}

#[test]
fn a_long_delay_on_every_link_does_not_slow_the_time() {
    run(Setup::new("raft", 4), |cluster| {
        cluster.run_for(seconds(1));
        cluster.impose(Rule::one_way(&[1, 2, 3], &[0], Effect::Delay(seconds(8))));
        cluster.run_for(seconds(12));
        assert!(cluster.true_wall_clock() - cluster.status(0).unwrap().network_time < seconds(1));
    });
}

pub const HOUR_US: i64 = 3_600_000_000;

fn skew_three(cluster: &mut Cluster, skew_us: i64) {
    (0..3).for_each(|machine| cluster.skew_clock(machine, skew_us));
}

fn restart_three(cluster: &mut Cluster, skew_us: i64) {
    (0..3).for_each(|machine| cluster.kill(machine));
    skew_three(cluster, skew_us);
    (0..3).for_each(|machine| cluster.restart(machine));
}

#[track_caller]
fn assert_pays_on_time(cluster: &mut Cluster) {
    all_settle(cluster, &[0, 1, 2, 3]);
    let (block, real) = (cluster.newest().time, cluster.true_wall_clock());
    assert!((block - real).max(real - block) < seconds(2), "block time is {block} at {real}");
}

#[test]
fn three_clocks_of_four_that_are_wrong_for_a_while_stop_no_payment_afterwards() {
    for (skew_us, span) in
        [(HOUR_US, seconds(3)), (HOUR_US, seconds(120)), (-HOUR_US, seconds(3)), (-HOUR_US, seconds(30))]
    {
        on_every_protocol(4, |cluster| {
            cluster.set_load(Some(millis(200)));
            skew_three(cluster, skew_us);
            cluster.run_for(span);
            skew_three(cluster, 0);
            cluster.run_for(seconds(3));
            assert_pays_on_time(cluster);
        });
    }
}

#[test]
fn clocks_that_race_ahead_by_small_steps_do_not_take_block_time_along() {
    on_every_protocol(4, |cluster| {
        cluster.set_load(Some(millis(200)));
        for step in 0..200 {
            skew_three(cluster, step * 900_000);
            cluster.run_for(millis(100));
        }
        skew_three(cluster, 0);
        cluster.run_for(seconds(12));
        assert_pays_on_time(cluster);
    });
}

#[test]
fn three_of_four_that_restart_with_fast_clocks_heed_the_fourth() {
    on_every_protocol(4, |cluster| {
        cluster.set_load(Some(millis(50)));
        restart_three(cluster, HOUR_US);
        cluster.run_for(seconds(3));
        restart_three(cluster, 0);
        cluster.expect_voting(&[0, 1, 2], SOON);
        assert_pays_on_time(cluster);
    });
}

#[test]
fn block_time_catches_up_at_once_after_an_outage() {
    on_every_protocol(4, |cluster| {
        (0..4).for_each(|machine| cluster.kill(machine));
        cluster.run_for(seconds(600));
        (0..4).for_each(|machine| cluster.restart(machine));
        cluster.expect_voting(&[0, 1, 2, 3], SOON);
        assert_pays_on_time(cluster);
    });
}

/// After the outage the clocks are either all slow until they are set, or one of them stays slow.
#[test]
fn payments_bring_block_time_forward_when_a_leap_is_real() {
    for (slow, are_set) in [(&[0, 1, 2, 3][..], true), (&[3], false)] {
        on_every_protocol(4, |cluster| {
            (0..4).for_each(|machine| cluster.kill(machine));
            cluster.run_for(seconds(600));
            slow.iter().for_each(|&machine| cluster.skew_clock(machine, -300_000_000));
            (0..4).for_each(|machine| cluster.restart(machine));
            if are_set {
                cluster.run_for(seconds(30));
                slow.iter().for_each(|&machine| cluster.skew_clock(machine, 0));
            }
            cluster.set_load(Some(millis(200)));
            cluster.run_for(seconds(8));
            assert_pays_on_time(cluster);
        });
    }
}

pub fn restart(cluster: &mut Cluster, machines: &[MachineId]) {
    machines.iter().for_each(|&machine| cluster.kill(machine));
    machines.iter().for_each(|&machine| cluster.restart(machine));
    cluster.expect_voting(machines, SOON);
}

/// Has each validator in turn lead, as far as the protocol lets one choose.
fn change_leaders(cluster: &mut Cluster) {
    for machine in 0..8 {
        let leader = cluster.leader().unwrap_or(machine % 4);
        cluster.pause(leader);
        cluster.run_for(seconds(3));
        cluster.resume(leader);
        cluster.run_for(seconds(1));
    }
}

#[test]
fn validators_that_restart_while_the_clocks_are_fast_learn_the_time_from_those_that_did_not() {
    let in_turn = [&[0][..], &[1], &[2], &[3]];
    for (fast, restarts) in [(3, &[&[3][..]][..]), (4, &in_turn), (4, &[&[0, 1, 2]])] {
        on_every_protocol(4, |cluster| {
            cluster.run_for(seconds(16));
            (0..fast).for_each(|machine| cluster.skew_clock(machine, HOUR_US));
            for machines in restarts {
                restart(cluster, machines);
                cluster.run_for(seconds(20));
            }
            cluster.set_load(Some(millis(200)));
            change_leaders(cluster);
            assert_pays_on_time(cluster);
        });
    }
}

/// Any submission shows its signer's clock, though no block may take it.
pub fn submit_dated(cluster: &mut Cluster, skew_us: i64) {
    let time = Timestamp(cluster.true_wall_clock().0.saturating_add_signed(skew_us));
    let content = Content { id: SubmissionId::new(time, &cluster.dice.bytes()), ..junk(cluster, 1).content };
    cluster.submit(3, &Submission::sign(&cluster.genesis.id(), &SecretKey::from_seed(&[66; 32]), content));
}

#[test]
fn a_payer_whose_clock_is_wrong_in_another_way_bears_no_leap_out() {
    for skew_us in [8_000_000, HOUR_US / 2, 2 * HOUR_US] {
        on_every_protocol(4, |cluster| {
            skew_three(cluster, HOUR_US);
            cluster.run_for(seconds(8));
            submit_dated(cluster, skew_us);
            cluster.run_for(seconds(2));
            assert_pays_on_time(cluster);
        });
    }
}

#[test]
fn the_first_payment_after_slow_clocks_are_set_settles_whatever_others_pay() {
    for slow_us in [15_000_000, 25_000_000, 120_000_000] {
        on_every_protocol(4, |cluster| {
            (0..4).for_each(|machine| cluster.kill(machine));
            cluster.run_for(seconds(600));
            (0..4).for_each(|machine| cluster.skew_clock(machine, -slow_us));
            (0..4).for_each(|machine| cluster.restart(machine));
            cluster.run_for(seconds(20));
            (0..4).for_each(|machine| cluster.skew_clock(machine, 0));
            cluster.run_for(seconds(2));
            submit_dated(cluster, -slow_us);
            assert_pays_on_time(cluster);
        });
    }
}

#[test]
fn validators_rejoin_while_block_time_is_ahead() {
    on_every_protocol(4, |cluster| {
        for skew_us in [HOUR_US, 0] {
            (0..4).for_each(|machine| cluster.skew_clock(machine, skew_us));
            restart(cluster, &[0, 1, 2, 3]);
            cluster.pay(0);
            cluster.run_for(seconds(2));
        }
        assert!(cluster.newest().time > cluster.true_wall_clock() + seconds(3000));
        let (began, ahead) = (cluster.now(), cluster.newest().time);
        // A later rejoin waits for the epoch to have lasted 3 s, by a block time that runs at half speed.
        for (machine, limit) in [(3, SOON), (2, 2 * SOON), (1, 2 * SOON)] {
            cluster.kill(machine);
            cluster.wipe_data(machine);
            cluster.restart(machine);
            cluster.expect_voting(&[machine], limit);
        }
        assert!(cluster.newest().time - ahead < (cluster.now() - began).mul_f64(0.6));
    });
}

/// A statement's period can then begin or end between any two payments that followed each other.
#[test]
fn a_later_payment_has_a_later_time_although_the_clocks_step_back() {
    on_every_protocol(4, |cluster| {
        for step in 1..40 {
            let before = cluster.newest().time;
            (0..4).for_each(|machine| cluster.skew_clock(machine, -90_000 * step));
            cluster.run_for(millis(20));
            cluster.settle(1, &[0, 1, 2, 3], SOON);
            assert!(cluster.newest().time > before);
        }
    });
}

#[test]
fn a_proposal_that_half_took_while_the_clocks_were_fast_does_not_stall_the_chain() {
    on_every_protocol(4, |cluster| {
        cluster.run_for(seconds(16));
        (0..4).for_each(|machine| cluster.skew_clock(machine, HOUR_US));
        cluster.run_for(seconds(3));
        let absent = &cluster.others(&[cluster.leader().unwrap(), 3])[..2];
        absent.iter().for_each(|&machine| cluster.pause(machine));
        submit_dated(cluster, HOUR_US);
        cluster.run_for(millis(500));
        absent.iter().for_each(|&machine| cluster.kill(machine));
        (0..4).for_each(|machine| cluster.skew_clock(machine, 0));
        cluster.run_for(seconds(2));
        absent.iter().for_each(|&machine| cluster.restart(machine));
        cluster.run_for(seconds(10));

        let before = cluster.newest().height;
        submit_dated(cluster, 0);
        cluster.expect("a block is made", SOON, |cluster| cluster.newest().height > before);
    });
}

/// The leader says that it trusts the time of the newest block, and dates its proposals by that.
#[test]
fn a_lying_leader_cannot_hold_block_time_back_after_an_outage() {
    for protocol in ["panel", "pbft"] {
        let mut cluster = quiet(lean(protocol, 4));
        cluster.settle(1, &cluster.everyone(), SOON);
        let liar = cluster.leader().unwrap();
        let honest = cluster.others(&[liar]);
        (0..4).for_each(|machine| cluster.kill(machine));
        cluster.run_for(seconds(50));
        let date_back = |rival: &mut ProposalContent| rival.time = Timestamp(rival.time.0 - 50_000_000);
        let mut rewrite = liars::equivocator(honest.iter().map(|&its| id(its)).collect(), date_back);
        let lie = move |pen: &mut liars::Pen, to, mut message: Message| {
            if let Message::Heartbeat(heartbeat) = &mut message {
                heartbeat.trusted_time = Some(Timestamp(heartbeat.wall_clock.0 - 50_000_000));
            }
            rewrite(pen, to, message)
        };
        cluster.corrupt(liar, Box::new(lie));
        restart(&mut cluster, &[0, 1, 2, 3]);
        cluster.run_for(seconds(1));
        assert_eq!(cluster.leader(), Some(liar));
        assert!(cluster.true_wall_clock() - cluster.status(honest[0]).unwrap().network_time > seconds(45));
        cluster.settle(honest[0], &honest, SOON);
    }
}

/// The two that are locked on it need the vote of one that was away.
#[test]
fn a_proposal_that_was_prepared_while_the_clocks_were_fast_does_not_stall_the_chain() {
    on_byzantine_protocols(4, |cluster| {
        cluster.kill(1);
        cluster.settle(0, &[0, 2, 3], SOON);
        (0..4).for_each(|machine| cluster.skew_clock(machine, HOUR_US));
        cluster.run_for(seconds(3));
        cluster.impose(Rule::one_way(&[3], &[0, 2], Effect::Lose).only(&[Topic::Seal, Topic::Other]));
        submit_dated(cluster, HOUR_US);
        cluster.expect("machine 3 commits it", SOON, |cluster| {
            cluster.newest().time > cluster.true_wall_clock()
        });
        cluster.kill(3);
        (0..4).for_each(|machine| cluster.skew_clock(machine, 0));
        cluster.run_for(seconds(3));
        cluster.restart(1);
        cluster.expect_voting(&[0, 1, 2], 3 * SOON);
        let before = cluster.newest().height;
        cluster.pay(1);
        cluster.expect("a block is made", SOON, |cluster| cluster.newest().height > before);
    });
}

#[test]
fn a_minority_of_slow_clocks_in_a_bare_quorum_of_raft_stops_no_payment() {
    run(Setup::new("raft", 13), |cluster| {
        (7..13).for_each(|machine| cluster.kill(machine));
        (4..7).for_each(|machine| cluster.skew_clock(machine, -HOUR_US));
        cluster.run_for(seconds(10));
        assert_pays_on_time(cluster);
    });
}
