//! A lying PBFT leader keeps its followers busy with junk, and ends each epoch within seconds. Neither may stretch
//! or restart its deadline.

use std::time::Duration;

use switchyard_engine::wire::{BatchNumber, Message};

use crate::fixture::*;

const LEADER: MachineId = 0;

/// Returns how many of the honest validators' payments settled.
fn censor(mut cluster: Cluster, liars: &[MachineId], ends_epochs: bool, span: Duration) -> usize {
    let honest = cluster.others(liars);
    cluster.settle(honest[0], &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    assert_eq!((cluster.leader(), cluster.status(1).unwrap().round), (Some(LEADER), Round(0)));
    for &liar in liars {
        // They never vote, and they answer heartbeats as if from far away.
        let lie = |_: &mut liars::Pen, _, mut message: Message| {
            match &mut message {
                Message::Heartbeat(heartbeat) => {
                    heartbeat.overdue.clear();
                    heartbeat.echo = heartbeat.echo.map(|echo| Time(echo.0.saturating_sub(200_000)));
                }
                Message::Note { .. } | Message::Vote { .. } => return Vec::new(),
                _ => {}
            }
            vec![message]
        };
        cluster.corrupt(liar, Box::new(lie));
    }
    cluster.run_for(seconds(3));

    // One batch of 16 KB, named 120 times, fills a proposal.
    let filler = batch_of(&junk(&mut cluster, 300));
    let (seal, began, first_height) = (last_seal(&cluster), cluster.now(), cluster.newest().height);
    let (mut epoch, mut parent) = (cluster.epoch().config.number, (seal.subject, seal.slot.sequence));
    let mut payments = Vec::new();
    for turn in 0.. {
        if cluster.now() - began > span {
            break;
        }
        if cluster.epoch().config.number != epoch {
            (epoch, parent) = (cluster.epoch().config.number, (cluster.epoch().id, Sequence(0)));
        }
        let mut batches = vec![filler.clone(); 120];
        if ends_epochs {
            // A validator rests 5 s between rejoins, so two take turns.
            batches.push(batch_of(&cluster.rejoin_order(liars[epoch.0 as usize % 2])));
        }
        let proposal = Proposal::new(ProposalContent {
            parent: parent.0,
            sequence: parent.1.next(),
            round: Round(0),
            proposer: id(LEADER),
            time: cluster.true_wall_clock(),
            memo: Vec::new(),
            batches: batches.iter().map(|batch| BatchRef { id: batch.id(), source: id(LEADER) }).collect(),
        });
        parent = (proposal.id(), proposal.sequence);
        for to in cluster.others(&[LEADER]) {
            for batch in &batches[119..] {
                cluster.inject(LEADER, id(to), &Message::Batch(batch.clone(), BatchNumber::default()));
            }
            cluster.inject(LEADER, id(to), &offer(epoch, &proposal));
        }
        if turn % 3 == 0 && turn > 10 {
            let payer = cluster.dice.pick(&honest);
            payments.push(cluster.pay(payer));
        }
        cluster.run_for(millis(35));
        if payments.iter().any(|payment| cluster.is_final(payment)) {
            break;
        }
    }
    let settled = payments.iter().filter(|payment| cluster.is_final(payment)).count();
    let views: Vec<_> = honest.iter().map(|&machine| cluster.status(machine).unwrap().round.0).collect();
    println!(
        "after {:?}: {settled} of {} payments settled, in {} blocks; epoch {epoch}, highest view {:?}",
        cluster.now() - began,
        payments.len(),
        cluster.newest().height.0 - first_height.0,
        views.iter().max()
    );
    settled
}

/// Every round trip is 150 ms.
fn seven() -> Cluster {
    let mut cluster = Cluster::start(Setup { seed: seed(), ..lean("pbft", 7) }, None);
    let everyone = cluster.everyone();
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(75))));
    cluster.expect_voting(&everyone, SOON);
    cluster
}

#[test]
fn a_censor_that_ends_epochs_loses_its_place() {
    assert!(censor(seven(), &[0, 1], true, seconds(120)) > 0, "no honest payment settles");
}

#[test]
fn a_censor_that_ends_no_epochs_loses_its_place() {
    assert!(censor(seven(), &[0, 1], false, seconds(20)) > 0);
}

/// The liars are ten in New York and six in Chicago.
#[test]
fn a_censor_that_ends_epochs_loses_its_place_at_49_on_wan5() {
    let liars: Vec<_> = (0..49).step_by(5).chain((2..49).step_by(5)).take(16).collect();
    assert!(censor(on_wan5("pbft", seed()), &liars, true, seconds(70)) > 0, "no honest payment settles");
}
