//! A validator that has pruned its history says so, and never takes a gap for an absence.

use std::time::Duration;

use switchyard_api::*;
use switchyard_replica::Settings;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::*;

use crate::chain::*;
use crate::names::query;
use crate::reads::{accounts, by_id};
use crate::validator::*;

const SECOND: Duration = Duration::from_secs(1);

/// A validator that has pruned the first part of two submissions' window: one settled there, one never sent.
fn pruned() -> (Validator, Submission, Submission) {
    let mut chain = Chain::with(Settings {
        segment_bytes: 4 << 10,
        snapshot_period: 5 * SECOND,
        snapshot_every_transfers: 1,
        retain: Some(40 * SECOND),
        ..Settings::default()
    });
    let (settled, unsent) = (chain.pay(1, 2, 5), chain.pay(1, 2, 5));
    chain.commit(vec![vec![batch(std::slice::from_ref(&settled))]]);
    for second in 1..=90 {
        chain.now = START + second * SECOND;
        let other = chain.pay(3, 4, 1);
        chain.commit(vec![vec![batch(&[other])]]);
        for _ in 0..20 {
            chain.replica.chores.run(Time(0) + second * SECOND).unwrap();
        }
    }
    let history = chain.replica.reader.history();
    let oldest = history.header(history.oldest()).unwrap();
    assert!(oldest.height > Height(1) && oldest.time < START + ID_LATE_MAX, "{oldest:?}");
    (Validator::start_on(chain, "127.0.0.1:0", None).unwrap(), settled, unsent)
}

#[tokio::test]
async fn a_late_submission_whose_window_is_partly_pruned_is_unknown_and_not_expired() {
    let (mut validator, settled, unsent) = pruned();
    assert_eq!(cause(validator.submit(&settled).await), Cause::OutcomeUnknown);
    assert_eq!(cause(validator.submit(&unsent).await), Cause::OutcomeUnknown);

    let within_history = validator.chain.pay(1, 2, 5);
    validator.chain.now = validator.chain.now + 2 * ID_LATE_MAX;
    assert_eq!(cause(validator.submit(&within_history).await), Cause::Expired);
}

#[tokio::test]
async fn an_earlier_generation_is_unknown_where_its_window_is_pruned_and_a_superseded_one_has_expired() {
    let (mut validator, settled, unsent) = pruned();
    let given_up = Generation(Digest([9; 32]));
    validator.recover(&[given_up]).await;
    assert_eq!(cause(validator.submit(&settled).await), Cause::OutcomeUnknown);
    assert_eq!(cause(validator.submit(&unsent).await), Cause::OutcomeUnknown);
    let elsewhere = validator.chain.under(Terms::of(given_up), &unsent);
    assert_eq!(cause(validator.submit(&elsewhere).await), Cause::Expired);
}

#[tokio::test]
async fn a_late_submission_whose_name_is_free_has_expired_although_its_window_is_pruned() {
    let (mut validator, _, unsent) = pruned();
    let name = Some(Name::of_job("invoice", &unsent.content.action));
    let named = validator.chain.sign(&account_key(1), Content { name, ..unsent.content });
    assert_eq!(cause(validator.submit(&named).await), Cause::Expired);
}

#[tokio::test]
async fn pruned_receipts_blocks_and_balances_are_pruned_and_not_missing() {
    let (mut validator, settled, unsent) = pruned();
    let mut api = validator.api();
    for submission in [settled, unsent] {
        assert_eq!(cause(validator.run(api.get_receipt(by_id(&submission))).await), Cause::Pruned);
    }
    assert_eq!(cause(api.get_block(BlockRequest { height: 1 }).await), Cause::Pruned);
    assert_eq!(cause(api.get_accounts(accounts(&[1], Some(1))).await), Cause::Pruned);
}

/// The ledger knows only first actors, so the gap may hold an accept that the account has paid.
#[tokio::test]
async fn an_id_is_not_called_pending_if_its_open_window_has_a_gap() {
    let (mut validator, ..) = pruned();
    let (mut api, history) = (validator.api(), validator.chain.replica.reader.history().clone());
    let (oldest, newest) = (history.header(history.oldest()).unwrap().time, history.tip().time);
    assert!(newest <= oldest + ID_LATE_MAX);
    for (time, is_pending) in [(oldest, false), (newest, true)] {
        let ids = SubmissionId::new(time, &[7; 10]).0.to_vec().into();
        let request = OutcomesRequest { accounts: vec![1], ids, ..OutcomesRequest::default() };
        let reply = validator.run(api.get_outcomes(request)).await.unwrap().into_inner();
        assert_eq!(reply.findings, [Finding { pending: is_pending, ..Finding::default() }]);
    }
}

/// A release build aborts on a panic. Here one would break the call off, or be reported as a stop.
#[tokio::test]
async fn no_number_in_a_request_makes_a_validator_panic() {
    fn assert_orderly<T>(result: Result<T, tonic::Status>, number: u64) {
        let refusal = result.err().map(|status| Refusal::from_status(&status).ok_or(status).unwrap());
        assert!(refusal.is_none_or(|refusal| !refusal.detail.contains("stopping")), "{number}");
    }
    let (mut validator, ..) = pruned();
    let (mut api, tip) = (validator.api(), validator.chain.tip().height.0);
    let oldest = validator.chain.replica.reader.history().oldest().0;
    let numbers = [0, 1, 2, oldest - 1, oldest, oldest + 1, tip, tip + 1, 1 << 16, u32::MAX.into(), u64::MAX];
    let calls = async {
        for (number, small) in numbers.map(|number| (number, number as u32)) {
            assert_orderly(api.get_block(BlockRequest { height: number }).await, number);
            assert_orderly(api.get_accounts(accounts(&[small, 1], Some(number))).await, number);
            assert_orderly(api.get_accounts(accounts(&[1], Some(number))).await, number);
            assert_orderly(
                api.get_handoffs(HandoffsRequest { known_epoch: number, ..Default::default() }).await,
                number,
            );
            assert_orderly(
                api.get_height_at(HeightAtRequest { time_us: number, close: false }).await,
                number,
            );
            let id = receipt_request::Lookup::Id([number.to_be_bytes(); 2].concat().into());
            for lookup in [id, receipt_request::Lookup::Name("x".repeat(small as usize % 1000))] {
                let (scope, lookup) = (Some(receipt_request::Scope::Member(small)), Some(lookup));
                let request =
                    ReceiptRequest { scope, lookup, part: small % 2, line: small, known_epoch: number };
                assert_orderly(api.get_receipt(request).await, number);
            }
            let (name, job) = ("x".repeat(small as usize % 1000), vec![0; small as usize % 17].into());
            for query in [query(1, small), NameQuery { name, job, ..query(small, small) }] {
                assert_orderly(api.get_names(NamesRequest { queries: vec![query] }).await, number);
            }
            for until in [0, number.min(tip), tip] {
                let span = Span { from_height: number, until_height: Some(until), ..Span::default() };
                let blocks = async { api.follow_blocks(span.clone()).await?.into_inner().message().await };
                assert_orderly(blocks.await, number);
                let commits = async { api.follow_commits(span.clone()).await?.into_inner().message().await };
                assert_orderly(commits.await, number);
                for holder in
                    [movements_request::Holder::Account(small), movements_request::Holder::Member(small)]
                {
                    let request = MovementsRequest {
                        without_movements: false,
                        span: Some(span.clone()),
                        holder: Some(holder),
                        with_proofs: true,
                    };
                    assert_orderly(api.get_movements_digest(request.clone()).await, number);
                    let movements =
                        async { api.follow_movements(request).await?.into_inner().message().await };
                    assert_orderly(movements.await, number);
                }
            }
        }
    };
    validator.run(calls).await;
}
