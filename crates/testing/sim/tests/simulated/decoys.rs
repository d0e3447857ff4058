//! A narrow quorum needs at most f honest prepares. So a leader can show its true chain to those few, and show all
//! others a *decoy* beyond the tip that holds the batches which it censors. Their deadline then stands still.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_engine::wire::{Message, Plan};
use switchyard_protocol::Panel;

use crate::fixture::*;
use crate::panels::await_panel;

const PREPARE: u8 = 1;
const STEP: Duration = millis(20);

type Parent = (ProposalId, Sequence);

fn child(
    (leader, round): (MachineId, Round),
    parent: Parent,
    time: Timestamp,
    seating: (Panel, Option<Panel>),
    batches: Vec<BatchRef>,
) -> Proposal {
    let (proposer, memo, sequence) = (id(leader), encode(&seating), parent.1.next());
    Proposal::new(ProposalContent { parent: parent.0, sequence, round, proposer, time, memo, batches })
}

fn certified(cluster: &Cluster) -> Parent {
    let frontier = cluster.status(cluster.honest()[0]).unwrap().frontier;
    (frontier.proposal, frontier.sequence)
}

fn tell(cluster: &mut Cluster, leader: MachineId, to: &[MachineId], message: &Message) {
    to.iter().for_each(|&to| cluster.inject(leader, id(to), message))
}

fn pay(cluster: &mut Cluster, payer: MachineId) -> (BatchRef, Submission) {
    let payment = cluster.pay(payer);
    (BatchRef { id: batch_of(&payment).id(), source: id(payer) }, payment)
}

/// The `panel` is seated. The last validator's payments are left out for `span`.
/// Says whether all of them settled.
fn censor(mut cluster: Cluster, panel: &[MachineId], shows_decoys: bool, span: Duration) -> bool {
    let view @ (leader, round) = (cluster.leader().unwrap(), cluster.status(1).unwrap().round);
    assert!(!cluster.honest().contains(&leader));
    let (honest, epoch) = (cluster.honest(), cluster.epoch().config.number);
    let (liars, (&victim, served)) = (cluster.others(&honest), honest.split_last().unwrap());
    let seated = liars.iter().filter(|liar| panel.contains(liar)).count();
    let needed = cluster.genesis.committee().panel_quorum(panel.len()) - seated;
    let preparers: Vec<_> =
        panel.iter().copied().filter(|member| honest.contains(member)).take(needed).collect();
    let fooled = cluster.others(&[&liars[..], &preparers].concat());
    let members: ValidatorSet = panel.iter().copied().map(id).collect();
    let is_deposed = |cluster: &Cluster| cluster.status(victim).unwrap().round > round;

    let (mut censored, mut others, mut chain) = (Vec::new(), Vec::new(), Vec::new());
    let (mut tip, mut arriving) = (certified(&cluster), VecDeque::from([Vec::new(), Vec::new()]));
    let (began, narrow) = (cluster.now(), (Some(members), None));
    for (turn, &payer) in (0..).zip(served.iter().cycle()) {
        if cluster.now() - began >= span || is_deposed(&cluster) {
            break;
        }
        if turn % 100 == 10 {
            censored.push(pay(&mut cluster, victim));
        }
        let (batch, payment) = pay(&mut cluster, payer);
        others.push(payment);
        arriving.push_back(vec![batch]);
        let proposal = child(view, tip, cluster.true_wall_clock(), narrow, arriving.pop_front().unwrap());
        tip = (proposal.id(), proposal.sequence);
        tell(&mut cluster, leader, &preparers, &offer(epoch, &proposal));
        let slot = Slot { kind: PREPARE, round, sequence: tip.1 };
        for &liar in &liars {
            // A liar without a seat votes only so as to be seen voting.
            let claim = if panel.contains(&liar) { Claim::Panel(members) } else { Claim::None };
            let prepare = vote(&mut cluster, liar, epoch, Statement { slot, subject: tip.0, claim });
            honest.iter().for_each(|&to| cluster.inject(liar, id(to), &prepare));
        }
        if shows_decoys {
            // Too old to get a vote. An origin gives a batch up after 65 s.
            let batches = censored.iter().rev().take(32).map(|(batch, _)| *batch).collect();
            tell(
                &mut cluster,
                leader,
                &fooled,
                &offer(epoch, &child(view, tip, Timestamp(0), narrow, batches)),
            );
        }
        // The others take a true proposal only once they have its quorum, as if they had fetched it.
        chain.push(proposal);
        let proposals = chain[chain.len().saturating_sub(8)..].to_vec();
        tell(&mut cluster, leader, &fooled, &Message::Proposals { epoch, proposals, certificate: None });
        cluster.run_for(STEP);
    }
    if is_deposed(&cluster) {
        cluster.run_for(SOON);
    }
    let settled = censored.iter().filter(|(_, payment)| cluster.is_final(payment)).count();
    println!(
        "after {:?} with a panel of {}: {settled} of the victim's {} payments have settled, and {} of the others' {}",
        cluster.now() - began,
        panel.len(),
        censored.len(),
        others.iter().filter(|payment| cluster.is_final(payment)).count(),
        others.len()
    );
    settled > 0 && settled == censored.len()
}

/// Every round trip is 80 ms. All but two sit on the panel, so it is as quick as everyone.
fn evenly(validators: usize, shows_decoys: bool, span: Duration) -> bool {
    let mut cluster = evenly_spread("panel", validators, millis(40));
    let (everyone, liars_max) = (cluster.everyone(), cluster.genesis.committee().liars_max());
    silence_engines(&mut cluster, &everyone[..liars_max]);
    let (panel, epoch) = (&everyone[..validators - 2], cluster.epoch().config.number);
    let seating = (None, Some(Some(panel.iter().copied().map(id).collect())));
    let handover = child((0, Round(0)), certified(&cluster), cluster.true_wall_clock(), seating, Vec::new());
    tell(&mut cluster, 0, &everyone[liars_max..], &offer(epoch, &handover));
    cluster.run_for(millis(200));
    censor(cluster, panel, shows_decoys, span)
}

#[test]
fn a_leader_cannot_censor_a_member_behind_decoys() {
    assert!(evenly(10, true, seconds(70)), "one of the victim's payments never settles");
}

#[test]
fn control_the_same_leader_without_decoys_loses_its_place() {
    assert!(evenly(10, false, SOON));
}

#[test]
#[ignore = "slow"]
fn a_leader_cannot_censor_a_member_behind_decoys_at_49() {
    assert!(evenly(49, true, seconds(70)), "one of the victim's payments never settles");
}

/// The leader and the panel are those that the engines chose.
#[test]
#[ignore = "slow"]
fn a_leader_cannot_censor_a_member_behind_decoys_at_49_on_wan5() {
    let mut cluster = on_wan5("panel", seed());
    cluster.run_for(seconds(8));
    let panel = await_panel(&mut cluster, &[2, 3], SOON);
    cluster.run_for(millis(500));
    let leader = cluster.leader().unwrap();
    let members = panel.iter().copied().filter(|member| *member != leader);
    silence_engines(&mut cluster, &members.take(15).collect::<Vec<_>>());
    lie_with(&mut cluster, leader, |_, message| {
        matches!(
            message,
            Message::Note { .. } | Message::Vote { .. } | Message::Evidence(_) | Message::Plan(_)
        )
        .then(Vec::new)
    });
    // It carries no batches from now on, so that origins send them to everybody.
    let (epoch, round) = (cluster.epoch().config.number, cluster.status(leader).unwrap().round);
    let plan =
        Plan { start: 0, epoch, number: 0, dispersed: 0, round, after: Sequence(0), groups: Vec::new() };
    let honest = cluster.honest();
    tell(&mut cluster, leader, &honest, &Message::Plan(Box::new(plan)));
    cluster.run_for(millis(100));
    assert!(censor(cluster, &panel, true, seconds(70)), "one of the victim's payments never settles");
}
