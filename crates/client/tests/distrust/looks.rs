//! A client that has been running hears of a recovery from its other addresses.

use std::time::Duration;

use switchyard_types::*;

use crate::clock::tick_while_idle;
use crate::fake::Conduct::*;
use crate::reads::three_blocks;

#[tokio::test(start_paused = true)]
async fn a_running_client_does_not_stay_with_a_validator_that_has_missed_a_recovery() {
    tick_while_idle();
    let net = three_blocks(&[MissedRecovery]);
    let read = || net.client.latest_account(AccountId(0), switchyard_client::Proofs::Skipped);
    read().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    net.chain.lock().give_up_all();
    tokio::time::sleep(Duration::from_secs(5)).await;
    read().await.ok();
    assert!(net.client.epochs().newest_recovery().is_some());
}

#[tokio::test]
async fn a_call_may_have_an_endless_timeout() {
    let client = three_blocks(&[]).client.with_timeout(Duration::MAX);
    // A panic in a shared request leaves its callers waiting.
    let header = tokio::time::timeout(Duration::from_secs(60), client.latest_header()).await.unwrap();
    assert_eq!(header.unwrap().height, Height(3));
    client.block(Height(1)).await.unwrap();
}
