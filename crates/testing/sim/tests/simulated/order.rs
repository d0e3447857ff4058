//! Payments that each sign the one before are all included, and in that order, however their batches reach the leader.

use switchyard_engine::wire::{BatchNumber, Message};

use crate::fixture::*;

fn next_payment(cluster: &mut Cluster, earlier: &[Submission]) -> Submission {
    let payment = cluster.payment(1);
    earlier.last().map_or(payment.clone(), |before| cluster.after(before, payment))
}

/// Has the `origin` make a batch every 15 ms. The `fault` is given each one's number.
fn expect_order(cluster: &mut Cluster, origin: MachineId, mut fault: impl FnMut(&mut Cluster, usize)) {
    let mut payments = Vec::new();
    for number in 0..120 {
        fault(cluster, number);
        payments.push(next_payment(cluster, &payments));
        cluster.submit(origin, &payments[number]);
        cluster.run_for(millis(15));
    }
    cluster.expect("all are committed", seconds(20), |cluster| {
        payments.iter().all(|payment| cluster.has_committed(origin, payment))
    });
    let heights: Vec<_> = payments.iter().map(|payment| cluster.witness.books.height_of(payment)).collect();
    assert!(heights.is_sorted(), "{heights:?}");
}

/// With and without relays.
fn from_a_follower(scenario: impl Fn(&mut Cluster, MachineId, MachineId)) {
    for protocol in switchyard_modules::all() {
        for validators in [4, 13] {
            let map = Some(Map::new(vec![vec![1, 20], vec![20, 1]]));
            let mut cluster = quiet(Setup { seed: seed(), map, ..lean(protocol.name, validators) });
            println!("{} among {validators}", protocol.name);
            cluster.serve(&cluster.everyone(), millis(1500), SOON);
            let leader = cluster.leader().unwrap();
            let origin = cluster.others(&[leader])[1];
            scenario(&mut cluster, origin, leader);
        }
    }
}

#[test]
fn payments_keep_their_order_when_some_are_lost_on_the_way() {
    from_a_follower(|cluster, origin, _| {
        let mut cut = None;
        expect_order(cluster, origin, |cluster, number| match number {
            20 => cut = Some(cluster.impose(Rule::one_way(&[origin], &cluster.everyone(), Effect::Lose))),
            40 => cluster.lift(cut.unwrap()),
            _ => {}
        });
    });
}

#[test]
fn payments_keep_their_order_when_the_leader_must_fetch_them() {
    from_a_follower(|cluster, origin, leader| {
        cluster.impose(Rule::between(&[origin], &[leader], Effect::Disconnect));
        expect_order(cluster, origin, |_, _| {});
    });
}

#[test]
fn payments_keep_their_order_when_the_holders_that_the_leader_asks_are_slow() {
    for protocol in switchyard_modules::all() {
        let mut cluster = evenly_spread(protocol.name, 5, millis(2));
        println!("{}", protocol.name);
        let leader = cluster.leader().unwrap();
        let others = cluster.others(&[leader]);
        cluster.impose(Rule::between(&others[..1], &[leader], Effect::Disconnect));
        let slow = Rule::one_way(&others[1..3], &[leader], Effect::Delay(millis(300)));
        cluster.impose(Rule { topics: Some(&[Topic::Batch]), ..slow });
        expect_order(&mut cluster, others[0], |_, _| {});
    }
}

/// The leader's own report makes a later batch available, while the lost one stays a report short.
#[test]
fn payments_keep_their_order_when_just_a_quorum_is_up_and_the_leader_loses_some() {
    for (protocol, validators) in [("pbft", 4), ("panel", 7)] {
        let mut cluster = evenly_spread(protocol, validators, millis(40));
        let leader = cluster.leader().unwrap();
        let others = cluster.others(&[leader]);
        others[1..=validators / 3].iter().for_each(|&machine| cluster.kill(machine));
        cluster.run_for(seconds(2));
        let mut cut = None;
        expect_order(&mut cluster, others[0], |cluster, number| match number % 40 {
            10 => {
                cut = Some(
                    cluster
                        .impose(Rule::one_way(&others[..1], &[leader], Effect::Lose).only(&[Topic::Batch])),
                )
            }
            12 => cluster.lift(cut.unwrap()),
            _ => {}
        });
    }
}

/// Its peers have to fetch its batches, so the origin is put in quarantine. Each lacks other batches than the rest.
#[test]
fn payments_keep_their_order_when_each_uplink_of_their_origins_loses_most() {
    for protocol in switchyard_modules::all() {
        for stride in [2, 3, 5, 7] {
            let mut cluster = evenly_spread(protocol.name, 4, millis(2));
            println!("{} with a stride of {stride}", protocol.name);
            let origin = cluster.others(&[cluster.leader().unwrap()])[0];
            let (peers, mut cut) = (cluster.others(&[origin]), None);
            cluster.run_for(seconds(5));
            expect_order(&mut cluster, origin, |cluster, number| {
                cut.take().into_iter().for_each(|cut| cluster.lift(cut));
                let mut losing = peers.clone();
                losing.rotate_left(number / stride % 3);
                losing.truncate(if number < 119 { number * stride % 11 % 4 } else { 0 });
                cut = Some(
                    cluster.impose(Rule::one_way(&[origin], &losing, Effect::Lose).only(&[Topic::Batch])),
                );
            });
        }
    }
}

#[test]
fn payments_keep_their_order_when_the_leader_dies_with_some_proposed() {
    from_a_follower(|cluster, origin, leader| {
        expect_order(cluster, origin, |cluster, number| match number {
            20 => _ = cluster.impose(Rule::one_way(&[leader], &cluster.others(&[origin]), Effect::Lose)),
            30 => cluster.kill(leader),
            _ => {}
        });
    });
}

/// It shows the leader numbers that the others never see: they fall, and leave gaps.
#[test]
fn an_origin_that_lies_about_its_batches_numbers_costs_the_leader_nothing() {
    for protocol in ["pbft", "panel"] {
        let mut cluster = evenly_spread(protocol, 7, millis(30));
        let leader = cluster.leader().unwrap();
        let liar = cluster.others(&[leader])[0];
        let lie = move |_: &mut liars::Pen, to, mut message| {
            if let Message::Batch(_, number) = &mut message
                && to == id(leader)
            {
                number.0 = u64::MAX - 2 * number.0;
            }
            vec![message]
        };
        cluster.corrupt(liar, Box::new(lie));
        cluster.serve(&[liar], seconds(5), SOON);
        assert_eq!(cluster.leader(), Some(leader));
    }
}

/// A client gives one payment to two validators, and each makes the same batch of it.
#[test]
fn a_batch_that_two_origins_make_does_not_let_the_next_one_pass() {
    let mut cluster = evenly_spread("pbft", 4, millis(2));
    let leader = cluster.leader().unwrap();
    let (origin, other) = (cluster.others(&[leader])[0], cluster.others(&[leader])[1]);
    let [first, copied, second] = [(); 3].map(|()| cluster.payment(1));
    let second = cluster.after(&first, second);
    let cut = cluster.impose(Rule::one_way(&[origin], &[leader], Effect::Lose).only(&[Topic::Batch]));
    cluster.submit(origin, &first);
    cluster.run_for(millis(20));
    cluster.lift(cut);
    for (machine, payment) in [(origin, &copied), (origin, &second), (other, &copied)] {
        cluster.submit(machine, payment);
        cluster.run_for(millis(10));
    }
    cluster
        .expect("both are committed", SOON, |cluster| cluster.is_final(&first) && cluster.is_final(&second));
    let [first, second] = [first, second].map(|payment| cluster.witness.books.height_of(&payment));
    assert!(first <= second, "the second was ordered first");
}

#[test]
fn a_liar_that_batches_anothers_submission_again_does_not_put_it_ahead() {
    run(lean("pbft", 4), |cluster| {
        let leader = cluster.leader().unwrap();
        let (origin, liar) = (cluster.others(&[leader])[0], cluster.others(&[leader])[1]);
        cluster.impose(Rule::one_way(&[origin], &[leader], Effect::Delay(millis(80))));
        let [first, second] = [(); 2].map(|()| cluster.payment(1));
        let payments = [first.clone(), cluster.after(&first, second)];
        for payment in &payments {
            cluster.run_for(millis(20));
            cluster.submit(origin, payment);
        }
        cluster.run_for(millis(10));
        let Some(Message::Batch(seen, _)) = cluster.overheard.about(Topic::Batch).next_back() else {
            panic!("the liar has been sent no batch")
        };
        let mut submissions: Vec<_> = seen.submissions().map(|(submission, _)| submission).collect();
        submissions.push(cluster.payment(1));
        let own = Message::Batch(Batch::of(&submissions).unwrap(), BatchNumber::default());
        cluster.others(&[liar]).into_iter().for_each(|to| cluster.inject(liar, id(to), &own));
        cluster
            .expect("both are committed", SOON, |cluster| payments.iter().all(|its| cluster.is_final(its)));
        let [first, second] = payments.map(|payment| cluster.witness.books.height_of(&payment));
        assert!(first <= second, "the second was ordered first");
    });
}

/// The origin's batches reach the chain last to first, as a lying leader could order them.
#[test]
fn an_origin_whose_batches_are_reversed_is_not_shut_out_and_gets_them_all_included() {
    let mut cluster = quiet(lean("pbft", 4));
    let origin = cluster.others(&[cluster.leader().unwrap()])[0];
    let mut payments = vec![cluster.largest_payment()];
    for before in 0..40 {
        let payment = cluster.largest_payment();
        payments.push(cluster.after(&payments[before], payment));
    }
    for payment in payments[1..].iter().rev() {
        cluster.submit(origin, payment);
        cluster.run_for(millis(25));
    }
    cluster.run_for(millis(200));
    assert!(cluster.takes_submissions(origin) && !payments.iter().any(|payment| cluster.is_final(payment)));
    cluster.submit(origin, &payments[0]);
    cluster.expect("all are committed", SOON, |cluster| {
        payments.iter().all(|payment| cluster.is_final(payment))
    });
}
