//! Listed observers that fail a reader.

use std::time::Duration;

use futures_util::future::join_all;
use switchyard_client::{Cause, Client, Error, Holder, Network, Options, Proofs, now};
use switchyard_types::*;

use crate::clock::tick_while_idle;
use crate::fake::Conduct::{self, *};
use crate::fake::Fakes;
use crate::ledger::{LIARS_MAX, TEST, VALIDATORS};
use crate::reads::three_blocks;

#[tokio::test]
async fn observers_that_drip_or_feign_idleness_hold_up_no_feed() {
    const LAST: Height = Height(300);
    let net = Fakes::start(&[FeignsIdleness, Drips]);
    for _ in 0..LAST.0 {
        let payment = net.payment(1, None);
        net.chain.lock().order(payment).unwrap();
    }
    // Observers serve the validators' API, so each liar plays one.
    let listing = |liar: usize| {
        let network = net.client.network().clone();
        let observers = vec![network.validators[liar].api.clone()];
        Client::new(Network { observers, ..network }, Options::default()).unwrap()
    };
    let follow = async |client: Client| {
        let mut follower = client.follow(Height(1));
        while follower.next_height() <= LAST {
            follower.next().await.unwrap();
        }
    };
    let feed = async |client: Client| {
        let mut feed = client.feed(Holder::Account(AccountId(1)), Height(1), Some(LAST), None).await.unwrap();
        let mut rows = 0;
        while let Some(blocks) = feed.next().await.unwrap() {
            rows += blocks.iter().map(|block| block.rows.len() as u64).sum::<u64>();
        }
        assert_eq!(rows, LAST.0);
    };
    let all =
        async { tokio::join!(follow(listing(0)), follow(listing(1)), feed(listing(0)), feed(listing(1))) };
    // The one that drips would take two minutes.
    tokio::time::timeout(Duration::from_secs(90), Box::pin(all)).await.unwrap();
}

fn observed(net: &Fakes, conducts: &[Conduct], reads_from_validators: bool) -> Client {
    let others = Fakes::sharing(net.chain.clone(), conducts);
    others.let_all_attest();
    let observers =
        others.client.network().validators[..conducts.len()].iter().map(|its| its.api.clone()).collect();
    let network = Network { observers, reads_from_validators, ..net.client.network().clone() };
    Client::new(network, Options::default()).unwrap().starting_at(ValidatorId(0)).unwrap()
}

#[tokio::test]
async fn one_sound_source_is_enough_whatever_an_observer_does() {
    for conduct in [Refuses(Cause::Busy), Refuses(Cause::Behind), Lacks(2), Frozen, Down, Alters] {
        let (whole, pruned) = (three_blocks(&[]), three_blocks(&[Lacks(2); VALIDATORS]));
        for client in [
            observed(&whole, &[conduct], true),
            observed(&pruned, &[conduct, Honest], true),
            observed(&pruned, &[conduct, Honest], false),
        ] {
            client.block(Height(2)).await.unwrap_or_else(|error| panic!("{conduct:?}: {error}"));
        }
    }
}

#[tokio::test]
async fn one_validator_that_holds_a_block_is_enough_beside_a_frozen_observer() {
    let net = three_blocks(&[Lacks(2); VALIDATORS - 1]);
    // A read that waited for the observer would outlast the test.
    let client = observed(&net, &[Frozen], true).with_timeout(Duration::from_secs(3600));
    tokio::time::timeout(Duration::from_secs(120), client.block(Height(2))).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_block_is_called_pruned_only_once_every_observer_has_said_so() {
    let net = three_blocks(&[Lacks(2); VALIDATORS]);
    let read = async |second| observed(&net, &[Lacks(2), second], true).block(Height(2)).await;
    assert!(matches!(read(Lacks(2)).await, Err(Error::Pruned { .. })));
    assert!(matches!(read(Down).await, Err(Error::MaybePruned { .. })));
}

#[tokio::test]
async fn a_frozen_observer_keeps_no_witness_out_of_reach() {
    let net = three_blocks(&[]);
    // Only one validator's questions start at the sound one. A connection to a frozen one would last for ever.
    let client = observed(&net, &[Frozen, Frozen, Frozen, Honest], false);
    client.accounts(&[AccountId(0)], Some(Height(2)), Proofs::Witnessed).await.unwrap();
}

#[tokio::test]
async fn an_observer_cannot_swallow_the_request_to_close_a_period() {
    let net = three_blocks(&[]);
    let client = observed(&net, &[Honest], true);
    let asked = async {
        while net.asked_to_close() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = asked => {}
        end = client.close_period(now()) => panic!("no validator was asked: {end:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_pruned_block_waits_for_a_slow_observer_but_not_for_a_silent_one() {
    tick_while_idle();
    let net = three_blocks(&[Lacks(2); VALIDATORS]);
    let [slow, frozen] = [Slow, Frozen]
        .map(|second| observed(&net, &[Lacks(2), second], true).with_timeout(Duration::from_secs(600)))
        .map(|client| client.without_silent_observers());
    for _ in 0..5 {
        slow.block(Height(2)).await.unwrap();
        let end = tokio::time::timeout(Duration::from_secs(15), frozen.block(Height(2))).await;
        assert!(matches!(end.expect("it waits for the silent one"), Err(Error::MaybePruned { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn a_probe_of_a_pruned_block_does_not_wait_for_a_silent_validator() {
    tick_while_idle();
    let mut habits = [Lacks(2); VALIDATORS];
    habits[0] = Frozen;
    let net = three_blocks(&habits);
    let client = observed(&net, &[Lacks(2)], true).with_timeout(Duration::from_secs(600));
    let end =
        tokio::time::timeout(Duration::from_secs(15), client.without_the_silent().block(Height(2))).await;
    assert!(matches!(end.expect("it waits for the silent one"), Err(Error::MaybePruned { .. })));
}

#[tokio::test]
async fn movements_that_an_observer_has_pruned_come_from_whoever_holds_them() {
    let net = three_blocks(&[]);
    let (client, mut heights) = (observed(&net, &[LacksMovements], false), Vec::new());
    let holder = Holder::Account(AccountId(1));
    client.movements(holder, Height(1)..=Height(3), |one| heights.push(one.header.height.0)).await.unwrap();
    assert_eq!(heights, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_read_outlasts_a_pause_of_the_only_holder() {
    tick_while_idle();
    let net = three_blocks(&[Lacks(2); VALIDATORS]);
    let client = observed(&net, &[Lacks(2), Pauses], true).with_timeout(Duration::from_secs(600));
    client.block(Height(2)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_block_is_given_up_only_without_validators_that_stay_away_and_may_all_be_faulty() {
    tick_while_idle();
    let is_held = async |absent: &[Conduct], observer, grace| {
        let mut conducts = [Lacks(2); VALIDATORS];
        conducts[1..=absent.len()].copy_from_slice(absent);
        let net = three_blocks(&conducts);
        net.let_all_attest();
        let read = |client: Client| async move { client.block(Height(2)).await };
        let client = observed(&net, &[observer], true).with_timeout(Duration::from_secs(8));
        let end = client.unless_pruned(Duration::from_secs(grace), read).await;
        end.ok().map(|block| block.is_some())
    };
    let cases: [(&[Conduct], _, _, _); 7] = [
        (&[Pauses], Lacks(2), 600, Some(true)),
        (&[Down; LIARS_MAX], Lacks(2), 2, Some(false)),
        (&[Frozen; LIARS_MAX], Lacks(2), 2, Some(false)),
        (&[Down; LIARS_MAX + 1], Lacks(2), 2, None),
        (&[Frozen; LIARS_MAX + 1], Lacks(2), 2, None),
        (&[], Down, 2, None),
        (&[], Frozen, 2, None),
    ];
    let ends = join_all(cases.map(|(absent, observer, grace, _)| is_held(absent, observer, grace))).await;
    assert_eq!(ends, cases.map(|case| case.3));
}

/// The reference of the accept of a hold with so long to live, whose block only an `observer` has. Unless the validators
/// `show_labels`, it is as a hold from before version 5.
async fn accept_beside(
    observer: Conduct,
    show_labels: bool,
    life: Duration,
    timeout: Duration,
) -> Result<String, Error> {
    tick_while_idle();
    let version = if show_labels { FormatVersion::V5 } else { FormatVersion::V3 };
    let net = Fakes::on(crate::ledger::Chain::in_version(version), &[]);
    let (payer, payee, until) = (AccountId(0), AccountId(1), now() + life);
    let transfer = Transfer { from: payer, to: payee, amount: 5, reference: "ORDER-1".into() };
    let action = Action::Lines(vec![Line::new(Operation::Hold { until }, transfer)]);
    let placing = net.client.sign_with(net.client.terms(), &TEST, None, action).await.unwrap();
    let id = placing.content.record_ids()[0].unwrap();
    let placed = net.chain.lock().order(placing).unwrap();
    let room = HoldRoom { member: ValidatorId(0), is_long: false, is_pooled: false, key: None };
    let kind = HoldKind::Hold { payer, payee, amount: 5, state: HoldState::Open };
    let record = HoldRecord { id, until, placed, ended: None, room, is_named: false, kind };
    (0..VALIDATORS).for_each(|validator| {
        net.set(validator, if show_labels { KeepsOnlyState(placed) } else { KeepsOnly(record) })
    });
    let client = observed(&net, &[observer], true).with_timeout(timeout);
    let accept = switchyard_client::HoldAnswer::Accept(None);
    let answered = client.answer_hold(&TEST, id, None, accept).await?;
    assert_eq!(answered.outcome, Outcome::Settled);
    Ok(answered.line.unwrap().line().transfer.reference.clone())
}

#[tokio::test(start_paused = true)]
async fn an_accept_waits_for_the_only_holder_of_its_reference() {
    let reference = accept_beside(Pauses, false, Duration::from_secs(3600), Duration::from_secs(600)).await;
    assert_eq!(reference.unwrap(), "ORDER-1");
}

#[tokio::test(start_paused = true)]
async fn a_late_accept_has_its_reference_although_its_only_holder_pauses() {
    let reference = accept_beside(Pauses, true, Duration::from_secs(60), Duration::from_secs(600)).await;
    assert_eq!(reference.unwrap(), "ORDER-1", "the reference is lost");
}

/// A known issue. The observer may only have paused, and no other source can give the block.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the read waits for its whole timeout")]
async fn known_bug_an_absent_observer_holds_up_a_read_of_a_block_that_it_alone_may_have() {
    tick_while_idle();
    let (net, timeout) = (three_blocks(&[Lacks(2); VALIDATORS]), Duration::from_secs(20));
    let (client, began) =
        (observed(&net, &[Frozen], true).with_timeout(timeout), tokio::time::Instant::now());
    assert!(matches!(client.block(Height(2)).await, Err(Error::MaybePruned { .. })));
    assert!(began.elapsed() < timeout, "the read waits for its whole timeout");
}

#[tokio::test(start_paused = true)]
async fn an_absent_observer_holds_up_no_answer_to_a_hold_whose_block_it_alone_may_have() {
    let reference = accept_beside(Frozen, true, Duration::from_secs(3600), Duration::from_secs(6)).await;
    assert_eq!(reference.unwrap(), "ORDER-1");
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_has_just_come_back_carries_a_submission_although_an_observer_is_listed() {
    tick_while_idle();
    let net = Fakes::start(&[SettlesAndRefuses(Cause::Expired); VALIDATORS]);
    net.let_all_attest();
    // Its port is taken, and refuses connections.
    let (wall, mut network) = (tokio::net::TcpSocket::new_v4().unwrap(), net.client.network().clone());
    wall.bind(([127, 0, 0, 1], 0).into()).unwrap();
    network.observers = vec![wall.local_addr().unwrap().to_string()];
    network.validators[1..].iter_mut().for_each(|its| its.api = network.observers[0].clone());
    let (client, payment) = (Client::new(network, Options::default()).unwrap(), net.payment(5, None));
    net.set(0, Down);
    client.with_timeout(Duration::from_secs(2)).knows_last_recovery(ValidatorId(1)).await.unwrap_err();
    net.set(0, SettlesAndRefuses(Cause::Expired));
    let end = client.with_timeout(Duration::from_secs(5)).submit(&payment, None).await.unwrap_err();
    assert!(end.is_refusal(Cause::Expired), "{end}");
}
