//! A manifest makes the leader owe a whole queue. Lying origins must not be able to use that against an honest leader,
//! and honest ones must not send one without need.

use switchyard_engine::wire::Message;

use crate::fixture::*;

/// The liars show long queues to all but the leader, which is given other manifests, and hears no report or answer
/// from them. Each queue also holds a batch that the leader has seen committed.
fn keep_queues_from_the_leader(protocol: &'static str, validators: usize, queue_len: usize) {
    let mut cluster = evenly_spread(protocol, validators, millis(67));
    let leader = cluster.leader().unwrap();
    let followers = cluster.others(&[leader]);
    let liars = &followers[..cluster.genesis.committee().liars_max()];
    for &liar in liars {
        let lie = move |_: &mut liars::Pen, to, message| match message {
            Message::Heartbeat(mut heartbeat) if to == id(leader) => {
                (heartbeat.overdue, heartbeat.holdings) = Default::default();
                vec![Message::Heartbeat(heartbeat)]
            }
            Message::Fetched(_) | Message::FetchedManifest { .. } => Vec::new(),
            message => vec![message],
        };
        cluster.corrupt(liar, Box::new(lie));
    }
    let (mut old, round) = (None, cluster.status(leader).unwrap().round);
    for _ in 0..3 {
        let mut payments = Vec::new();
        for &liar in liars {
            payments.extend((0..queue_len).map(|_| cluster.payment(1)));
            let queue: Vec<_> = payments.iter().rev().take(queue_len).chain(&old).map(batch_of).collect();
            let manifest: Vec<_> = queue.iter().map(Batch::id).collect();
            cluster.inject(liar, id(leader), &Message::Manifest(manifest[..1].to_vec()));
            for message in queue.into_iter().map(Message::Batch).chain([Message::Manifest(manifest)]) {
                let others = followers.iter().filter(|to| **to != liar);
                others.for_each(|&to| cluster.inject(liar, id(to), &message));
            }
        }
        cluster.run_for(seconds(7));
        assert!(payments.iter().all(|payment| cluster.is_final(payment)), "{protocol}");
        old = payments.pop();
    }
    for machine in cluster.honest() {
        let status = cluster.status(machine).unwrap();
        assert_eq!(status.counters.backstop_turns, 0, "{protocol}");
        assert!(protocol == "hotstuff" || status.round == round, "{protocol} has changed its leader");
    }
}

#[test]
fn an_honest_leader_orders_the_queues_that_liars_keep_from_it_and_stays() {
    for protocol in ["pbft", "panel", "hotstuff"] {
        keep_queues_from_the_leader(protocol, 7, 1000);
    }
}

#[test]
#[ignore = "slow"]
fn an_honest_leader_orders_the_queues_that_liars_keep_from_it_and_stays_at_49() {
    keep_queues_from_the_leader("pbft", 49, 400);
}

#[test]
fn no_manifest_is_sent_in_calm_or_in_an_outage_or_after_it() {
    for protocol in ["panel", "hotstuff"] {
        let mut cluster = evenly_spread(protocol, 7, millis(67));
        let everyone = cluster.everyone();
        cluster.serve(&everyone, seconds(5), SOON);
        let outage = cluster.impose(Rule::between(&[0, 1, 2, 3], &[4, 5, 6], Effect::Disconnect));
        for _ in 0..300 {
            everyone.iter().for_each(|&machine| drop(cluster.pay(machine)));
            cluster.run_for(millis(20));
        }
        cluster.lift(outage);
        cluster.serve(&everyone, seconds(5), SOON);
        assert_eq!(cluster.overheard.manifests, 0, "{protocol}");
    }
}
