//! A client that has been running hears of a recovery from its other addresses.

use std::time::Duration;

use switchyard_types::*;

use crate::clock::tick_while_idle;
use crate::fake::Conduct::*;
use crate::fake::Fakes;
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

/// Whether a read is answered from the chain that was given up.
async fn is_misled(net: &Fakes) -> bool {
    let read = net.client.latest_account(AccountId(0), switchyard_client::Proofs::Skipped).await;
    read.is_ok() && net.client.epochs().newest_recovery().is_none()
}

#[tokio::test(start_paused = true)]
async fn a_near_quorum_of_old_machines_does_not_hide_a_distant_new_one() {
    tick_while_idle();
    let net = three_blocks(&[MissedRecovery; 6]);
    net.move_away(6, Duration::from_millis(500));
    net.chain.lock().give_up_all();
    assert!(!is_misled(&net).await);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_idle_waits_for_paused_machines_to_which_it_is_still_connected() {
    tick_while_idle();
    let net = three_blocks(&[MissedRecovery]);
    net.client.latest_header().await.unwrap();
    net.chain.lock().give_up_all();
    tokio::time::sleep(Duration::from_secs(6)).await;
    (1..7).for_each(|new| net.move_away(new, Duration::from_secs(2)));
    assert!(!is_misled(&net).await);
}

#[tokio::test(start_paused = true)]
async fn an_address_is_waited_for_again_once_its_silence_has_ended() {
    tick_while_idle();
    let net = three_blocks(&[&[MissedRecovery; 6][..], &[Distant]].concat());
    net.move_away(6, Duration::from_secs(2));
    net.client.latest_header().await.unwrap();
    net.move_away(6, Duration::from_millis(200));
    tokio::time::sleep(Duration::from_secs(6)).await;
    net.set(6, Honest);
    net.chain.lock().give_up_all();
    assert!(!is_misled(&net).await);
}

#[tokio::test(start_paused = true)]
async fn an_idle_client_goes_on_listening_to_a_silent_address() {
    tick_while_idle();
    let net = three_blocks(&[MissedRecovery; 6]);
    net.move_away(6, Duration::from_secs(40));
    net.client.latest_header().await.unwrap();
    net.chain.lock().give_up_all();
    for _ in 0..40 {
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(!is_misled(&net).await);
}

/// A known issue. Otherwise every answer would have to wait for the most distant validator.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the last look still covers the answer")]
async fn known_bug_a_running_client_believes_old_machines_until_its_next_look() {
    tick_while_idle();
    let net = three_blocks(&[MissedRecovery; 6]);
    net.move_away(6, Duration::from_millis(500));
    net.client.latest_header().await.unwrap();
    net.chain.lock().give_up_all();
    assert!(!is_misled(&net).await, "the last look still covers the answer");
}

/// A known issue, for the same reason. Only the distant validator knows of the change.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has missed [true, true]")]
async fn known_bug_a_running_client_misses_a_retirement_or_a_new_key_until_its_next_look() {
    tick_while_idle();
    let changes: [fn(&mut EpochConfig); 2] = [
        |next| next.retire(ValidatorId(0)),
        |next| next.validators[0] = SecretKey::from_seed(&[9; 32]).public_key(),
    ];
    let mut missed = Vec::new();
    for change in changes {
        let net = three_blocks(&[MissedRecovery; 6]);
        net.move_away(6, Duration::from_millis(500));
        net.client.latest_header().await.unwrap();
        let handoff = net.chain.lock().handoff(change);
        net.chain.lock().recovery = Some(handoff);
        let read = net.client.latest_account(AccountId(0), switchyard_client::Proofs::Skipped).await;
        missed.push(read.is_ok() && net.client.epochs().handoffs().is_empty());
    }
    assert!(missed == [false; 2], "it has missed {missed:?}");
}

/// A known issue. The silent ones may be paused machines that know of a recovery.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one validator within reach is not enough")]
async fn known_bug_a_first_call_with_a_short_timeout_fails_beside_silent_addresses() {
    tick_while_idle();
    let net = three_blocks(&[Frozen; 6]);
    net.let_all_attest();
    (0..6).for_each(|silent| net.move_away(silent, Duration::from_secs(3600)));
    let client = net.client.starting_at(ValidatorId(6)).unwrap().with_timeout(Duration::from_secs(5));
    let end = client.latest_header().await;
    let has_waited_in_vain =
        end.as_ref().is_err_and(|error| error.to_string().contains("accept a connection"));
    assert!(!has_waited_in_vain, "one validator within reach is not enough");
    end.unwrap();
}

/// A known issue. The client hears just what it would if one validator were down, and nobody had recovered.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old machines are believed")]
async fn known_bug_a_client_that_hears_only_old_machines_believes_them() {
    tick_while_idle();
    let net = three_blocks(&[&[MissedRecovery; 6][..], &[Distant]].concat());
    net.move_away(6, Duration::from_secs(3600));
    net.chain.lock().give_up_all();
    assert!(!is_misled(&net).await, "the old machines are believed");
}

/// A known issue. Members 0 and 1 have retired, and member 2 is the one of the other five that may lie. The client hears
/// just what it would if nobody had retired, and four validators were out of its reach.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "two leavers and one liar are believed")]
async fn known_bug_a_client_that_hears_only_liars_takes_leavers_for_witnesses() {
    tick_while_idle();
    let mut conducts = [Distant; 7];
    conducts[..3].fill(SettlesAndRefuses(switchyard_api::Cause::Expired));
    let net = Fakes::start(&conducts);
    let answer = net.client.submit(&net.payment(5, None), None).await;
    let has_expired = answer.is_err_and(|error| error.is_refusal(switchyard_api::Cause::Expired));
    assert!(!has_expired, "two leavers and one liar are believed");
}
