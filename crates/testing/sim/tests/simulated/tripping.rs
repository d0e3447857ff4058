//! Under HotStuff, a liar keeps its proposal from the next leader, whose round therefore fails. That benches the
//! honest leader, and the turn goes back to the liar, which does the same to the next.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use switchyard_engine::wire::Message;

use crate::fixture::*;

/// Whose turns follow, by a proposal's memo.
fn successors(succession: &[ValidatorId], memo: &[u8]) -> Vec<ValidatorId> {
    let number = |bytes: &[u8]| u16::from_le_bytes([bytes[0], bytes[1]]);
    let (mut bench, mut rest) = (ValidatorSet::default(), &memo[6..]);
    for _ in 0..number(&memo[2..]) {
        bench.insert(ValidatorId(number(rest)));
        rest = &rest[if rest[2] == 0 { 5 } else { 3 }..];
    }
    let turns = succession.iter().cycle().skip(number(memo).into()).take(succession.len());
    turns.copied().filter(|turn| !bench.contains(*turn)).collect()
}

/// The liars ignore honest batches. Returns how many of the honest validators' payments settled in `span`.
fn censor(mut cluster: Cluster, liars: &[MachineId], trips: bool, span: Duration) -> usize {
    let (honest, succession) = (cluster.others(liars), cluster.epoch().succession());
    cluster.run_for(seconds(2));
    // The liars wait for a turn.
    for turn in 0.. {
        assert!(turn < 100, "no liar gets a turn");
        if cluster.leader().is_some_and(|leader| liars.contains(&leader)) {
            break;
        }
        cluster.settle(honest[0], &cluster.everyone(), SOON);
    }
    cluster.impose(Rule::one_way(&honest, liars, Effect::Lose).only(&[Topic::Batch]));
    // The newest round that a liar has led, the honest validator that follows it, and the next honest one to lead.
    let plan = Rc::new(Cell::new((Round(0), None, None)));
    for &liar in liars.iter().filter(|_| trips) {
        let (plan, succession, honest) = (plan.clone(), succession.clone(), honest.clone());
        let lie = move |_: &mut liars::Pen, to: ValidatorId, mut message: Message| {
            if let Message::Note { note, .. } = &message
                && let Some(proposal) =
                    note.proposals.first().filter(|proposal| proposal.round > plan.get().0)
            {
                let turns = successors(&succession, &proposal.memo);
                let is_honest = |turn: &ValidatorId| honest.contains(&turn.index());
                let (tripped, next) =
                    (Some(turns[0]).filter(is_honest), turns[1..].iter().copied().find(is_honest));
                plan.set((proposal.round, tripped, next));
            }
            let (_, tripped, next) = plan.get();
            match &mut message {
                Message::Heartbeat(heartbeat) if tripped == Some(to) => {
                    heartbeat.position = Default::default()
                }
                Message::Pong { .. } => {}
                Message::Batch(..) if next == Some(to) => return Vec::new(),
                _ if tripped == Some(to) => return Vec::new(),
                _ => {}
            }
            vec![message]
        };
        cluster.corrupt(liar, Box::new(lie));
    }
    let (mut payments, began, height) = (Vec::new(), cluster.now(), cluster.newest().height);
    for &payer in honest.iter().cycle() {
        if cluster.now() - began >= span || payments.iter().any(|payment| cluster.is_final(payment)) {
            break;
        }
        payments.push(cluster.pay(payer));
        // Their own clients keep the liars' engines proposing at once.
        for &liar in liars.iter().cycle().take(5) {
            cluster.pay(liar);
            cluster.run_for(millis(50));
        }
    }
    let settled = payments.iter().filter(|payment| cluster.is_final(payment)).count();
    println!(
        "after {:?} and {} blocks, {settled} of {} payments have settled; the liars are {liars:?}\n{cluster}",
        cluster.now() - began,
        cluster.newest().height.0 - height.0,
        payments.len()
    );
    settled
}

/// Every round trip is 80 ms. The liars are the lowest numbers.
fn evenly(validators: usize, trips: bool, span: Duration) -> usize {
    let cluster = evenly_spread("hotstuff", validators, millis(40));
    let liars: Vec<_> = (0..cluster.genesis.committee().liars_max()).collect();
    censor(cluster, &liars, trips, span)
}

#[test]
fn liars_that_trip_every_honest_leader_do_not_lead_for_ever() {
    assert!(evenly(13, true, seconds(70)) > 0, "no honest payment settles");
}

#[test]
fn control_the_same_liars_that_trip_nobody_censor_nobody() {
    assert!(evenly(13, false, SOON) > 0);
}

/// The liars are ten in New York and six in Chicago.
#[test]
#[ignore = "slow"]
fn liars_that_trip_every_honest_leader_do_not_lead_for_ever_at_49_on_wan5() {
    let liars: Vec<_> = (0..49).step_by(5).chain((2..49).step_by(5)).take(16).collect();
    assert!(censor(on_wan5("hotstuff", seed()), &liars, true, seconds(70)) > 0, "no honest payment settles");
}
