//! Validators that send junk, floods or private batches, and what that costs the others.

use switchyard_engine::wire::{BatchNumber, Message, Overdue};

use crate::fixture::*;

#[test]
fn a_validator_that_sends_junk_is_rationed_and_the_others_are_not() {
    let mut cluster = quiet(lean("pbft", 4));
    let (liar, honest) = (3, [0, 1, 2]);
    let before = cluster.machines[1].data_disk.used();
    for _ in 0..200 {
        let junk = Message::Batch(batch_of(&junk(&mut cluster, 2000)), BatchNumber::default());
        honest.iter().for_each(|&to| cluster.inject(liar, id(to), &junk));
        cluster.run_for(millis(25));
    }
    let stored = cluster.machines[1].data_disk.used() - before;
    assert!(stored < 4 << 20, "{stored} bytes of 22 MB of junk were stored");
    all_settle(&mut cluster, &honest);
    cluster.run_for(seconds(10));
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

/// An honest admission queue can lose a race, and let one batch of junk through.
#[test]
fn a_leader_cannot_use_up_a_members_ration_by_naming_one_batch_many_times() {
    let mut cluster = quiet(lean("pbft", 4));
    let (leader, victim) = (cluster.leader().unwrap(), 3);
    let repeat = |rival: &mut ProposalContent| rival.batches = rival.batches.repeat(15);
    cluster.corrupt(leader, liars::equivocator((0..4).map(id).collect(), repeat));
    for _ in 0..3 {
        let slipped = batch_of(&junk(&mut cluster, 2000)).check(&cluster.genesis.id()).unwrap();
        cluster.give(victim, switchyard_engine::Input::Submit(slipped));
        cluster.run_for(millis(200));
    }
    assert!(cluster.takes_submissions(victim));
}

#[test]
fn payments_that_become_late_in_a_stall_use_up_no_ration() {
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

#[test]
fn what_was_late_long_before_it_came_is_rationed() {
    let mut cluster = quiet(lean("pbft", 4));
    let content = junk(&mut cluster, 2000).content;
    for _ in 0..2 {
        cluster.run_for(seconds(125));
        cluster.settle(0, &[0, 1, 2, 3], SOON);
    }
    for _ in 0..40 {
        let late =
            Content { id: SubmissionId::new(content.id.time(), &cluster.dice.bytes()), ..content.clone() };
        cluster.submit(3, &Submission::sign(&cluster.genesis.id(), &SecretKey::from_seed(&[66; 32]), late));
        cluster.run_for(millis(25));
    }
    assert!(!cluster.takes_submissions(3));
}

/// The payments have passed an honest admission queue, and their payer's member has a new key ordered just before them.
#[test]
fn payments_that_lose_a_race_with_a_new_key_use_up_no_ration() {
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

/// Whether a validator is shut out for passing on 4 MB that account 0 has signed under these `terms`.
fn is_rationed_for(cluster: &mut Cluster, terms: Terms) -> bool {
    for _ in 0..40 {
        let content = Content { terms, ..junk(cluster, 2000).content };
        let lapsed = Submission::sign(&cluster.genesis.id(), cluster.account_key(AccountId(0)), content);
        cluster.submit(3, &lapsed);
        cluster.run_for(millis(25));
        assert!(!cluster.is_final(&lapsed));
    }
    !cluster.takes_submissions(3)
}

#[test]
fn what_signs_another_generation_or_none_is_rationed() {
    for terms in [Terms::of(Generation(Digest([9; 32]))), Terms::VERSION_2] {
        assert!(is_rationed_for(&mut quiet(lean("pbft", 4)), terms));
    }
}

/// A lying leader can bring that fate about, by reversing an honest origin's batches.
#[test]
fn what_is_out_of_order_uses_up_no_ration() {
    let mut cluster = quiet(lean("pbft", 4));
    let Content { id, terms, .. } = junk(&mut cluster, 1).content;
    let after = Some(After { scope: Scope::Account(AccountId(0)), id });
    assert!(!is_rationed_for(&mut cluster, Terms { after, ..terms }));
}

#[test]
fn a_fence_or_a_deadline_uses_up_a_ration_only_once_every_admission_queue_must_have_known_of_it() {
    for has_fence in [true, false] {
        let mut cluster = quiet(lean("pbft", 4));
        let action = Action::Account { account: AccountId(0), order: AccountOrder::RaiseFence { number: 2 } };
        let content = Content { action, ..junk(&mut cluster, 1).content };
        let not_after = (!has_fence).then(|| Timestamp(content.id.time().0 - 1_000_000));
        let terms = Terms { fence: has_fence.then_some(1), not_after, ..content.terms };
        let raise = Submission::sign(&cluster.genesis.id(), cluster.account_key(AccountId(0)), content);
        cluster.submit(0, &raise);
        cluster.expect("the fence is raised", SOON, |cluster| cluster.is_final(&raise));
        assert!(!is_rationed_for(&mut cluster, terms));
        for _ in 0..2 {
            cluster.run_for(seconds(125));
            cluster.settle(0, &[0, 1, 2, 3], SOON);
        }
        assert!(is_rationed_for(&mut cluster, terms));
    }
}
