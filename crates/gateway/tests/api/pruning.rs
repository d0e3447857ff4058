//! A validator that has pruned its history says so, and never takes a gap for an absence.

use std::time::Duration;

use switchyard_api::*;
use switchyard_replica::Settings;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::*;

use crate::chain::*;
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
async fn pruned_receipts_blocks_and_balances_are_pruned_and_not_missing() {
    let (mut validator, settled, unsent) = pruned();
    let mut api = validator.api();
    for submission in [settled, unsent] {
        assert_eq!(cause(validator.run(api.get_receipt(by_id(&submission))).await), Cause::Pruned);
    }
    assert_eq!(cause(api.get_block(BlockRequest { height: 1 }).await), Cause::Pruned);
    assert_eq!(cause(api.get_accounts(accounts(&[1], Some(1))).await), Cause::Pruned);
}
