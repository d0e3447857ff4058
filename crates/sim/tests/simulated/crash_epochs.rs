//! The ends of crash epochs.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::wire::Message;

use crate::fixture::*;

const PILOT: EpochNumber = EpochNumber(1);

fn acknowledgement(proposal: &Proposal) -> Statement {
    let slot = Slot { kind: 1, round: proposal.round, sequence: proposal.sequence };
    Statement { slot, subject: proposal.id(), claim: Claim::None }
}

fn entry(after: Statement, proposer: MachineId, time: Timestamp, batch: &Batch) -> Proposal {
    Proposal::new(ProposalContent {
        parent: after.subject,
        sequence: after.slot.sequence.next(),
        round: Round(100),
        proposer: id(proposer),
        time,
        memo: Vec::new(),
        batches: vec![BatchRef { id: batch.id(), source: id(proposer) }],
    })
}

/// Nobody lies until the switch to PBFT is final and PBFT has committed. Nine honest validators missed it.
#[test]
#[ignore = "recovery, panel and formats"]
fn liars_of_a_byzantine_epoch_cannot_fork_the_raft_epoch_before_it() {
    let mut cluster = quiet(lean("raft", 49));
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    let (liars, laggards): (Vec<_>, Vec<_>) = ((0..16).collect(), (40..49).collect());
    let (rest, before) = (cluster.others(&laggards), last_seal(&cluster));
    let cut = cluster.isolate(&laggards);
    let paid = cluster.settle(1, &rest, SOON);
    switch(&mut cluster, "pbft", &rest);
    cluster.settle(1, &rest, SOON);
    let height = cluster.witness.books.height_of(&paid).unwrap();
    println!(
        "a payment is in block {height}; PBFT has run from {} to {}",
        cluster.epoch().first_height,
        cluster.newest().height
    );

    liars.iter().for_each(|&liar| cluster.kill(liar));
    cluster.impose(Rule::between(&laggards, &(16..40).collect::<Vec<_>>(), Effect::Lose));
    cluster.lift(cut);
    // The witness would object to the laggards' seals already. Let the run go on until one commits.
    laggards.iter().for_each(|&machine| _ = cluster.witness.faulty.insert(id(machine)));
    let batch = batch_of(&cluster.payment(1));
    let rival = entry(before, 0, cluster.true_wall_clock(), &batch);
    for &laggard in &laggards {
        cluster.inject(0, id(laggard), &Message::Batch(batch.clone()));
        cluster.inject(0, id(laggard), &offer(PILOT, &rival));
        for &liar in &liars {
            let ack = vote(&mut cluster, liar, PILOT, acknowledgement(&rival));
            cluster.inject(liar, id(laggard), &ack);
        }
    }
    let mut seals = BTreeMap::new();
    cluster.run_until(seconds(1), |cluster| {
        if let Some(Message::Vote { statement, signature, .. }) =
            cluster.overheard.about(Topic::Seal).next_back()
            && statement.subject == rival.id()
        {
            seals.insert(*signature, *statement);
        }
        false
    });
    let Some(&seal) = seals.values().next() else { return };
    println!("{} honest validators have sealed {:?}", seals.len(), seal.claim);
    for &laggard in &laggards {
        for &liar in &liars {
            let seal = vote(&mut cluster, liar, PILOT, seal);
            cluster.inject(liar, id(laggard), &seal);
        }
    }
    // The witness panics when an honest laggard commits the rival.
    cluster.run_for(seconds(1));
}

/// Outside the fault model, but it shows what one message in a pilot costs for ever after.
#[test]
#[ignore = "recovery, panel and formats"]
fn one_entry_from_the_future_does_not_end_the_ledger() {
    let mut cluster = quiet(lean("raft", 4));
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.run_for(seconds(1));
    let batch = batch_of(&cluster.payment(1));
    let entry = entry(last_seal(&cluster), 3, Timestamp(u64::MAX), &batch);
    cluster.kill(3);
    for to in 0..3 {
        cluster.inject(3, id(to), &Message::Batch(batch.clone()));
        cluster.inject(3, id(to), &offer(PILOT, &entry));
    }
    cluster.run_for(seconds(10));
    let (payment, order) = (cluster.pay(1), cluster.switch_order("pbft", 4));
    cluster.submit(1, &order);
    cluster.run_for(seconds(10));
    let (paid, switched) = (cluster.is_final(&payment), cluster.is_final(&order));
    assert!(
        paid && switched,
        "paid: {paid}, switch ordered: {switched}, block time {}",
        cluster.newest().time
    );
}

/// Only crashes. The switch waits at its height for the fifth of seven, and Raft holds an election after another.
fn wait_at_the_switch(wait: Duration, restarts: usize) {
    let mut cluster = quiet(Setup { seed: seed(), ..lean("raft", 7) });
    cluster.settle(1, &cluster.everyone(), SOON);
    let order = cluster.switch_order("pbft", 20);
    cluster.submit(0, &order);
    cluster.expect("the switch is ordered", SOON, |cluster| cluster.is_final(&order));
    (4..7).for_each(|machine| cluster.kill(machine));
    for _ in 0..6 {
        cluster.run_for(wait / 6);
        let term = cluster.status(0).unwrap().round;
        println!(
            "at {:?}: term {term}, newest seal at {}",
            cluster.now() - Time(0),
            last_seal(&cluster).slot.sequence
        );
    }
    (0..restarts).for_each(|machine| cluster.kill(machine));
    cluster.everyone().into_iter().for_each(|machine| cluster.restart(machine));
    cluster.expect("the switch is made", seconds(300), |cluster| cluster.epoch().config.protocol == "pbft");
}

fn hours() -> Duration {
    seconds(std::env::var("WAIT_S").map_or(4 * 3600, |wait| wait.parse().unwrap()))
}

#[test]
fn a_switch_that_has_waited_a_minute_is_made_when_all_are_back() {
    wait_at_the_switch(seconds(60), 4);
}

#[test]
#[ignore = "slow"]
fn a_switch_that_has_waited_for_hours_is_made_if_nobody_restarts() {
    wait_at_the_switch(hours(), 0);
}

#[test]
#[ignore = "panel; slow"]
fn a_switch_that_has_waited_for_hours_is_made_although_one_validator_restarts() {
    wait_at_the_switch(hours(), 1);
}
