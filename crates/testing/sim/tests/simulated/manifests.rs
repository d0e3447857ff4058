//! A manifest makes the leader owe a whole queue. Lying origins must not be able to use that against an honest leader,
//! and honest ones must not send one without need.

use switchyard_engine::wire::{BatchNumber, Message};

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
            Message::Fetched(..) | Message::Bundle(_) | Message::FetchedManifest { .. } => Vec::new(),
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
            for message in queue
                .into_iter()
                .map(|batch| Message::Batch(batch, BatchNumber::default()))
                .chain([Message::Manifest(manifest)])
            {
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

/// A calm network, its leader, and as many liars as it tolerates. They give the leader no report or answer, and tell the
/// others that all of a manifest is available.
fn with_liars_that_shun_the_leader(
    protocol: &'static str,
    validators: usize,
) -> (Cluster, MachineId, Vec<MachineId>) {
    let mut cluster = evenly_spread(protocol, validators, millis(67));
    let leader = cluster.leader().unwrap();
    let liars = cluster.others(&[leader])[..cluster.genesis.committee().liars_max()].to_vec();
    for &liar in &liars {
        let lie = move |_: &mut liars::Pen, to, message| match message {
            Message::Heartbeat(mut heartbeat) if to == id(leader) => {
                (heartbeat.overdue, heartbeat.holdings) = Default::default();
                vec![Message::Heartbeat(heartbeat)]
            }
            Message::Heartbeat(mut heartbeat) => {
                for holdings in &mut heartbeat.holdings {
                    holdings.held.fill(u8::MAX);
                    holdings.available.fill(u8::MAX);
                }
                vec![Message::Heartbeat(heartbeat)]
            }
            Message::Fetched(..) | Message::Bundle(_) | Message::FetchedManifest { .. } => Vec::new(),
            message => vec![message],
        };
        cluster.corrupt(liar, Box::new(lie));
    }
    (cluster, leader, liars)
}

fn show(cluster: &mut Cluster, liar: MachineId, leader: MachineId, message: Message) {
    cluster.others(&[liar, leader]).into_iter().for_each(|to| cluster.inject(liar, id(to), &message));
}

/// Shows all but the leader a batch for each of the `submissions`, and returns their ids.
fn show_queue(
    cluster: &mut Cluster,
    liar: MachineId,
    leader: MachineId,
    submissions: &[Submission],
) -> Vec<BatchId> {
    submissions
        .iter()
        .for_each(|its| show(cluster, liar, leader, Message::Batch(batch_of(its), BatchNumber::default())));
    submissions.iter().map(|its| batch_of(its).id()).collect()
}

#[track_caller]
fn expect_no_turn(cluster: &Cluster) {
    for machine in cluster.honest() {
        assert_eq!(cluster.status(machine).unwrap().counters.backstop_turns, 0, "{cluster}");
    }
}

/// Each manifest stands for less than a round trip.
#[test]
fn a_manifest_that_keeps_changing_does_not_depose_the_leader() {
    for (protocol, validators) in [("pbft", 7), ("panel", 13)] {
        let (mut cluster, leader, liars) = with_liars_that_shun_the_leader(protocol, validators);
        let payments: Vec<_> = (0..400).map(|_| cluster.payment(1)).collect();
        let queue = show_queue(&mut cluster, liars[0], leader, &payments);
        for _ in 0..90 {
            let filler = BatchId { digest: Digest(cluster.dice.bytes()), bytes: 1 };
            show(&mut cluster, liars[0], leader, Message::Manifest([&queue[..], &[filler]].concat()));
            cluster.run_for(millis(100));
        }
        expect_no_turn(&cluster);
    }
}

#[test]
fn a_manifest_that_repeats_large_batches_does_not_depose_the_leader() {
    let (mut cluster, leader, liars) = with_liars_that_shun_the_leader("pbft", 7);
    let mut payments: Vec<_> = (0..100).map(|_| cluster.payment(1)).collect();
    payments.extend((0..4).map(|_| cluster.largest_payment()));
    let mut queue = show_queue(&mut cluster, liars[0], leader, &payments);
    queue.extend(queue[100..].repeat(200));
    show(&mut cluster, liars[0], leader, Message::Manifest(queue));
    cluster.run_for(seconds(8));
    expect_no_turn(&cluster);
    assert!(payments[..100].iter().all(|payment| cluster.is_final(payment)));
}

#[test]
#[ignore = "slow"]
fn full_shares_that_16_liars_keep_from_the_leader_do_not_depose_it() {
    let (mut cluster, leader, liars) = with_liars_that_shun_the_leader("pbft", 49);
    let (mut manifests, mut last) = (Vec::new(), Vec::new());
    for &liar in &liars {
        let mut payments = Vec::new();
        let bytes =
            |payments: &[Submission]| payments.iter().map(|its| batch_of(its).bytes().len()).sum::<usize>();
        while bytes(&payments) + 2 * limits::BATCH_BYTES_MAX < cluster.setup.budget().pool_bytes_per_peer {
            payments.push(cluster.largest_payment());
        }
        manifests.push((liar, show_queue(&mut cluster, liar, leader, &payments)));
        last.extend(payments.pop());
    }
    manifests.into_iter().for_each(|(liar, its)| show(&mut cluster, liar, leader, Message::Manifest(its)));
    cluster.expect("the queues settle", SOON, |cluster| last.iter().all(|its| cluster.is_final(its)));
    expect_no_turn(&cluster);
}

/// Only so many honest followers hold the batches, and the others have a rival manifest. The liars claim to hold all.
#[test]
fn false_holdings_and_rival_manifests_make_nothing_owed_that_the_leader_cannot_fetch() {
    for holders in 1..=4 {
        let (mut cluster, leader, liars) = with_liars_that_shun_the_leader("pbft", 7);
        let honest = cluster.others(&[&liars[..], &[leader]].concat());
        for (&liar, &accomplice) in liars.iter().zip(liars.iter().rev()) {
            let queue: Vec<_> = (0..300).map(|_| batch_of(&cluster.payment(1))).collect();
            let manifest: Vec<_> = queue.iter().map(Batch::id).collect();
            for &to in honest[..holders].iter().chain([&accomplice]) {
                queue[1..].iter().for_each(|its| {
                    cluster.inject(liar, id(to), &Message::Batch(its.clone(), BatchNumber::default()))
                });
                cluster.inject(liar, id(to), &Message::Manifest(manifest.clone()));
            }
            for &to in &honest[holders..] {
                cluster.inject(liar, id(to), &Message::Batch(queue[0].clone(), BatchNumber::default()));
                cluster.inject(liar, id(to), &Message::Manifest(manifest[..299].to_vec()));
            }
        }
        cluster.serve(&cluster.honest(), seconds(8), SOON);
        expect_no_turn(&cluster);
    }
}
