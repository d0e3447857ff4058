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
