//! Wrong clocks, and right ones that are heard late.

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

const HOUR_US: i64 = 3_600_000_000;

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
