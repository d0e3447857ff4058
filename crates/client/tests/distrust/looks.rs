//! A client that has been running hears of a recovery from its other addresses.

use std::time::Duration;

use switchyard_client::Error;
use switchyard_types::*;

use crate::clock::tick_while_idle;
use crate::fake::Conduct::*;
use crate::fake::{Conduct, Fakes};
use crate::ledger::Chain;
use crate::reads::{add_three_blocks, three_blocks};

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

/// The recovery comes at any point between two looks of a busy client.
#[tokio::test(start_paused = true)]
async fn a_running_client_has_left_the_old_machines_once_a_recovery_is_called_done() {
    tick_while_idle();
    let step = Duration::from_millis(250);
    for steps_before in 0..14 {
        let net = three_blocks(&[MissedRecovery; 6]);
        net.move_away(6, Duration::from_millis(500));
        for _ in 0..=steps_before {
            net.client.latest_header().await.unwrap();
            tokio::time::sleep(step).await;
        }
        net.chain.lock().give_up_all();
        let done = tokio::time::Instant::now() + switchyard_client::RECOVERY_NOTICE;
        // Every other client is idle meanwhile.
        while steps_before % 2 == 0 && tokio::time::Instant::now() + 2 * step < done {
            is_misled(&net).await;
            tokio::time::sleep(step).await;
        }
        tokio::time::sleep_until(done).await;
        assert!(!is_misled(&net).await, "the last look still covers the answer");
    }
}

/// The only new machine answers first, and the recovery comes while the look waits for the paused old ones.
#[tokio::test(start_paused = true)]
async fn a_look_that_has_outlasted_a_recovery_covers_no_answer() {
    tick_while_idle();
    let net = three_blocks(&[MissedRecovery; 6]);
    net.client.latest_header().await.unwrap();
    tokio::time::sleep(Duration::from_secs(6)).await;
    (0..6).for_each(|old| net.move_away(old, Duration::from_secs(9)));
    let recover = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        net.chain.lock().give_up_all();
        (0..6).for_each(|old| net.move_away(old, Duration::ZERO));
    };
    let (is_misled, ()) = tokio::join!(is_misled(&net), recover);
    assert!(!is_misled, "a reply from before the recovery covers the answer");
}

/// A network of version 5 with three blocks, whose first validators behave as given.
fn in_version_5(conducts: &[Conduct]) -> Fakes {
    let net = Fakes::on(Chain::in_version(FormatVersion::V5), conducts);
    add_three_blocks(&net);
    net
}

pub fn change_the_epoch(net: &Fakes, change: fn(&mut EpochConfig)) {
    let handoff = net.chain.lock().handoff(change);
    net.client.epochs().extend(&handoff).unwrap();
    net.chain.lock().recovery = Some(handoff);
}

pub fn new_key(next: &mut EpochConfig, member: usize) {
    next.validators[member] = SecretKey::from_seed(&[9 + member as u8; 32]).public_key();
}

/// Only the distant validator knows of the change, as if thieves of the founding keys sat at the other addresses.
#[tokio::test(start_paused = true)]
async fn one_honest_validator_shows_a_new_client_a_retirement_or_a_new_key() {
    tick_while_idle();
    let changes: [fn(&mut EpochConfig); 2] = [|next| next.retire(ValidatorId(0)), |next| new_key(next, 0)];
    for change in changes {
        let net = three_blocks(&[MissedRecovery; 6]);
        net.move_away(6, Duration::from_millis(500));
        change_the_epoch(&net, change);
        net.client.latest_account(AccountId(0), switchyard_client::Proofs::Skipped).await.ok();
        assert!(!net.client.epochs().handoffs().is_empty(), "it still goes by the founding keys");
    }
}

/// The nearest validator hides the change, and the client's last look still covers its answers.
#[tokio::test(start_paused = true)]
async fn a_running_client_misses_no_retirement_and_no_new_key() {
    tick_while_idle();
    let changes: [fn(&mut EpochConfig); 2] = [|next| next.retire(ValidatorId(0)), |next| new_key(next, 0)];
    let mut missed = Vec::new();
    for change in changes {
        let net = in_version_5(&[]);
        (1..7).for_each(|honest| net.move_away(honest, Duration::from_millis(500)));
        let client = net.client.starting_at(ValidatorId(0)).unwrap();
        client.latest_header().await.unwrap();
        net.let_hide_the_handoff(0);
        change_the_epoch(&net, change);
        missed.push(client.latest_header().await.is_ok() && client.epochs().handoffs().is_empty());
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

/// No design can prevent it. The client hears just what it would if one validator were down, and nobody had recovered.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old machines are believed")]
async fn limit_a_client_that_hears_only_old_machines_believes_them() {
    tick_while_idle();
    let net = three_blocks(&[&[MissedRecovery; 6][..], &[Distant]].concat());
    net.move_away(6, Duration::from_secs(3600));
    net.chain.lock().give_up_all();
    assert!(!is_misled(&net).await, "the old machines are believed");
}

/// Members 0 and 1 have retired or have lost their keys to thieves, and member 2 is the one of the others that lies. They
/// pass on true attestations of the other four, which are out of the client's reach.
#[tokio::test(start_paused = true)]
async fn a_client_that_hears_only_liars_takes_no_leaver_and_no_thief_for_a_witness() {
    tick_while_idle();
    let changes: [fn(&mut EpochConfig); 2] = [
        |next| {
            next.retire(ValidatorId(0));
            new_key(next, 1);
        },
        |next| (0..2).for_each(|member| new_key(next, member)),
    ];
    for change in changes {
        let net = in_version_5(&[]);
        for validator in 0..3 {
            net.set(validator, SettlesAndRefuses(switchyard_api::Cause::Expired));
            net.let_hide_the_handoff(validator);
        }
        (3..7).for_each(|honest| net.cut_off(honest));
        change_the_epoch(&net, change);
        let answer = net.client.submit(&net.payment(5, None), None).await;
        assert!(
            matches!(answer, Err(Error::Unknown { .. })),
            "two leavers and one liar are believed: {answer:?}"
        );
    }
}

/// The same three have already been heard when an honest validator shows the new keys.
#[tokio::test(start_paused = true)]
async fn words_by_replaced_keys_count_for_nothing_once_a_client_learns_of_the_new_ones() {
    tick_while_idle();
    let net = in_version_5(&[]);
    net.client.latest_header().await.unwrap();
    for validator in 0..3 {
        net.set(validator, SettlesAndRefuses(switchyard_api::Cause::Expired));
        net.let_hide_the_handoff(validator);
    }
    (3..7).for_each(|honest| net.set(honest, Distant));
    change_the_epoch(&net, |next| (0..2).for_each(|member| new_key(next, member)));
    let answer = net.client.submit(&net.payment(5, None), None).await;
    assert!(net.client.epochs().current().epoch > EpochNumber(1), "it has not learnt of the keys");
    assert!(
        matches!(answer, Err(Error::Unknown { .. })),
        "two thieves and one liar are believed: {answer:?}"
    );
}

/// An era's id shows nothing of the handoff that began it, so thieves of five founding keys can give theirs the true one.
#[tokio::test(start_paused = true)]
async fn thieves_keep_no_client_by_copying_the_id_of_the_honest_era() {
    tick_while_idle();
    for is_new_client in [true, false] {
        let net = in_version_5(&[]);
        if !is_new_client {
            net.client.latest_header().await.unwrap();
            tokio::time::sleep(switchyard_client::RECOVERY_NOTICE).await;
        }
        let handoff = net.chain.lock().handoff(|next| (0..5).for_each(|member| new_key(next, member)));
        let twin = net.chain.lock().twin_of(&handoff);
        (0..6).for_each(|thief| net.let_show(thief, &twin));
        net.let_show(6, &handoff);
        net.move_away(6, Duration::from_millis(300));
        net.client.knows_last_recovery(ValidatorId(0)).await.ok();
        let end = net.client.submit(&net.payment(5, None), None).await;
        assert!(net.client.epochs().holds(&twin), "it has not heard the thieves first");
        assert!(end.is_err(), "the thieves are believed");
    }
}

/// Validator 6 has missed a rollback that went back to five founding keys. Only the decision shows that it would give way.
#[tokio::test(start_paused = true)]
async fn a_rival_ends_when_the_decision_comes_to_light_although_its_address_has_fallen_silent() {
    tick_while_idle();
    let net = Fakes::on(Chain::in_version(FormatVersion::V4), &[]);
    add_three_blocks(&net);
    let lost = net.chain.lock().handoff(|next| (0..5).for_each(|member| new_key(next, member)));
    let decision = net.chain.lock().lose_the_keys_of((0..5).map(ValidatorId).collect());
    net.let_show(6, &lost);
    net.move_away(6, Duration::from_millis(300));
    let refusal = net.client.latest_header().await.unwrap_err();
    assert!(refusal.to_string().contains("newest checkpoint"), "{refusal}");

    net.cut_off(6);
    net.chain.lock().decision = Some(decision);
    tokio::time::sleep(switchyard_client::RECOVERY_NOTICE).await;
    net.client.latest_header().await.unwrap();
}
