//! Validators report only an origin's oldest few batches one by one. So a lying leader serves each of a long queue just
//! inside its grace, and never the last. Its accomplices hold the turns that follow, and every other member crowds the reports.
//! No module hears that its leader is late, so the backstop alone bounds the wait.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_protocol::backstop;

use crate::fixture::*;

const LEADER: MachineId = 0;
const STEP: Duration = millis(5);
/// The victim pays in each of so many steps, which is for as long as it makes batches at its shortest interval.
const QUEUE_STEPS: usize = 130;
/// When the victim makes its last payment.
const LAST_STEP: usize = 400;
/// The reference network's longest round trip to a quorum, between any two.
const ONE_WAY: Duration = millis(67);
/// How long the leader can hold a small batch once a liar calls it available, and still certify it within its grace.
const HOLD: Duration = millis(300);
/// The same for the batches of a manifest, from when their origin sends it.
const MANIFEST_HOLD: Duration = millis(1400);

/// The first leader and the holders of the first turns lie, and report nothing. Returns what one of them finds available.
fn conspire(cluster: &mut Cluster) -> Rc<RefCell<Vec<BatchRef>>> {
    let committee = cluster.genesis.committee();
    let holders =
        (1..).filter_map(|turn| backstop::holder_of(committee, Round(turn * backstop::ROUNDS_PER_TURN), 1));
    let accomplices: Vec<_> = holders.map(ValidatorId::index).take(committee.liars_max() - 1).collect();
    let available = Rc::new(RefCell::new(Vec::new()));
    for (index, liar) in accomplices.into_iter().chain([LEADER]).enumerate() {
        let heard = (index == 0).then(|| available.clone());
        lie_with(cluster, liar, move |_, message| match message {
            Message::Heartbeat(mut heartbeat) => {
                let reports = std::mem::take(&mut heartbeat.overdue).into_iter().filter(|its| its.available);
                if let Some(heard) = heard.as_ref().filter(|_| !heartbeat.overdue_stands) {
                    *heard.borrow_mut() = reports.map(|report| report.batch).collect();
                }
                Some(vec![Message::Heartbeat(heartbeat)])
            }
            _ => matches!(message, Message::Note { .. } | Message::Vote { .. }).then(Vec::new),
        });
    }
    available
}

/// The lying leader, which serves each origin's batches in order.
struct Trickle {
    available: Rc<RefCell<Vec<BatchRef>>>,
    due: BTreeMap<BatchId, Time>,
    served: BTreeSet<BatchId>,
    tip: (ProposalId, Sequence),
    /// When each batch of a manifest is due.
    listed: BTreeMap<BatchId, Time>,
}

impl Trickle {
    /// All that manifests have made due, but for the `last`.
    fn take_listed(&mut self, cluster: &Cluster, source: ValidatorId, last: BatchId) -> Vec<BatchRef> {
        for message in cluster.overheard.about(Topic::Batch) {
            let Message::Manifest(batches) = message else { continue };
            batches.iter().for_each(|&id| _ = self.listed.entry(id).or_insert(cluster.now() + MANIFEST_HOLD));
        }
        self.due.insert(last, cluster.now() + HOLD);
        let due = self.listed.iter().filter(|(id, due)| **due <= cluster.now() && **id != last);
        due.filter(|(id, _)| self.served.insert(**id)).map(|(&id, _)| BatchRef { id, source }).collect()
    }

    fn take_due(&mut self, now: Time) -> Vec<BatchRef> {
        let (mut batches, mut blocked) = (Vec::new(), ValidatorSet::default());
        for &batch in self.available.borrow().iter() {
            let due = *self.due.entry(batch.id).or_insert(now + HOLD);
            if now < due {
                blocked.insert(batch.source);
            } else if !blocked.contains(batch.source) && self.served.insert(batch.id) {
                batches.push(batch);
            }
        }
        batches
    }

    fn propose(&mut self, cluster: &mut Cluster, batches: Vec<BatchRef>) {
        let (parent, sequence, time) = (self.tip.0, self.tip.1.next(), cluster.true_wall_clock());
        let (round, proposer, memo) = (Round(0), id(LEADER), Vec::new());
        let proposal =
            Proposal::new(ProposalContent { parent, sequence, round, proposer, time, memo, batches });
        self.tip = (proposal.id(), sequence);
        let message = offer(cluster.epoch().config.number, &proposal);
        cluster.others(&[LEADER]).into_iter().for_each(|to| cluster.inject(LEADER, id(to), &message));
    }
}

fn gullible(validators: usize) -> Cluster {
    start_gullible(lean("pbft", validators))
}

fn start_gullible(setup: Setup) -> Cluster {
    let setup = Setup { seed: seed(), is_gullible: true, segment_bytes: 16 << 20, ..setup };
    let mut cluster = Cluster::start(setup, None);
    let everyone = cluster.everyone();
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(ONE_WAY)));
    cluster.expect_voting(&everyone, SOON);
    cluster.settle(1, &everyone, SOON);
    cluster.run_for(seconds(1));
    cluster
}

/// Batches follow the interval of the last proposals, which a busy spell makes quick.
fn at_shortest_interval(validators: usize) -> Cluster {
    let mut cluster = gullible(validators);
    for _ in 0..400 {
        cluster.pay(LEADER);
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(1));
    cluster
}

/// The victim makes so many payments in each step of its queue. Returns the longest that any honest payment waited.
fn longest_wait(mut cluster: Cluster, payments_a_step: u32, serves_manifests: bool) -> Duration {
    let (available, seal) = (conspire(&mut cluster), last_seal(&cluster));
    let tip = (seal.subject, seal.slot.sequence);
    let mut trickle =
        Trickle { available, due: BTreeMap::new(), served: BTreeSet::new(), tip, listed: BTreeMap::new() };
    let (victim, last) = (cluster.honest()[0], cluster.payment(1));
    let (began, mut open, mut longest, mut stopped) = (cluster.now(), Vec::new(), Duration::ZERO, None);
    let mut listed = Vec::new();
    for step in 0.. {
        let mut payments = Vec::new();
        payments.extend((step < QUEUE_STEPS).then(|| (victim, cluster.payment(1))));
        // It comes after a quiet spell, and so has a batch to itself.
        payments.extend((step == LAST_STEP).then(|| (victim, last.clone())));
        if stopped.is_none() && step % if step < 100 { 10 } else { 50 } == 0 {
            payments.extend(cluster.others(&[victim]).into_iter().map(|payer| (payer, cluster.payment(1))));
        }
        for (payer, payment) in payments {
            cluster.submit(payer, &payment);
            open.extend(cluster.is_honest(payer).then_some((cluster.now(), payment)));
        }
        if serves_manifests {
            listed.extend(trickle.take_listed(&cluster, id(victim), batch_of(&last).id()));
        }
        if stopped.is_none() && step % 4 == 0 {
            let batches = [trickle.take_due(cluster.now()), std::mem::take(&mut listed)].concat();
            let is_deposed = cluster.status(victim).unwrap().round > Round(0);
            if is_deposed || trickle.served.contains(&batch_of(&last).id()) {
                stopped = Some(cluster.now() - began);
            } else if !batches.is_empty() {
                trickle.propose(&mut cluster, batches);
            }
        }
        for _ in 1..payments_a_step {
            cluster.run_for(STEP / payments_a_step);
            if step < QUEUE_STEPS {
                open.push((cluster.now(), cluster.pay(victim)));
            }
        }
        cluster.run_for(STEP / payments_a_step);
        open.retain(|(_, payment)| !cluster.is_final(payment));
        match open.first() {
            Some((since, _)) if longest < seconds(60) => longest = longest.max(cluster.now() - *since),
            _ if step < LAST_STEP => {}
            _ => break,
        }
    }
    let round = cluster.status(victim).unwrap().round;
    println!("the leader served for {stopped:?}, and a payment waited {longest:?}, until round {round}");
    assert!(stopped > Some(seconds(5)), "the leader served for too short a time to show anything");
    assert!(!serves_manifests || !trickle.listed.is_empty(), "the leader has seen no manifest");
    longest
}

fn every_payment_settles_before_it_expires(validators: usize) {
    assert!(longest_wait(gullible(validators), 1, false) < seconds(60));
}

#[test]
fn a_queue_that_is_served_a_few_batches_at_a_time_settles() {
    every_payment_settles_before_it_expires(13);
}

#[test]
#[ignore = "slow"]
fn a_queue_that_is_served_a_few_batches_at_a_time_settles_at_49() {
    every_payment_settles_before_it_expires(49);
}

/// The victim pays faster than it makes batches, so it makes all that it may.
#[test]
fn the_longest_queue_waits_little_longer_than_a_short_one() {
    for validators in [7, 13] {
        assert!(longest_wait(at_shortest_interval(validators), 10, false) < seconds(25));
    }
}

#[test]
#[ignore = "slow"]
fn the_longest_queue_waits_little_longer_than_a_short_one_at_49() {
    assert!(longest_wait(at_shortest_interval(49), 5, false) < seconds(45));
}

#[test]
fn a_leader_that_serves_a_manifest_at_the_last_moment_gains_little() {
    assert!(longest_wait(at_shortest_interval(13), 10, true) < seconds(25));
}

#[test]
#[ignore = "slow"]
fn a_leader_that_serves_a_manifest_at_the_last_moment_gains_little_at_49() {
    assert!(longest_wait(at_shortest_interval(49), 5, true) < seconds(45));
}

/// The victim earns room beyond its share, and fills it. The leader then commits so much else that the victim has earned none.
/// In each of so many `steps`, it proposes so many `batches_each` of its own.
fn expect_a_whole_queue_to_be_owed(steps: usize, batches_each: usize) {
    let mut cluster = start_gullible(Setup { is_cramped: true, ..lean("pbft", 7) });
    let (everyone, victim) = (cluster.everyone(), 6);
    for _ in 0..500 {
        let payment = cluster.tagged_payment(320);
        cluster.submit(victim, &payment);
        // The others take a burst only from a leader that has earned room too.
        if batches_each > 1 {
            let payment = cluster.tagged_payment(320);
            cluster.submit(LEADER, &payment);
        }
        cluster.run_for(STEP);
    }
    cluster.settle(victim, &everyone, SOON);
    cluster.run_for(seconds(1));
    let (available, seal) = (conspire(&mut cluster), last_seal(&cluster));
    let tip = (seal.subject, seal.slot.sequence);
    let mut trickle =
        Trickle { available, due: BTreeMap::new(), served: BTreeSet::new(), tip, listed: BTreeMap::new() };
    let queue = [(); 110].map(|()| cluster.tagged_payment(320));
    // The others get the queue only when it is sent again.
    let loss = cluster.impose(Rule::one_way(&[victim], &cluster.others(&[victim, LEADER]), Effect::Lose));
    for payment in &queue {
        cluster.submit(victim, payment);
        cluster.run_for(STEP);
    }
    cluster.lift(loss);
    let mut own = Vec::new();
    for step in 0..280 {
        let mut batches = trickle.take_due(cluster.now());
        for _ in 0..if step < steps { batches_each } else { 0 } {
            own.push(cluster.largest_payment());
            let batch = batch_of(&own[own.len() - 1]);
            batches.push(BatchRef { id: batch.id(), source: id(LEADER) });
            let message = Message::Batch(batch, Default::default());
            cluster.others(&[LEADER]).into_iter().for_each(|to| cluster.inject(LEADER, id(to), &message));
        }
        if !batches.is_empty() {
            trickle.propose(&mut cluster, batches);
        }
        cluster.run_for(4 * STEP);
    }
    let pooled = |cluster: &Cluster, machine| {
        let terms = cluster.status(machine).unwrap().buffered_bytes;
        terms.into_iter().find_map(|(name, bytes)| (name == "pool").then_some(bytes)).unwrap()
    };
    let queue_bytes = pooled(&cluster, victim);
    assert!(cluster.is_honest(victim));
    assert!(own.iter().all(|its| cluster.is_final(its)), "the leader's own batches were not committed");
    assert!(queue_bytes > 2 * cluster.setup.budget().pool_bytes_per_peer, "only {queue_bytes} bytes wait");
    for peer in cluster.honest() {
        assert!(pooled(&cluster, peer) >= queue_bytes, "validator {peer} has no room for the queue");
    }
    cluster.expect("the queue settles", seconds(18), |cluster| queue.iter().all(|its| cluster.is_final(its)));
}

#[test]
fn a_busy_origins_whole_queue_is_owed_although_the_leader_commits_others_batches() {
    expect_a_whole_queue_to_be_owed(100, 1);
}

#[test]
fn a_busy_origins_whole_queue_is_owed_although_the_leader_commits_a_burst() {
    expect_a_whole_queue_to_be_owed(30, 3);
}
