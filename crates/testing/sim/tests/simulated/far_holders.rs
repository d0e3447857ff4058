//! Lying origins choose who holds their batches, and some honest validators are much farther away than the rest.

use std::cell::RefCell;
use std::rc::Rc;

use switchyard_engine::wire::{BatchNumber, Message, Overdue, Request};

use crate::fixture::*;

struct Plot {
    cluster: Cluster,
    leader: MachineId,
    liars: Vec<MachineId>,
    far: Vec<MachineId>,
    /// The other honest followers.
    near: Vec<MachineId>,
    /// What all the liars report. Their engines send no batch, even on request.
    reports: Rc<RefCell<Vec<Overdue>>>,
}

impl Plot {
    fn new(protocol: &'static str, validators: usize, far: usize) -> Self {
        Self::among(evenly_spread(protocol, validators, millis(2)), far)
    }

    fn among(mut cluster: Cluster, far: usize) -> Self {
        let validators = cluster.everyone().len();
        let leader = cluster.leader().unwrap();
        let mut near = cluster.others(&[leader]);
        let liars = near.split_off(near.len() - (validators - 1) / 3);
        let far = near.split_off(near.len() - far);
        cluster.impose(Rule::between(&far, &cluster.others(&far), Effect::Delay(millis(600))));
        let reports = Rc::<RefCell<Vec<Overdue>>>::default();
        for &liar in &liars {
            let reports = reports.clone();
            lie_with(&mut cluster, liar, move |_, mut message| {
                match &mut message {
                    Message::Batch(..) | Message::Fetched(..) | Message::Bundle(_) => {
                        return Some(Vec::new());
                    }
                    Message::Heartbeat(its) => {
                        (its.overdue, its.overdue_stands) = (reports.borrow().clone(), false)
                    }
                    _ => return None,
                }
                Some(vec![message])
            });
        }
        cluster.run_for(seconds(4));
        assert_eq!(cluster.leader(), Some(leader));
        Self { cluster, leader, liars, far, near, reports }
    }

    /// A payment whose hash would have the leader ask the liars and the far validators before any other holder.
    fn bait(&mut self) -> Submission {
        self.bait_of(|cluster| cluster.payment(1))
    }

    fn bait_of(&mut self, payment: impl Fn(&mut Cluster) -> Submission) -> Submission {
        let payments = std::iter::repeat_with(|| payment(&mut self.cluster));
        let mut baits = payments.filter(|payment| {
            let place = |holder: &MachineId| batch_of(payment).id().digest.0[*holder];
            self.liars.iter().chain(&self.far).map(place).max() < self.near.iter().map(place).min()
        });
        baits.next().unwrap()
    }

    /// The first liar gives the `holders` a batch, and all the liars report it.
    fn give(&mut self, holders: &[MachineId], payment: &Submission, rank: BatchNumber, available: bool) {
        let (origin, batch) = (self.liars[0], batch_of(payment));
        for &to in holders {
            self.cluster.inject(origin, id(to), &Message::Batch(batch.clone(), rank));
        }
        let (batch, mut reports) =
            (BatchRef { id: batch.id(), source: id(origin) }, self.reports.borrow_mut());
        reports.retain(|report| report.batch != batch);
        reports.push(Overdue { batch, available });
    }

    /// The near followers get it, and so do the liars' engines, which then join in any complaint.
    fn show(&mut self, payment: &Submission) {
        self.cluster.submit(self.liars[0], payment);
        self.give(&[&self.near, &self.liars[1..]].concat(), payment, BatchNumber::default(), true);
    }

    fn expect_the_leader_to_order(&mut self, payment: &Submission) {
        self.cluster.expect("it is committed", SOON, |cluster| cluster.is_final(payment));
        self.cluster.run_for(seconds(1));
        assert_eq!(self.cluster.leader(), Some(self.leader), "the honest leader was replaced");
    }
}

fn with_far_validators(scenario: impl Fn(&mut Plot)) {
    for (protocol, validators, far) in [("pbft", 7, 1), ("pbft", 7, 2), ("panel", 10, 1), ("panel", 10, 3)] {
        println!("{protocol} among {validators}, of which {far} are far");
        scenario(&mut Plot::new(protocol, validators, far));
    }
}

/// One batch stays a report short of a quorum. The leader alone is told that another follows eight that never come.
#[test]
fn a_batch_that_is_sought_far_away_does_not_cost_the_leader_its_place() {
    with_far_validators(|plot| {
        let (hidden, shown) = (plot.bait(), plot.cluster.payment(1));
        let rest = plot.near[..plot.liars.len() - plot.far.len()].to_vec();
        plot.give(&plot.far.clone(), &hidden, BatchNumber::default(), false);
        plot.cluster.run_for(millis(1300));
        plot.give(&rest, &hidden, BatchNumber::default(), false);
        plot.give(&[plot.leader], &shown, BatchNumber(9), true);
        plot.show(&shown);
        plot.expect_the_leader_to_order(&shown);
    });
}

#[test]
fn a_leader_asks_near_holders_for_a_batch_that_it_owes() {
    with_far_validators(|plot| {
        let withheld = plot.bait();
        plot.give(&plot.far.clone(), &withheld, BatchNumber::default(), true);
        plot.cluster.run_for(millis(1300));
        plot.show(&withheld);
        plot.expect_the_leader_to_order(&withheld);
    });
}

/// A leader asks only a few holders for a large batch at first, and those all lie.
#[test]
fn a_large_batch_that_liars_keep_from_the_leader_does_not_cost_it_its_place() {
    for protocol in ["pbft", "panel"] {
        let mut plot = Plot::among(evenly_spread(protocol, 10, millis(75)), 0);
        let withheld = plot.bait_of(|cluster| cluster.tagged_payment(300));
        assert!(batch_of(&withheld).id().bytes > 16 << 10);
        plot.show(&withheld);
        plot.expect_the_leader_to_order(&withheld);
    }
}

/// Release 0.8.0 gives a leader the time for one request, so a leader among such followers must not begin with a few holders.
#[test]
fn among_followers_of_wire_version_8_a_leader_asks_more_holders_than_can_lie_at_once() {
    let mut cluster = quiet(Setup { version: FormatVersion::V4, ..lean("pbft", 10) });
    let dated = cluster.others(&[cluster.leader().unwrap()])[0];
    cluster.kill(dated);
    cluster.machines[dated].release =
        Build { version: FormatVersion::V4, wire: link::WireVersions { newest: 8, oldest: 8 } };
    cluster.restart(dated);
    cluster.expect_voting(&[dated], SOON);
    let mut plot = Plot::among(cluster, 0);
    let withheld = plot.bait_of(|cluster| cluster.tagged_payment(300));
    let requests = lie_with(&mut plot.cluster, plot.leader, |_, message| {
        matches!(message, Message::Request(Request::Batches { .. })).then(|| vec![message.clone()])
    });
    plot.show(&withheld);
    plot.cluster.expect("the leader asks", SOON, |_| requests.get() > 0);
    plot.cluster.run_for(millis(60));
    assert!(requests.get() > plot.liars.len(), "it has asked {} holders", requests.get());
}
