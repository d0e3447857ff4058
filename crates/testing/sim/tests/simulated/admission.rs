//! Validators that send junk, floods or private batches, and what that costs the others.

use switchyard_engine::wire::{BatchNumber, Message, Overdue};

use crate::fixture::*;

#[test]
fn a_validator_that_sends_junk_keeps_no_other_waiting() {
    let mut cluster = quiet(lean("pbft", 4));
    let (liar, honest) = (3, [0, 1, 2]);
    for turn in 0..200 {
        let junk = Message::Batch(batch_of(&junk(&mut cluster, 2000)), BatchNumber::default());
        honest.iter().for_each(|&to| cluster.inject(liar, id(to), &junk));
        if turn % 20 == 19 {
            cluster.settle(honest[turn % 3], &honest, millis(500));
        }
        cluster.run_for(millis(25));
    }
    all_settle(&mut cluster, &honest);
    cluster.settle(liar, &honest, SOON);
}

/// Each follower reports other batches of the liars', and only the followers get one member's batches.
#[test]
fn floods_of_private_batches_neither_depose_a_leader_nor_hide_a_member_from_it() {
    let mut cluster = quiet(lean("pbft", 7));
    cluster.run_for(seconds(3));
    let leader = cluster.leader().unwrap();
    let [first, second, member, ..] = cluster.others(&[leader])[..] else { unreachable!() };
    let followers = cluster.others(&[leader, first, second]);
    cluster.impose(Rule::one_way(&[member], &[leader], Effect::Lose));
    for round in 0..10 {
        for liar in [first, second] {
            let hidden = batch_of(&cluster.payment(1));
            let mut sent = vec![Vec::new(); 7];
            for &to in &followers {
                let private: Vec<_> = (0..300 * (round % 2)).map(|_| batch_of(&cluster.payment(1))).collect();
                for batch in private.into_iter().chain([hidden.clone()]) {
                    let named = BatchRef { id: batch.id(), source: id(liar) };
                    sent[to].insert(0, Overdue { batch: named, available: true });
                    cluster.inject(liar, id(to), &Message::Batch(batch, BatchNumber::default()));
                }
            }
            let lie = move |_: &mut liars::Pen, to: ValidatorId, mut message| {
                if let Message::Heartbeat(heartbeat) = &mut message {
                    heartbeat.overdue = sent[to.index()].clone();
                }
                vec![message]
            };
            cluster.corrupt(liar, Box::new(lie));
        }
        let payment = cluster.pay(member);
        cluster.expect("the member is served", seconds(1), |cluster| cluster.is_final(&payment));
        cluster.run_for(millis(700));
        assert_eq!(cluster.status(followers[1]).unwrap().round, Round(0));
    }
}

#[test]
fn a_leader_that_leaves_out_one_member_is_replaced_within_a_second_and_a_half() {
    let mut cluster = quiet(lean("pbft", 7));
    let (leader, everyone) = (cluster.leader().unwrap(), cluster.everyone());
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(45))));
    cluster.run_for(seconds(3));
    let victim = cluster.others(&[leader])[0];
    let censor = move |rival: &mut ProposalContent| rival.batches.retain(|batch| batch.source != id(victim));
    cluster.corrupt(leader, liars::equivocator((0..7).map(id).collect(), censor));
    let payment = cluster.pay(victim);
    cluster.expect("it settles", millis(1500), |cluster| cluster.is_final(&payment));
    assert_ne!(cluster.leader(), Some(leader));
}

#[test]
fn batches_that_only_the_leader_gets_do_not_make_it_look_late() {
    for transfers in [1, 200, 2000] {
        let mut cluster = Cluster::start(lean("pbft", 7), None);
        let everyone = cluster.everyone();
        cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(90))));
        cluster.expect_voting(&everyone, SOON);
        cluster.run_for(seconds(3));
        let leader = cluster.leader().unwrap();
        let liars = cluster.others(&[leader])[..2].to_vec();
        for turn in 0..300 {
            everyone.iter().for_each(|&machine| drop(cluster.pay(machine)));
            if turn % 20 == 10 {
                let private = Message::Batch(batch_of(&cluster.payment(transfers)), BatchNumber::default());
                cluster.inject(liars[turn / 100 % 2], id(leader), &private);
            }
            cluster.run_for(millis(20));
            assert_eq!(cluster.leader(), Some(leader), "with {transfers} transfers");
        }
    }
}

#[test]
fn payments_that_become_late_in_a_stall_do_not_shut_their_validator_out() {
    let mut cluster = quiet(Setup::new("pbft", 4));
    [2, 3].into_iter().for_each(|machine| cluster.pause(machine));
    for _ in 0..40 {
        let payment = cluster.largest_payment();
        cluster.submit(0, &payment);
    }
    cluster.run_for(seconds(62));
    [2, 3].into_iter().for_each(|machine| cluster.resume(machine));
    cluster.run_for(seconds(3));
    cluster.settle(0, &[0, 1, 2, 3], SOON);
}

/// The payments have passed an honest admission queue, and their payer's member has a new key ordered just before them.
#[test]
fn payments_that_lose_a_race_with_a_new_key_do_not_shut_their_validator_out() {
    let mut cluster = quiet(lean("pbft", 4));
    let first = cluster.largest_payment();
    let Action::Transfers(transfers) = &first.content.action else { unreachable!() };
    let key = SecretKey::from_seed(&[67; 32]).public_key();
    let order = MemberOrder::RekeyAccount { account: transfers[0].from, key };
    for member in 0..4 {
        let order = cluster.order(member, order.clone());
        cluster.submit(member, &order);
    }
    let payments: Vec<_> = std::iter::repeat_with(|| cluster.largest_payment())
        .filter(|its| its.key == first.key)
        .take(40)
        .collect();
    cluster.run_for(millis(100));
    for payment in &payments {
        cluster.submit(3, payment);
        cluster.run_for(millis(25));
    }
    assert!(!payments.iter().any(|payment| cluster.is_final(payment)));
    assert!(cluster.takes_submissions(3));
}

/// The lists have passed an honest gateway, and their payer's key leaves and returns just before them.
#[test]
fn payments_that_lose_a_race_with_a_returning_key_do_not_shut_their_validator_out() {
    let mut cluster = quiet(lean("pbft", 4));
    let (account, own) = (AccountId(0), cluster.account_key(AccountId(0)).public_key());
    let lists = Vec::from_iter((0..40).map(|_| {
        let mut content = junk(&mut cluster, 2000).content;
        let Action::Transfers(transfers) = &mut content.action else { unreachable!() };
        transfers.iter_mut().for_each(|transfer| transfer.from = account);
        Submission::sign(&cluster.genesis.id(), cluster.account_key(account), content)
    }));
    for key in [SecretKey::from_seed(&[67; 32]).public_key(), own] {
        let order = cluster.order(0, MemberOrder::RekeyAccount { account, key });
        cluster.submit(0, &order);
        cluster.expect("the key changes", SOON, |cluster| cluster.is_final(&order));
    }
    for list in &lists {
        cluster.submit(3, list);
        cluster.run_for(millis(25));
    }
    assert!(!lists.iter().any(|list| cluster.is_final(list)));
    assert!(cluster.takes_submissions(3));
}
