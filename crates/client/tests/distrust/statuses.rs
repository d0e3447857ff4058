//! A payment's status by its id, and reads on the word of the member's own validator.

use futures_util::future::join_all;
use switchyard_client::{Cause, Error, PaymentStatus, Proofs};
use switchyard_types::*;

use crate::fake::Conduct::*;
use crate::fake::Fakes;
use crate::ledger::{LIARS_MAX, TEST, VALIDATORS};
use crate::reads::three_blocks;

const PAYER: AccountId = AccountId(0);

/// The id of the payment in this block, and its true status.
fn paid_in(net: &Fakes, height: usize) -> (SubmissionId, PaymentStatus) {
    let id = net.chain.lock().blocks[height - 1].1.entries[0].submission.content.id;
    (id, PaymentStatus::Final { height: Height(height as u64), index: 0, outcomes: vec![Outcome::Settled] })
}

#[tokio::test]
async fn no_conduct_of_the_liars_changes_or_hides_a_proved_status() {
    for conduct in [Frozen, Down, Alters, Replays, Omits, Refuses(Cause::NotFound), Refuses(Cause::Pruned)] {
        let net = three_blocks(&[conduct; LIARS_MAX]);
        for (id, truth) in [paid_in(&net, 2), (net.payment(1, None).content.id, PaymentStatus::Pending)] {
            assert_eq!(
                net.client.payment_status(PAYER, id, Proofs::Checked).await.unwrap(),
                truth,
                "{conduct:?}"
            );
        }
    }
}

#[tokio::test]
async fn only_the_members_own_validator_is_taken_at_its_word() {
    let net = three_blocks(&[Alters]);
    let balance =
        async |net: &Fakes| net.client.latest_account(PAYER, Proofs::Skipped).await.unwrap().1.balance;
    assert_eq!(balance(&net).await, TEST.opening_balance - 30 + 1);

    let net = three_blocks(&[Down, Alters, Alters, Alters, Alters, Alters]);
    let (id, truth) = paid_in(&net, 2);
    assert_eq!(
        net.client.separate().unwrap().payment_status(PAYER, id, Proofs::Skipped).await.unwrap(),
        truth
    );
    assert_eq!(balance(&net).await, TEST.opening_balance - 30);
}

#[tokio::test]
async fn other_validators_that_alter_or_replay_change_no_read_without_proofs() {
    let pairs = (1..7).flat_map(|one| (1..one).map(move |other| [one, other]));
    for (liar, places) in pairs.flat_map(|pair: [usize; LIARS_MAX]| [(Alters, pair), (Replays, pair)]) {
        let mut conducts = [Down, Honest, Honest, Honest, Honest, Honest, Honest];
        places.into_iter().for_each(|place| conducts[place] = liar);
        let net = three_blocks(&conducts);
        net.let_all_attest();
        let (id, truth) = paid_in(&net, 2);
        assert_eq!(net.client.payment_status(PAYER, id, Proofs::Skipped).await.unwrap(), truth);
        assert_eq!(
            net.client.separate().unwrap().latest_account(PAYER, Proofs::Skipped).await.unwrap().1.balance,
            TEST.opening_balance - 30
        );
    }
}

#[tokio::test]
async fn concurrent_reads_share_a_request_to_each_members_validator_and_get_their_own_answers() {
    let net = three_blocks(&[]);
    net.client.latest_header().await.unwrap();
    let before = [0, 1].map(|validator| net.reads_of(validator));
    let balances =
        join_all((0..200).map(|call| net.client.latest_account(AccountId(call % 2), Proofs::Skipped))).await;
    for (call, read) in balances.into_iter().enumerate() {
        assert_eq!(read.unwrap().1.balance, net.chain.lock().balance(call as u32 % 2));
    }
    let paid = Vec::from_iter((0..200).map(|call| paid_in(&net, 3 - call % 3)));
    let statuses =
        join_all(paid.iter().map(|(id, _)| net.client.payment_status(PAYER, *id, Proofs::Skipped))).await;
    assert!(statuses.into_iter().map(Result::unwrap).eq(paid.into_iter().map(|(_, truth)| truth)));
    assert!((0..2).all(|validator| (1..=3).contains(&(net.reads_of(validator) - before[validator]))));
}

#[tokio::test]
async fn a_witness_is_no_liar_because_its_carrier_lacks_a_handoff() {
    let net = three_blocks(&[OutrunsItsCarrier; VALIDATORS]);
    let status = net.hasty().payment_status(PAYER, net.payment(1, None).content.id, Proofs::Checked).await;
    assert!(matches!(status, Err(Error::Behind { .. })), "{status:?}");
}
