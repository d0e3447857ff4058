//! A leader carries a liar's junk, and its proposals are then lost. The junk must not count as that leader's own.

use switchyard_engine::wire::{BatchNumber, Message};

use crate::fixture::*;

fn wait_of_the_last_leaders_client(junk_batches: usize) -> std::time::Duration {
    let map = Some(Map::new(vec![vec![1, 20, 70], vec![20, 1, 60], vec![70, 60, 1]]));
    let mut cluster = quiet(Setup { seed: seed(), map, segment_bytes: 16 << 20, ..lean("pbft", 19) });
    let everyone = cluster.everyone();
    cluster.serve(&everyone, seconds(5), SOON);
    let leader = cluster.leader().unwrap();
    let (liar, followers) = (cluster.others(&[leader])[0], cluster.others(&[leader]));
    // A few megabytes of ordinary load widen the pipeline.
    for &payer in followers.iter().cycle().take(40) {
        let payment = cluster.largest_payment();
        cluster.submit(payer, &payment);
        cluster.run_for(millis(10));
    }
    cluster.run_for(millis(500));
    assert_eq!(cluster.leader(), Some(leader));

    // The network loses the prepares for a moment, and then the leader.
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Lose).only(&[Topic::Vote]));
    for _ in 0..junk_batches {
        let junk = Message::Batch(batch_of(&junk(&mut cluster, 70)), BatchNumber::default());
        cluster.inject(liar, id(leader), &junk);
    }
    cluster.run_for(millis(150));
    cluster.isolate(&[leader]);
    cluster.expect("another leads", SOON, |cluster| {
        followers.iter().all(|&machine| cluster.status(machine).unwrap().leader != Some(id(leader)))
    });
    cluster.heal_network();
    cluster.run_for(seconds(2));

    cluster.settle(followers[1], &everyone, SOON);
    let (payment, since) = (cluster.pay(leader), cluster.now());
    cluster.run_until(seconds(60), |cluster| cluster.is_final(&payment));
    cluster.now() - since
}

#[test]
fn a_liars_junk_is_not_charged_to_the_leader_that_carried_it() {
    let wait = wait_of_the_last_leaders_client(1000);
    assert!(wait < SOON, "the last leader's payment waited {wait:?}");
}

#[test]
fn control_the_last_leader_is_served_if_it_carried_little_junk() {
    assert!(wait_of_the_last_leaders_client(100) < SOON);
}
