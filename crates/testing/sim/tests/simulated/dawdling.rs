//! Leaders and panel members that keep certificates coming, while each payment waits behind a long queue.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use switchyard_engine::wire::Message;

use crate::fixture::*;

const LEADER: MachineId = 0;
const STEP: Duration = millis(20);
/// A payment takes about 250 ms here, so this leaves room for the deadline and a change of leader.
const PROMPTLY: Duration = millis(1500);

/// Payments whose waits are being timed, oldest first.
#[derive(Default)]
struct Waits {
    open: Vec<(Time, Submission)>,
    longest: Duration,
}

impl Waits {
    /// Adds the payment, and lets one step pass.
    fn step(&mut self, cluster: &mut Cluster, payment: Submission) {
        self.open.push((cluster.now(), payment));
        cluster.run_for(STEP);
        self.open.retain(|(_, payment)| !cluster.is_final(payment));
        self.longest =
            self.open.iter().map(|(since, _)| cluster.now() - *since).fold(self.longest, Duration::max);
    }
}

/// Every round trip is 80 ms.
fn seven(protocol: &'static str) -> Cluster {
    let mut cluster = Cluster::start(Setup { seed: seed(), ..lean(protocol, 7) }, None);
    let everyone = cluster.everyone();
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(40))));
    cluster.expect_voting(&everyone, SOON);
    cluster.settle(1, &everyone, SOON);
    cluster.run_for(seconds(1));
    assert_eq!((cluster.leader(), cluster.status(1).unwrap().round), (Some(LEADER), Round(0)));
    cluster
}

/// The liars send the `starved` no notes, and give out their prepares one slot every `gap`, which is too short
/// to be a stall. Returns the longest wait.
pub fn wait_under_drip(
    cluster: &mut Cluster,
    liars: &[MachineId],
    starved: &[MachineId],
    gap: Duration,
) -> Duration {
    let held = Rc::new(RefCell::new(BTreeMap::<_, Vec<_>>::new()));
    for &liar in liars {
        let (held, starved) = (held.clone(), starved.to_vec());
        let lie = move |_: &mut liars::Pen, to: ValidatorId, message: Message| match message {
            Message::Note { .. } if starved.contains(&to.index()) => Vec::new(),
            Message::Vote { statement: Statement { slot, .. }, .. } if slot.kind != SEAL => {
                held.borrow_mut().entry(slot).or_default().push((liar, to, message));
                Vec::new()
            }
            _ => vec![message],
        };
        cluster.corrupt(liar, Box::new(lie));
    }
    let (honest, mut waits, mut next_drop) = (cluster.honest(), Waits::default(), cluster.now());
    for &payer in honest.iter().cycle().take(400) {
        let payment = cluster.pay(payer);
        waits.step(cluster, payment);
        if cluster.now() >= next_drop {
            next_drop = cluster.now() + gap;
            let oldest = held.borrow_mut().pop_first().map(|(_, votes)| votes).unwrap_or_default();
            oldest.iter().for_each(|(liar, to, vote)| cluster.inject(*liar, *to, vote));
        }
    }
    waits.longest
}

/// The leader proposes every payment at once, but `dress` has a say in each proposal. Returns the longest wait.
fn lead(protocol: &'static str, dress: impl Fn(u32, &mut ProposalContent)) -> Duration {
    let mut cluster = seven(protocol);
    let honest = cluster.others(&[LEADER]);
    lie_with(&mut cluster, LEADER, |_, message| matches!(message, Message::Note { .. }).then(Vec::new));

    let (seal, epoch) = (last_seal(&cluster), cluster.epoch().config.number);
    let (mut parent, mut sequence) = (seal.subject, seal.slot.sequence);
    let mut waits = Waits::default();
    for (turn, &payer) in (0..400).zip(honest.iter().cycle()) {
        let (payment, source) = (cluster.pay(payer), id(payer));
        let mut content = ProposalContent {
            parent,
            sequence: sequence.next(),
            round: Round(0),
            proposer: id(LEADER),
            time: cluster.true_wall_clock(),
            memo: Vec::new(),
            batches: vec![BatchRef { id: batch_of(&payment).id(), source }],
        };
        dress(turn, &mut content);
        let proposal = Proposal::new(content);
        (parent, sequence) = (proposal.id(), proposal.sequence);
        honest.iter().for_each(|&to| cluster.inject(LEADER, id(to), &offer(epoch, &proposal)));
        waits.step(&mut cluster, payment);
    }
    waits.longest
}

#[test]
fn a_prompt_leader_of_this_kind_holds_nobody_up() {
    assert!(lead("panel", |_, _| {}) < millis(400));
}

#[test]
fn a_leader_cannot_put_off_the_ledgers_revised_rules() {
    for rules in [Rules::Version3, Rules::Revised, Rules::Original] {
        let mut cluster = seven("pbft");
        let honest = cluster.others(&[LEADER]);
        lie_with(&mut cluster, LEADER, |_, message| matches!(message, Message::Note { .. }).then(Vec::new));
        let (seal, epoch, payment) =
            (last_seal(&cluster), cluster.epoch().config.number, cluster.pay(honest[0]));
        let proposal = Proposal::under(
            rules,
            ProposalContent {
                parent: seal.subject,
                sequence: seal.slot.sequence.next(),
                round: Round(0),
                proposer: id(LEADER),
                time: cluster.true_wall_clock(),
                memo: Vec::new(),
                batches: vec![BatchRef { id: batch_of(&payment).id(), source: id(honest[0]) }],
            },
        );
        honest.iter().for_each(|&to| cluster.inject(LEADER, id(to), &offer(epoch, &proposal)));
        cluster.expect("the payment is committed", SOON, |cluster| cluster.is_final(&payment));
        assert_eq!(last_seal(&cluster).subject == proposal.id(), rules == Rules::Version3);
    }
}

/// Voters must wait until each proposal's time has come.
#[test]
fn a_leader_cannot_hold_payments_up_by_dating_its_proposals_ahead() {
    for protocol in ["pbft", "panel"] {
        let wait =
            lead(protocol, |turn, proposal| proposal.time = proposal.time + (STEP * turn).min(seconds(5)));
        assert!(wait < PROMPTLY, "under {protocol} a payment waited {wait:?}");
    }
}

/// Voters must wait for the quorum of each handover before they take the next.
#[test]
fn a_leader_cannot_hold_payments_up_by_a_run_of_handovers() {
    let from_everyone_to_everyone = [0, 1, 0];
    let wait = lead("panel", |turn, proposal| {
        if turn < 200 || turn % 2 == 0 {
            proposal.memo = from_everyone_to_everyone.into();
        }
    });
    assert!(wait < PROMPTLY, "a payment waited {wait:?}");
}

/// The starved are too few to replace the leader, and the others see every payment proposed at once.
#[test]
fn a_leader_whose_quorums_need_its_accomplices_cannot_let_them_drip_for_long() {
    let wait = wait_under_drip(&mut seven("pbft"), &[LEADER, 1], &[5, 6], millis(100));
    assert!(wait < SOON, "a payment waited {wait:?}");
}
