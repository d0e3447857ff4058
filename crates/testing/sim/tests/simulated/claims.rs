//! Liars tell an honest leader's followers, and not the leader, that they hold a quarantined batch. The
//! followers must not depose the leader for obeying the quarantine.

use std::cell::RefCell;
use std::rc::Rc;

use switchyard_engine::wire::{BatchNumber, Message, Overdue};

use crate::fixture::*;
use crate::summonses::COMPLAINT;

/// Returns the honest leaders that were deposed, and the leader at the end. The baited followers alone are too few to
/// depose one, so it also fails if more of them complain than can lie.
fn depose(
    mut cluster: Cluster,
    liars: &[MachineId],
    claims_to_the_leader: bool,
) -> (Vec<MachineId>, MachineId) {
    let (honest, sender) = (cluster.others(liars), liars[0]);
    cluster.settle(honest[0], &cluster.everyone(), SOON);
    cluster.run_for(seconds(4));
    // Each with the leader that it is meant for.
    let baits = Rc::new(RefCell::new(Vec::<(BatchId, MachineId)>::new()));
    for &liar in liars {
        let baits = baits.clone();
        let lie = move |_: &mut liars::Pen, to: ValidatorId, mut message: Message| {
            if let Message::Heartbeat(heartbeat) = &mut message {
                let baits = baits.borrow();
                let told = baits.iter().filter(|(_, leader)| claims_to_the_leader || *leader != to.index());
                heartbeat.overdue = told
                    .map(|&(bait, _)| Overdue {
                        batch: BatchRef { id: bait, source: id(sender) },
                        available: true,
                    })
                    .collect();
                heartbeat.withholders.insert(id(sender));
                heartbeat.ping.iter_mut().for_each(|ping| ping.distances.fill(Some(0)));
            }
            vec![message]
        };
        cluster.corrupt(liar, Box::new(lie));
    }
    // The sender gets itself quarantined, and stays so by giving each validator a batch of its own.
    let leader = cluster.leader().unwrap();
    let private = Message::Batch(batch_of(&junk(&mut cluster, 1)), BatchNumber::default());
    cluster.inject(sender, id(leader), &private);
    cluster.run_for(seconds(1));
    let view = cluster.status(honest[0]).unwrap().round;
    let (mut deposed, mut leader) = (Vec::new(), None);
    let mut complainers = ValidatorSet::default();
    for turn in 0..300 {
        if turn % 20 == 0 {
            for &machine in &honest {
                let private = Message::Batch(batch_of(&junk(&mut cluster, 1)), BatchNumber::default());
                cluster.inject(sender, id(machine), &private);
            }
        }
        let now_leading = cluster.leader().unwrap();
        let before = leader.replace(now_leading);
        deposed.extend(before.filter(|before| *before != now_leading && honest.contains(before)));
        if honest.contains(&now_leading) && (before != leader || turn % 10 == 0) {
            let bait = batch_of(&junk(&mut cluster, 1));
            let followers = honest.iter().filter(|&&machine| machine != now_leading).take(liars.len() + 1);
            for &machine in followers.chain([&now_leading]) {
                cluster.inject(sender, id(machine), &Message::Batch(bait.clone(), BatchNumber::default()));
            }
            *baits.borrow_mut() = vec![(bait.id(), now_leading)];
        }
        let payer = cluster.dice.pick(&honest);
        cluster.pay(payer);
        cluster.run_until(millis(100), |cluster| {
            if let Some(Message::Note { note, .. }) = cluster.overheard.about(Topic::Note).next_back() {
                let is_news = |slot: Slot| slot.kind == COMPLAINT && slot.round > view;
                let complaints = note.votes.iter().filter(|vote| is_news(vote.statement.slot));
                complaints.for_each(|vote| _ = complainers.insert(vote.signer));
            }
            false
        });
    }
    assert!(complainers.len() <= liars.len(), "{complainers:?} complained");
    println!("in 30 s, honest leaders deposed: {deposed:?}; then {leader:?} leads; the liars are {liars:?}");
    (deposed, leader.unwrap())
}

#[test]
fn two_faced_claims_depose_no_honest_leader() {
    assert_eq!(depose(quiet(Setup { seed: seed(), ..lean("pbft", 7) }), &[5, 6], false).0, []);
}

#[test]
fn claims_told_to_all_depose_nobody() {
    assert_eq!(depose(quiet(Setup { seed: seed(), ..lean("pbft", 7) }), &[5, 6], true).0, []);
}

#[test]
fn two_faced_claims_depose_no_honest_leader_at_49_on_wan5() {
    let liars: Vec<_> = (33..49).collect();
    assert_eq!(depose(on_wan5("pbft", seed()), &liars, false).0, []);
}
