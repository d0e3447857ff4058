//! Situations in which a validator that is behind could stay behind. Each has a planted bug that it catches.

use std::time::Duration;

use switchyard_engine::Input;
use switchyard_engine::wire::Message;

use crate::fixture::*;
use crate::forks::{fork, show_backed_forks};

/// Peers find a committed batch only by the place of its final proposal.
#[test]
fn a_laggard_obtains_a_batch_that_a_lost_fork_names_too() {
    run(Setup::new("pbft", 4), |cluster| {
        cluster.run_for(seconds(1));
        let liar = cluster.leader().unwrap();
        let laggard = cluster.others(&[liar])[0];
        let (rest, payment) = (cluster.others(&[laggard]), cluster.payment(1));
        let named = BatchRef { id: batch_of(&payment).id(), source: id(rest[1]) };
        let lost = fork(last_seal(cluster), liar, std::iter::once((Vec::new(), vec![named]))).remove(0);
        // The final proposals must not displace the fork before the batch is asked for.
        let first = cluster.payment(1);
        cluster.inject(liar, id(laggard), &offer(EpochNumber(1), &lost));
        let cut = cluster.isolate(&[laggard]);
        for submission in [&first, &payment] {
            cluster.submit(rest[1], submission);
            cluster.expect("it settles", SOON, |cluster| cluster.has_committed(rest[1], submission));
        }
        cluster.lift(cut);
        cluster.expect("it catches up", seconds(2), |cluster| cluster.has_committed(laggard, &payment));
    });
}

#[test]
fn a_laggard_whose_room_is_full_of_forks_asks_for_what_it_has_missed() {
    on_byzantine_protocols(4, |cluster| {
        cluster.run_for(seconds(1));
        let liar = cluster.leader().unwrap();
        let laggard = cluster.others(&[liar])[0];
        let rest = cluster.others(&[laggard]);
        let muffled = cluster.impose(Rule::one_way(&[laggard], &rest, Effect::Lose));
        show_backed_forks(cluster, liar, laggard, &[7, 7, 0]);
        let cut = cluster.isolate(&[laggard]);
        let payment = cluster.settle(rest[1], &rest, SOON);
        cluster.run_for(seconds(1));
        [muffled, cut].into_iter().for_each(|rule| cluster.lift(rule));
        cluster.expect("it catches up", SOON, |cluster| cluster.has_committed(laggard, &payment));
    });
}

/// A certificate is not synced, so the only validator that held it may lose it after reporting it.
#[test]
fn a_restart_does_not_wait_for_a_block_that_its_reporter_has_since_lost() {
    run(Setup::new("pbft", 4), |cluster| {
        cluster.kill(3);
        let seals = cluster.impose(Rule::one_way(&[0, 1, 2], &[0, 1], Effect::Lose).only(&[Topic::Seal]));
        // The reporter is cut short before it can pass the certificate on.
        cluster.corrupt(
            2,
            Box::new(|_, _, message| match message {
                Message::Proposals { .. } | Message::Quorum { .. } => Vec::new(),
                _ => vec![message],
            }),
        );
        let (height, payment) = (cluster.newest().height, cluster.pay(2));
        assert!(cluster.run_until(SOON, |cluster| cluster.has_committed(2, &payment)));
        cluster.kill(1);
        cluster.restart(3);
        cluster.run_for(millis(400));
        // The reporter forgets the certificate, as if it had been in the system's cache alone.
        cluster.cut_power(2);
        cluster.restart(2);
        assert_eq!((cluster.height(2), cluster.is_voting(3)), (Some(height), false));
        cluster.expect("both vote", SOON, |cluster| cluster.is_voting(2) && cluster.is_voting(3));
        cluster.lift(seals);
        all_settle(cluster, &[0, 2, 3]);
    });
}

/// It must hear from more peers than can lie that they have pruned, whichever of them is next door.
#[test]
fn a_laggard_with_one_near_peer_learns_that_it_needs_a_snapshot() {
    for near in 0..6 {
        let round_trip = |from, to| if [(6, near), (near, 6)].contains(&(from, to)) { 2 } else { 60 };
        let map =
            Some(Map::new((0..7).map(|from| (0..7).map(|to| round_trip(from, to)).collect()).collect()));
        let pruning = Setup { retain: Some(Duration::ZERO), segment_bytes: 4 << 10, ..Setup::new("pbft", 7) };
        run(Setup { map, delay_max: Duration::ZERO, ..pruning }, |cluster| {
            cluster.run_for(seconds(2));
            let cut = cluster.isolate(&[6]);
            cluster.set_load(Some(millis(20)));
            cluster.run_for(seconds(4));
            cluster.set_load(None);
            cluster.run_for(seconds(1));
            cluster.lift(cut);
            cluster.expect_voting(&[6], seconds(15));
            assert!(cluster.machines[6].downloads > 0);
        });
    }
}

/// The first heartbeats after a start cannot be told from late ones.
#[test]
fn a_fresh_heartbeat_corrects_at_once_a_time_that_was_taken_from_late_ones() {
    run(Setup::new("pbft", 4), |cluster| {
        cluster.impose(Rule::one_way(&[1, 2, 3], &[0], Effect::Delay(seconds(5))).only(&[Topic::Heartbeat]));
        cluster.run_for(seconds(6));
        cluster.kill(0);
        cluster.restart(0);
        let lag = |cluster: &Cluster| cluster.true_wall_clock() - cluster.status(0).unwrap().network_time;
        // The odd span ends between two of its own heartbeats, at each of which it estimates the time anyway.
        cluster.run_for(millis(1013));
        assert!(cluster.is_voting(0) && lag(cluster) > seconds(4));
        let Some(Message::Heartbeat(mut fresh)) =
            cluster.overheard.about(Topic::Heartbeat).next_back().cloned()
        else {
            panic!("heartbeats have been sent")
        };
        (fresh.echo, fresh.wall_clock) = (None, cluster.true_wall_clock());
        for peer in 1..4 {
            cluster
                .give(0, Input::Frame { from: id(peer), frame: Message::Heartbeat(fresh.clone()).encode() });
        }
        cluster.run_for(millis(2));
        assert!(lag(cluster) < seconds(1));
    });
}

/// Each snapshot is pruned soon after the next is taken, so a laggard that waits for every peer's offer is too late.
#[test]
fn a_laggard_gets_a_snapshot_under_load_although_a_peer_answers_no_request() {
    let pruning = Setup {
        retain: Some(Duration::ZERO),
        snapshot_period: millis(200),
        snapshot_every_transfers: 1,
        ..Setup::new("pbft", 7)
    };
    run(Setup { segment_bytes: 4 << 10, ..pruning }, |cluster| {
        cluster.kill(6);
        lie_with(cluster, 5, |_, message| matches!(message, Message::Stored(_)).then(Vec::new));
        cluster.set_load(Some(millis(20)));
        cluster.run_for(seconds(3));
        cluster.restart(6);
        cluster.expect_voting(&[6], seconds(10));
        assert!(cluster.machines[6].downloads > 0);
    });
}

/// It follows the proposals and certificates all along, so nearly all that it asks for is batches.
#[test]
fn a_laggard_whose_missing_batches_are_pruned_gets_a_snapshot_while_the_chain_moves_on() {
    let pruning = Setup {
        segment_bytes: 4096,
        snapshot_period: millis(200),
        snapshot_every_transfers: 1,
        retain: Some(Duration::ZERO),
        ..Setup::new("pbft", 13)
    };
    run(pruning, |cluster| {
        let laggard = cluster.others(&[cluster.leader().unwrap()])[0];
        let rest = cluster.others(&[laggard]);
        let starved = cluster.impose(Rule::one_way(&rest, &[laggard], Effect::Lose).only(&[Topic::Batch]));
        let payment = cluster.settle(rest[1], &rest, SOON);
        cluster.set_load(Some(millis(100)));
        cluster.expect("it gets a snapshot", seconds(3), |cluster| cluster.has_committed(laggard, &payment));
        cluster.lift(starved);
        cluster.set_load(None);
        all_settle(cluster, &cluster.everyone());
    });
}

/// The heartbeats that have waited for it look like very long round trips, by which it would time its requests.
#[test]
fn a_thawed_validator_soon_catches_up_with_what_it_has_missed() {
    on_every_protocol(4, |cluster| {
        cluster.run_for(seconds(1));
        let frozen = cluster.others(&Vec::from_iter(cluster.leader()))[0];
        let rest = cluster.others(&[frozen]);
        cluster.pause(frozen);
        cluster.run_for(seconds(2));
        // Its sockets' buffers are full by now.
        let full = cluster.impose(Rule::one_way(&rest, &[frozen], Effect::Lose));
        let payment = cluster.settle(rest[0], &rest, SOON);
        cluster.run_for(seconds(2));
        cluster.lift(full);
        cluster.resume(frozen);
        cluster.expect("it catches up", millis(500), |cluster| cluster.has_committed(frozen, &payment));
    });
}
