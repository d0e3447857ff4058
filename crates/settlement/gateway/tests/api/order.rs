//! A submission that signs what it comes after is included after that, whatever order validators give them.

use std::time::Duration;

use switchyard_api::*;
use switchyard_engine::DropReason;
use switchyard_types::*;

use crate::chain::*;
use crate::validator::{fresh_at, *};

fn after(chain: &Chain, before: &Submission, payment: &Submission) -> Submission {
    let after = Some(After { scope: before.content.scope(), id: before.content.id });
    chain.under(Terms { after, ..payment.content.terms }, payment)
}

/// One payment from each of `payers`, each after the one before.
fn series(chain: &mut Chain, payers: &[u32]) -> Vec<Submission> {
    let mut payments: Vec<_> = payers.iter().map(|payer| chain.pay(*payer, 3, 0)).collect();
    for next in 1..payments.len() {
        payments[next] = after(chain, &payments[next - 1], &payments[next]);
    }
    payments
}

fn assert_in_order(answers: &[Result<Inclusion, Cause>]) {
    let places = answers.iter().map(|answer| answer.as_ref().map(|its| (its.height, its.position)).unwrap());
    assert!(places.is_sorted(), "{answers:?}");
}

async fn batch_each(validator: &mut Validator, stream: &Stream, submissions: &[Submission]) -> Vec<Batch> {
    let mut batches = Vec::new();
    for one in submissions.chunks(1) {
        stream.send(one);
        batches.push(validator.next_batch().await);
    }
    batches
}

#[tokio::test]
async fn a_pipeline_that_a_leader_reverses_is_batched_again_whole_and_in_order() {
    let mut validator = Validator::new();
    let by_offsets =
        (0..8).map(|line| validator.chain.pay_all(name_from("file", line), vec![transfer(1, 2, 1)]));
    for payments in [by_offsets.collect(), series(&mut validator.chain, &[1, 2, 4, 1, 5, 6, 7, 8])] {
        let mut stream = validator.stream().await;
        let batches = batch_each(&mut validator, &stream, &payments).await;
        validator.commit(vec![batches.into_iter().rev().collect()]).await;
        let again = validator.next_batch().await;
        assert_eq!(again, batch(&payments[1..]));
        validator.commit(vec![vec![again]]).await;
        assert_in_order(&stream.answers(8).await);
    }
}

#[tokio::test]
async fn a_liars_copy_does_not_pass_a_batch_that_is_slow_and_nothing_is_batched_again_before_that_commits() {
    let mut validator = Validator::new();
    let (payments, mut stream) = (series(&mut validator.chain, &[1, 2]), validator.stream().await);
    let batches = batch_each(&mut validator, &stream, &payments).await;
    let liars = batch(&[payments[1].clone(), validator.chain.pay(9, 3, 1)]);
    validator.commit(vec![vec![liars, batches[1].clone()]]).await;
    // This outlasts the wait for something that the validator has not seen.
    assert!(tokio::time::timeout(Duration::from_secs(3), validator.inputs.recv()).await.is_err());
    validator.commit(vec![vec![batches[0].clone()]]).await;
    assert_in_order(&validator.run(stream.answers(2)).await);
}

#[tokio::test]
async fn what_it_comes_after_may_come_through_another_validator() {
    let mut validator = Validator::new();
    for has_room in [true, false] {
        let (payments, mut stream) = (series(&mut validator.chain, &[1, 2]), validator.stream().await);
        let own = batch_each(&mut validator, &stream, &payments[1..]).await;
        validator.gateway.set_intake(if has_room { Ok(ROOM) } else { Err(DropReason::Busy) });
        validator.commit(vec![own, vec![batch(&payments[..1])]]).await;
        let answer = validator.run(stream.answers(1)).await.remove(0);
        // Others have seen it, so `busy` would promise too much.
        assert_eq!(answer.err(), (!has_room).then_some(Cause::OutcomeUnknown));
    }
}

#[tokio::test]
async fn a_payment_that_looked_like_junk_keeps_its_place() {
    let mut validator = Validator::new();
    let payments = series(&mut validator.chain, &[0, TEST.accounts, 1, 2]);
    let opening = validator.chain.order(MemberOrder::OpenAccount { key: payments[1].key });
    let mut stream = validator.stream().await;
    stream.send(&payments[..3]);
    let (first, token) = (validator.next_batch().await, validator.next_read().await);
    stream.send(&payments[3..]);
    validator.commit(vec![vec![first, batch(&[opening])]]).await;
    validator.gateway.read_settled(token, fresh_at(Height(1)));
    assert_in_order(&validator.run(stream.answers(4)).await);
}

/// The engine is slow to order, and quick to say that its state is fresh.
#[tokio::test]
async fn a_payment_is_not_judged_before_the_order_that_opens_its_account() {
    let mut validator = Validator::new();
    let [payment, junk] = [0, 1].map(|new| validator.chain.pay(TEST.accounts + new, 2, 0));
    let opening = validator.chain.order(MemberOrder::OpenAccount { key: payment.key });
    let payment = after(&validator.chain, &opening, &payment);
    let (mut stream, mut other) = (validator.stream().await, validator.stream().await);
    stream.send(&[opening, payment]);
    let first = validator.next_batch().await;
    other.send(&[junk]);
    assert_eq!(validator.run(other.answers(1)).await, [Err(Cause::UnknownPayer)]);
    validator.commit(vec![vec![first]]).await;
    assert_in_order(&validator.run(stream.answers(2)).await);
}

#[tokio::test]
async fn a_retry_without_a_first_try_is_not_ordered_again_and_again_because_what_it_comes_after_is_final() {
    let mut validator = Validator::new();
    let first = validator.chain.pay(1, 2, 1);
    validator.submit(&first).await.unwrap();
    let retry = validator.chain.pay_all(name("invoice+refused"), vec![transfer(1, 2, 1)]);
    let retry = after(&validator.chain, &first, &retry);
    let follower = validator.chain.pay(4, 2, 1);
    let (follower, mut stream) = (after(&validator.chain, &retry, &follower), validator.stream().await);

    stream.send(&[retry, follower]);

    assert_eq!(validator.run(stream.answers(2)).await, [Err(Cause::OutOfOrder), Err(Cause::OutOfOrder)]);
    // Each is ordered at most twice.
    assert!(validator.chain.tip().height <= Height(5), "{}", validator.chain.tip().height);
}
