//! The followers of an idle network send each other fewer heartbeats.

use switchyard_engine::wire::Message;

use crate::fixture::*;

const VALIDATORS: usize = 19;

fn live_peers(cluster: &Cluster, machine: MachineId) -> usize {
    cluster.status(machine).unwrap().peers.iter().filter(|peer| peer.live).count()
}

fn rested(protocol: &'static str) -> Cluster {
    let mut cluster = evenly_spread(protocol, VALIDATORS, millis(40));
    cluster.run_for(seconds(12));
    cluster
}

/// How long a payment takes that comes just as the leader and the five after it freeze.
fn wait_after_an_outage(mut cluster: Cluster) -> std::time::Duration {
    let (leader, began) = (cluster.leader().unwrap(), cluster.now());
    let frozen = Vec::from_iter((0..6).map(|step| (leader + step) % VALIDATORS));
    frozen.iter().for_each(|&machine| cluster.pause(machine));
    let rest = cluster.others(&frozen);
    cluster.settle(rest[0], &rest, SOON);
    cluster.now() - began
}

#[test]
fn a_resting_follower_sends_a_quarter_of_its_heartbeats_but_all_to_the_leader() {
    let mut cluster = rested("panel");
    let follower = cluster.others(&[cluster.leader().unwrap()])[0];
    let sent =
        lie_with(&mut cluster, follower, |_, its| matches!(its, Message::Heartbeat(_)).then(|| vec![its]));
    let in_two_seconds = |cluster: &mut Cluster| {
        sent.set(0);
        cluster.run_for(seconds(2));
        sent.get() / 10
    };
    assert!((10..=11).contains(&in_two_seconds(&mut cluster)));
    cluster.settle(follower, &cluster.everyone(), SOON);
    assert!((35..=37).contains(&in_two_seconds(&mut cluster)));
}

#[test]
fn nobody_seems_gone_during_a_rest_or_at_its_end() {
    for protocol in ["panel", "hotstuff", "raft"] {
        let mut cluster = rested(protocol);
        let (all, everyone) = (live_peers(&cluster, 0), cluster.everyone());
        let lacks_one = |cluster: &Cluster| everyone.iter().any(|&its| live_peers(cluster, its) < all);
        assert!(all >= VALIDATORS - 1 && !cluster.run_until(seconds(1), lacks_one));
        let changes = |cluster: &Cluster| cluster.status(0).unwrap().counters.view_changes;
        let (before, payment) = (changes(&cluster), cluster.pay(7));
        assert!(!cluster.run_until(seconds(2), lacks_one) && cluster.is_final(&payment));
        assert_eq!(changes(&cluster), before);
    }
}

#[test]
fn a_follower_that_freezes_during_a_rest_is_missed_everywhere_within_two_seconds() {
    let mut cluster = rested("panel");
    let (all, frozen) = (live_peers(&cluster, 0), cluster.others(&[cluster.leader().unwrap()])[0]);
    cluster.pause(frozen);
    let rest = cluster.others(&[frozen]);
    cluster
        .expect("all miss it", seconds(2), |cluster| rest.iter().all(|&its| live_peers(cluster, its) < all));
}

#[test]
fn a_rest_adds_under_a_second_to_an_outage() {
    let awake = wait_after_an_outage(evenly_spread("panel", VALIDATORS, millis(40)));
    let resting = wait_after_an_outage(rested("panel"));
    println!("{awake:?} awake, {resting:?} resting");
    assert!(resting < awake + seconds(1));
}
