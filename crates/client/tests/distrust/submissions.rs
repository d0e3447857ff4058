use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use switchyard_client::{Cause, Error, IN_FLIGHT_MAX};
use switchyard_types::*;
use tokio::task::{JoinSet, unconstrained};

use crate::clock::tick_while_idle;
use crate::fake::Conduct::{self, *};
use crate::fake::Fakes;
use crate::ledger::{LIARS_MAX, TEST, VALIDATORS};

/// For a submission that begins with this line of a long job.
pub fn name(first: u32) -> Option<Name> {
    Some(Name {
        label: "payroll".into(),
        cut: Cut::Offsets(vec![Offset { first, total: 20_000 }]),
        job: [7; 16],
    })
}

#[tokio::test]
async fn a_receipt_comes_from_the_payers_validator_and_checks_offline() {
    let net = Fakes::start(&[]);
    let confirmation = net.client.submit(&net.payment(5, None), None).await.unwrap();
    assert_eq!((confirmation.validator, confirmation.outcomes()), (ValidatorId(0), &[Outcome::Settled][..]));
    assert!(net.client.export(&confirmation).check(&net.client.network().genesis).is_ok());
}

#[tokio::test]
async fn no_conduct_of_the_liars_changes_an_outcome_or_pays_twice() {
    let refusals = [
        Cause::Expired,
        Cause::Conflict,
        Cause::Unauthorised,
        Cause::BadSignature,
        Cause::Busy,
        Cause::Behind,
    ];
    let refusing = refusals.into_iter().flat_map(|cause| [Refuses(cause), SettlesAndRefuses(cause)]);
    for conduct in [Frozen, Stalled, FallsSilent, Down, Alters, Replays, Invents].into_iter().chain(refusing)
    {
        let net = Fakes::start(&[conduct; LIARS_MAX]);
        net.client.only(ValidatorId(6)).submit(&net.payment(5, None), None).await.unwrap();
        let payment = net.payment(5, None);
        let confirmation = net.client.submit(&payment, None).await.unwrap();
        assert_eq!(
            (confirmation.id(), confirmation.outcomes()),
            (payment.content.id, &[Outcome::Settled][..])
        );
        assert_eq!(net.chain.lock().balance(0), TEST.opening_balance - 10, "{conduct:?}");
    }
}

#[tokio::test]
async fn a_refusal_stands_only_when_more_give_it_than_can_lie() {
    let net = Fakes::start(&[Refuses(Cause::Expired), Refuses(Cause::Expired), Down, Down, Down, Down, Down]);
    net.let_all_attest();
    let payment = net.payment(5, None);
    assert!(matches!(net.hasty().submit(&payment, None).await, Err(Error::Unknown { .. })));
    net.set(2, Refuses(Cause::Expired));
    assert!(net.client.submit(&payment, None).await.unwrap_err().is_refusal(Cause::Expired));
}

#[tokio::test]
async fn reruns_that_wait_for_silent_witnesses_do_not_each_ask_as_they_give_up() {
    let net = Fakes::start(&[Frozen; VALIDATORS]);
    net.set(0, Honest);
    let payments: Vec<_> = (1..=100).map(|amount| net.payment(amount, None)).collect();
    payments.iter().for_each(|payment| _ = net.chain.lock().order(payment.clone()).unwrap());
    tokio::time::sleep(Duration::from_millis(1_100)).await;
    let client = net.hasty();
    let ends =
        futures_util::future::join_all(payments.iter().map(|payment| client.submit(payment, None))).await;
    assert!(ends.iter().all(|end| matches!(end, Err(Error::Unknown { .. }))));
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(net.reads_max() < 10, "{}", net.reads_max());
}

#[tokio::test]
async fn one_validator_is_never_believed_on_expiry() {
    let mut conducts = [Down; VALIDATORS];
    conducts[0] = SettlesAndRefuses(Cause::Expired);
    let net = Fakes::start(&conducts);
    let payment = net.payment(5, None);
    let error = net.hasty().only(ValidatorId(0)).submit(&payment, None).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { last: Some(Cause::Expired), .. }), "{error}");
    (1..VALIDATORS).for_each(|other| net.set(other, Honest));
    assert_eq!(
        net.client.only(ValidatorId(0)).submit(&payment, None).await.unwrap().id(),
        payment.content.id
    );
}

#[tokio::test]
async fn a_name_gets_the_first_receipt_only_for_the_same_contents() {
    let net = Fakes::start(&[]);
    let first = net.client.submit(&net.payment(5, name(0)), None).await.unwrap();
    assert_eq!(net.client.submit(&net.payment(5, name(0)), None).await.unwrap().id(), first.id());
    net.set(0, Replays);
    let other_job = name(0).map(|name| Name { job: [8; 16], ..name });
    for (name, cause) in [(name(0), Cause::Overtaken), (other_job, Cause::Conflict)] {
        assert!(net.client.submit(&net.payment(6, name), None).await.unwrap_err().is_refusal(cause));
    }
}

#[tokio::test]
async fn a_receipt_answers_a_rerun_of_its_name_at_any_age() {
    let net = Fakes::start(&[]);
    let payment = net.payment(5, name(0));
    let first = net.client.submit(&payment, None).await.unwrap();
    let later = |span| Content {
        id: SubmissionId::new(first.header().time + span, &[1; 10]),
        ..payment.content.clone()
    };
    assert!(first.is_for(&later(std::time::Duration::from_secs(9 * 24 * 3600))));
    assert!(!first.is_for(&Content { name: None, ..later(std::time::Duration::ZERO) }));
}

#[tokio::test]
async fn later_submissions_avoid_a_frozen_validator_until_it_recovers() {
    let net = Fakes::start(&[Frozen]);
    let pay = async || net.client.submit(&net.payment(1, None), None).await.unwrap().validator;
    for _ in 0..200 {
        assert_ne!(pay().await, ValidatorId(0));
    }
    assert!(net.received()[0] < 100, "{:?}", net.received());
    net.set(0, Honest);
    let returns = async { while pay().await != ValidatorId(0) {} };
    tokio::time::timeout(Duration::from_secs(60), returns).await.unwrap();
}

#[tokio::test]
async fn all_that_wait_on_a_silent_validator_move_although_the_network_is_stalled() {
    assert_all_leave_a_silent_validator(&Fakes::start(&[]), FallsSilent).await;
}

#[tokio::test]
async fn all_that_wait_on_a_silent_validator_move_although_an_outage_has_left_the_others_suspects() {
    assert_all_leave_a_silent_validator(&after_an_outage().await, FallsSilent).await;
}

#[tokio::test(start_paused = true)]
async fn all_leave_a_validator_that_is_frozen_before_its_first_pulse() {
    tick_while_idle();
    assert_all_leave_a_silent_validator(&Fakes::start(&[]), Frozen).await;
}

#[tokio::test(start_paused = true)]
async fn a_frozen_validator_is_left_without_waiting_for_a_payment_to_be_late() {
    // No payment is hedged before 250 ms.
    const BEFORE_ANY_HEDGE: Duration = Duration::from_millis(249);
    tick_while_idle();
    for net in [Fakes::start(&[]), after_an_outage().await] {
        net.set(0, AnswersOnce);
        let pay = async || net.client.submit(&net.payment(1, None), None).await.unwrap().validator;
        assert_eq!(pay().await, ValidatorId(0));
        assert_ne!(tokio::time::timeout(BEFORE_ANY_HEDGE, pay()).await.unwrap(), ValidatorId(0));
    }
}

#[tokio::test(start_paused = true)]
async fn an_offer_gets_the_answer_of_a_validator_that_was_silent_for_a_while() {
    tick_while_idle();
    let net = Fakes::start(&[Stalled; VALIDATORS]);
    net.set(0, HoldsBack);
    let client = net.client.with_timeout(Duration::from_secs(15));
    client.offer(&net.payment(1, None), ValidatorId(0)).await.unwrap();
}

/// All are honest again, but the client still suspects all but validator 0.
async fn after_an_outage() -> Fakes {
    let net = Fakes::start(&[Down; VALIDATORS]);
    let fail = async |other| net.hasty().only(ValidatorId(other)).submit(&net.payment(1, None), None).await;
    assert!(join_all((1..VALIDATORS as u16).map(fail)).await.iter().all(Result::is_err));
    (0..VALIDATORS).for_each(|validator| net.set(validator, Honest));
    net
}

async fn assert_all_leave_a_silent_validator(net: &Fakes, silent: Conduct) {
    // Tokens would allow fewer copies than this before the timeout.
    const SUBMISSIONS: usize = 5000;
    net.set(0, silent);
    (1..VALIDATORS).for_each(|other| net.set(other, Stalled));
    let (client, payment) = (net.client.with_timeout(Duration::from_secs(15)), net.payment(1, None));
    let all_moved = async {
        while net.received()[1..].iter().all(|&received| received < SUBMISSIONS) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = all_moved => {}
        _ = join_all((0..SUBMISSIONS).map(|_| client.submit(&payment, None))) => panic!("some have not moved: {:?}", net.received()),
    }
}

#[tokio::test]
async fn a_network_that_is_stalled_or_busy_everywhere_gets_few_copies() {
    const SUBMISSIONS: usize = 10_000;
    for conduct in [Frozen, Stalled, Refuses(Cause::Busy)] {
        let net = Fakes::start(&[conduct; VALIDATORS]);
        let (client, payment) = (net.hasty(), net.payment(1, None));
        let results = join_all((0..SUBMISSIONS).map(|_| client.submit(&payment, None))).await;
        let count =
            |is_it: fn(&Error) -> bool| results.iter().filter(|end| end.as_ref().is_err_and(is_it)).count();
        let (unknown, unsent) = (
            count(|end| matches!(end, Error::Unknown { .. })),
            count(|end| matches!(end, Error::Unavailable { .. })),
        );
        assert_eq!((unknown as u64, unknown + unsent), (client.sent().first, SUBMISSIONS), "{conduct:?}");
        assert!(
            net.received().iter().sum::<usize>() < SUBMISSIONS + 100,
            "{conduct:?}: {:?}",
            net.received()
        );
    }
}

/// For a payment of 1. The receipt of bytes that have been sent before takes witnesses.
async fn assert_settles_when_sent_again(net: &Fakes, payment: &Submission, prefer: Option<ValidatorId>) {
    net.let_all_attest();
    let receipt = net.client.submit(payment, prefer).await.unwrap();
    assert_eq!((receipt.id(), receipt.outcomes()), (payment.content.id, &[Outcome::Settled][..]));
    assert_eq!(net.chain.lock().balance(0), TEST.opening_balance - 1);
}

#[tokio::test]
async fn new_submissions_wait_behind_many_that_the_network_turned_away_but_not_behind_stuck_ones() {
    const OLD: usize = 26_000;
    for (cause, holds_back) in [(Cause::Busy, true), (Cause::Full, false), (Cause::Early, false)] {
        let net = Fakes::start(&[Refuses(cause); VALIDATORS]);
        let (patient, payment) = (net.client.with_timeout(Duration::from_secs(600)), net.payment(1, None));
        let mut old = JoinSet::new();
        for (client, payment) in std::iter::repeat_n((patient, payment.clone()), OLD) {
            old.spawn(async move { client.submit(&payment, None).await });
        }
        // A validator that says `busy` is not sent the rest.
        while net.received()[0] < if holds_back { 1 } else { OLD } {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        // Its refusal follows theirs on the same stream.
        let alone = net.hasty().only(ValidatorId(0));
        while !matches!(alone.submit(&payment, None).await, Err(Error::Unknown { last: Some(_), .. })) {}
        let error = net.hasty().submit(&payment, None).await.unwrap_err();
        assert_eq!(matches!(error, Error::Unavailable { .. }), holds_back, "{cause:?}: {error}");
        old.shutdown().await;
        net.set(0, Honest);
        assert_settles_when_sent_again(&net, &payment, None).await;
    }
}

#[tokio::test(start_paused = true)]
async fn holds_that_wait_for_the_clocks_hold_up_no_transfer() {
    tick_while_idle();
    let net = Fakes::start(&[AwaitsClocks; VALIDATORS]);
    let hold = net.payment(0, None);
    let transfer = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        net.hasty().submit(&net.payment(1, None), None).await
    };
    tokio::select! {
        _ = join_all((0..2_000).map(|_| net.client.submit(&hold, None))) => panic!("nobody takes these"),
        paid = transfer => assert_eq!(paid.unwrap().validator, ValidatorId(0)),
    }
}

#[tokio::test(start_paused = true)]
async fn a_part_that_waits_for_those_before_ends_at_its_timeout() {
    tick_while_idle();
    let net = Fakes::start(&[Frozen; VALIDATORS]);
    let (first, second) = (net.payment(1, name(0)), net.payment(2, name(1)));
    let hasty = net.client.with_timeout(Duration::from_secs(1));
    tokio::select! {
        biased;
        end = net.client.submit(&first, None) => panic!("the second part has outlasted the first: {end:?}"),
        end = hasty.submit(&second, None) => assert!(matches!(end, Err(Error::Unknown { .. })), "{end:?}"),
    }
}

#[tokio::test]
async fn full_parts_settle_in_order_when_their_validator_fails_midway() {
    for conduct in [Frozen, Down, Refuses(Cause::Busy), Replays] {
        let (net, key) = (Fakes::start(&[]), TEST.key(TestKey::Account(AccountId(0))));
        let lines = vec![
            net.payment(0, None).content.lines().next().unwrap().transfer.clone();
            limits::SUBMISSION_TRANSFERS_MAX
        ];
        let parts: Vec<_> = (0..6)
            .map(|part| {
                net.client.sign_under(
                    net.client.terms(),
                    &key,
                    name(part * 2000),
                    Action::Transfers(lines.clone()),
                )
            })
            .collect();
        let mut heights = Vec::new();
        let confirmed = |receipt: switchyard_client::Confirmation| {
            heights.push(receipt.height());
            if heights.len() == 2 {
                net.set(0, conduct);
            }
        };
        net.client.submit_in_order(&parts, None, confirmed).await.unwrap();
        assert!(heights.len() == 6 && heights.is_sorted(), "{conduct:?}: {heights:?}");
    }
}

#[tokio::test]
async fn parts_settle_in_order_when_their_validator_fails_midway() {
    for conduct in [Frozen, Down, Refuses(Cause::Busy), Replays] {
        let net = Fakes::start(&[]);
        let parts: Vec<_> = (0..20).map(|part| net.payment(1, name(part))).collect();
        net.client.submit_in_order(&parts[..5], None, drop).await.unwrap();
        net.set(0, conduct);
        let mut heights = Vec::new();
        net.client.submit_in_order(&parts, None, |receipt| heights.push(receipt.height())).await.unwrap();
        assert!(heights.len() == 20 && heights.is_sorted(), "{conduct:?}: {heights:?}");
        assert_eq!(net.chain.lock().balance(0), TEST.opening_balance - 20);
    }
}

#[tokio::test(start_paused = true)]
async fn a_part_that_has_signed_no_order_does_not_go_ahead_of_the_one_before() {
    tick_while_idle();
    let net = Fakes::start(&[Stalled]);
    let client = net.hasty().only(ValidatorId(0));
    for (names, received) in [([None, None], 1), ([name(0), name(1)], 1 + 2)] {
        assert!(client.submit_in_order(&names.map(|name| net.payment(1, name)), None, drop).await.is_err());
        assert_eq!(net.received()[0], received);
    }
}

#[tokio::test]
async fn liars_that_settle_a_payment_and_call_it_expired_do_not_have_it_signed_anew() {
    let net = Fakes::start(&[SettlesAndRefuses(Cause::Expired); LIARS_MAX]);
    let (stored, keep) = ([net.payment(5, None)], |_: &Submission| panic!("it was signed anew"));
    let paid =
        net.client.pay_unnamed(&TEST, net.client.terms(), &stored[0].content.action, &stored, keep).await;
    assert_eq!(paid.unwrap().id(), stored[0].content.id);
}

#[tokio::test]
async fn a_client_that_is_full_sends_nothing_more_until_it_has_room() {
    let net = Fakes::start(&[Frozen; VALIDATORS]);
    let (patient, payment) = (net.client.with_timeout(Duration::from_secs(600)), net.payment(1, None));
    let mut in_flight: Vec<_> =
        (0..IN_FLIGHT_MAX).map(|_| Box::pin(unconstrained(patient.submit(&payment, None)))).collect();
    assert!(in_flight.iter_mut().all(|submission| submission.now_or_never().is_none()));
    assert!(matches!(net.hasty().submit(&payment, None).await, Err(Error::Unavailable { .. })));
    drop(in_flight);
    net.set(6, Honest);
    assert_settles_when_sent_again(&net, &payment, Some(ValidatorId(6))).await;
}

#[tokio::test]
async fn one_validators_receipt_outranks_all_the_others_word_that_it_is_pruned() {
    for holder in 0..VALIDATORS {
        let net = Fakes::start(&[]);
        let first = net.client.submit(&net.payment(5, name(0)), None).await.unwrap();
        (0..VALIDATORS)
            .filter(|other| *other != holder)
            .for_each(|other| net.set(other, Refuses(Cause::Used)));
        assert_eq!(net.client.submit(&net.payment(5, name(0)), None).await.unwrap().id(), first.id());
        net.set(holder, Down);
        assert!(net.client.submit(&net.payment(5, name(0)), None).await.unwrap_err().is_refusal(Cause::Used));
    }
}

#[tokio::test]
async fn a_stream_that_answers_more_than_was_sent_is_left() {
    let net = Fakes::start(&[Floods]);
    assert_ne!(net.client.submit(&net.payment(5, None), None).await.unwrap().validator, ValidatorId(0));
}

#[tokio::test]
async fn a_refusal_that_a_new_key_or_account_would_undo_is_not_final() {
    for cause in [Cause::Unauthorised, Cause::UnknownPayer] {
        let net = Fakes::start(&[Refuses(cause); VALIDATORS]);
        for client in [net.client.clone(), net.client.only(ValidatorId(0))] {
            let error = client.submit(&net.payment(5, None), None).await.unwrap_err();
            assert!(
                matches!(error, Error::Unknown { .. }) && error.refusal_for_now() == Some(cause),
                "{error:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_validator_that_keeps_its_connection_busy_with_a_file_leaves_time_to_ask_another() {
    let net = Fakes::start(&[Murmurs]);
    let transfers = vec![net.payment(1, None).content.lines().next().unwrap().transfer.clone(); 2000];
    let part = net.client.sign_under(
        net.client.terms(),
        &TEST.key(TestKey::Account(AccountId(0))),
        name(0),
        Action::Transfers(transfers),
    );
    let client = net.client.with_timeout(Duration::from_secs(6));
    // The client's own bytes would excuse the liar for longer than this.
    let paid =
        tokio::time::timeout(Duration::from_secs(15), client.submit_in_order(&[part], None, drop)).await;
    paid.unwrap().unwrap();
}

#[tokio::test]
async fn a_refusal_for_now_is_final_once_its_submission_has_expired() {
    let net = Fakes::start(&[Refuses(Cause::Unauthorised); VALIDATORS]);
    let payment = net.payment(5, None);
    net.client.submit(&payment, None).await.unwrap_err();
    (0..VALIDATORS).for_each(|validator| net.set(validator, Refuses(Cause::Expired)));
    assert!(net.client.submit(&payment, None).await.unwrap_err().is_refusal(Cause::Unauthorised));
}
