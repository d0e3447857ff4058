//! Bytes whose terms have lapsed get their receipt if the chain holds them, and are `expired` only if it surely does not.

use std::time::Duration;

use switchyard_api::*;
use switchyard_replica::Settings;
use switchyard_types::*;

use crate::chain::*;
use crate::names::{query, states};
use crate::validator::*;

/// Checks both at once, and again when the ledger has forgotten their ids. Neither is ordered again.
async fn assert_lapsed(validator: &mut Validator, settled: &Submission, unsent: &Submission) {
    for _ in 0..2 {
        let before = validator.chain.tip();
        assert_eq!(validator.submit(settled).await.unwrap().inclusion.entry.submission, *settled);
        assert_eq!(cause(validator.submit(unsent).await), Cause::Expired);
        assert_eq!(validator.chain.tip(), before);
        validator.chain.now = validator.chain.now + Duration::from_secs(3600);
        let other = validator.chain.pay(8, 9, 1);
        validator.submit(&other).await.unwrap();
    }
}

#[tokio::test]
async fn a_recovery_ends_what_is_in_flight_and_calls_nothing_unpaid_that_it_has_kept() {
    let mut validator = Validator::new();
    let [settled, in_flight] = [(); 2].map(|()| validator.chain.pay(1, 2, 5));
    let receipt = validator.submit(&settled).await.unwrap();
    let mut stream = validator.stream().await;
    stream.send(std::slice::from_ref(&in_flight));
    let own = validator.next_batch().await;
    validator.recover(&[]).await;
    assert_eq!(validator.commit(vec![vec![own]]).await.steps[0].execution.fates, [Fate::OtherGeneration]);
    assert_eq!(validator.run(stream.answers(1)).await, [Err(Cause::Expired)]);
    let signed_anew = validator.chain.under(validator.chain.epochs.current().config.terms(), &settled);
    assert_eq!(validator.submit(&signed_anew).await.unwrap(), receipt);
    assert_lapsed(&mut validator, &settled, &in_flight).await;
}

#[tokio::test]
async fn the_bytes_and_the_names_of_version_2_keep_their_receipts_after_the_upgrade() {
    let mut chain =
        Chain::founded(Genesis { version: 2, ..Genesis::clone(&Chain::new().genesis) }, Settings::default());
    let [settled, unsent] = [(); 2].map(|()| chain.pay(1, 2, 5));
    let old_name = Name { cut: Cut::Part(0), ..name("rent").unwrap() };
    let named = chain.pay_all(Some(old_name), vec![transfer(1, 2, 5)]);
    chain.commit(vec![vec![batch(&[settled.clone(), named.clone()])]]);
    chain.rules = Rules::Version3;
    assert!(chain.commit(vec![vec![batch(std::slice::from_ref(&unsent))]]).handoff().is_some());
    let mut validator = Validator::start_on(chain, "127.0.0.1:0", None).unwrap();
    assert_lapsed(&mut validator, &settled, &unsent).await;
    assert_lapsed(&mut validator, &named, &unsent).await;
    let [rerun, next] =
        [0, 1].map(|line| validator.chain.pay_all(name_from("rent", line), vec![transfer(1, 2, 5)]));
    assert_eq!(validator.submit(&rerun).await.unwrap().inclusion.entry.submission, named);
    assert_eq!(cause(validator.submit(&next).await), Cause::Overtaken);

    // The old names are not imported yet. No block could include this, so the gateway must stop it.
    let (new, before) =
        (validator.chain.pay_all(name("new"), vec![transfer(1, 2, 5)]), validator.chain.tip());
    assert_eq!(cause(validator.submit(&new).await), Cause::HistoryUnknown);
    assert_eq!(validator.chain.tip(), before);
    let states = states(&mut validator, vec![query(1, 0), query(2, 0)]).await;
    assert!(
        matches!(&states[..], [NameState::Closed(closed), NameState::HistoryUnknown] if closed.parts.len() == 1)
    );
}

/// Its signer may know of a recovery that has given up this validator's block.
#[tokio::test]
async fn a_generation_that_the_validator_does_not_know_gets_neither_a_denial_nor_a_receipt() {
    let mut validator = Validator::new();
    let [settled, unsent] = [(); 2].map(|()| validator.chain.pay(1, 2, 5));
    validator.submit(&settled).await.unwrap();
    for payment in [settled, unsent] {
        let ahead = validator.chain.under(Terms::of(Generation(Digest([9; 32]))), &payment);
        assert_eq!(cause(validator.submit(&ahead).await), Cause::Behind);
    }
}

#[tokio::test]
async fn a_raised_fence_ends_what_signs_a_lower_one() {
    let mut validator = Validator::new();
    let [settled, unsent, newer] = [0, 0, 2].map(|fence| {
        let payment = validator.chain.pay(1, 2, 5);
        validator.chain.under(Terms { fence: Some(fence), ..payment.content.terms }, &payment)
    });
    let raise = Action::Account { account: AccountId(1), order: AccountOrder::RaiseFence { number: 2 } };
    let all = [settled.clone(), validator.chain.act(None, raise), unsent.clone(), newer];
    let commit = validator.commit(vec![vec![batch(&all)]]).await;
    assert_eq!(
        commit.steps[0].execution.fates,
        [Fate::Included, Fate::Included, Fate::Fenced, Fate::Included]
    );
    assert_lapsed(&mut validator, &settled, &unsent).await;
}

#[tokio::test]
async fn only_a_certified_later_block_ends_a_deadline_however_long_the_network_has_stalled() {
    // By the validator's own clock, these deadlines passed decades ago.
    let chain = Chain::since(Timestamp(1_000_000_000_000_000), Settings::default());
    let not_after = Some(chain.now + Duration::from_secs(10));
    let mut validator = Validator::start_on(chain, "127.0.0.1:0", None).unwrap();
    let [prepared, missed] = [(); 2].map(|()| {
        let payment = validator.chain.pay(1, 2, 5);
        validator.chain.under(Terms { not_after, ..payment.content.terms }, &payment)
    });
    validator.chain.now = validator.chain.now + Duration::from_millis(9_990);
    assert_eq!(Some(validator.submit(&prepared).await.unwrap().finality.headers[0].time), not_after);

    // Nothing else is sent, so the payment itself must bring the later block about.
    let refusal = Refusal::from_status(&validator.submit(&missed).await.unwrap_err()).unwrap();
    assert_eq!((refusal.cause(), refusal.height), (Cause::Expired, 2));
    assert!(Some(validator.chain.tip().time) > not_after);
    assert_lapsed(&mut validator, &prepared, &missed).await;
}

#[tokio::test]
async fn a_rerun_is_no_conflict_under_any_other_terms() {
    let mut validator = Validator::new();
    let first = validator.chain.pay_all(name("rent"), vec![transfer(1, 2, 5)]);
    let receipt = validator.submit(&first).await.unwrap();
    validator.recover(&[]).await;
    let rerun = validator.chain.pay_all(name("rent"), vec![transfer(1, 2, 5)]);
    let after = Some(After { scope: Scope::Member(ValidatorId(0)), id: first.content.id });
    let terms = Terms { after, not_after: Some(Timestamp(u64::MAX)), fence: Some(7), ..rerun.content.terms };
    for payment in [first, rerun] {
        assert_eq!(validator.submit(&validator.chain.under(terms, &payment)).await.unwrap(), receipt);
    }
}

#[tokio::test]
async fn a_newer_format_is_not_called_malformed() {
    let mut validator = Validator::new();
    let mut bytes = encode(&validator.chain.pay(1, 2, 5));
    bytes[Submission::CONTENT_OFFSET + size_of::<SubmissionId>()] = 4;
    let answer = validator.api().submit(SubmitRequest { submission: bytes.into(), known_epoch: 0 }).await;
    let refusal = Refusal::from_status(&answer.unwrap_err()).unwrap();
    assert!(refusal.cause() == Cause::NewerFormat && refusal.detail.contains("upgrade"), "{refusal}");
}
