//! Replies after many epochs.

use switchyard_api::*;
use switchyard_types::*;

use crate::chain::*;
use crate::validator::*;

fn after_switches(protocols: [&str; 2], count: usize) -> Validator {
    let mut chain = Chain::new();
    for protocol in protocols.iter().cycle().take(count) {
        let switch = chain.switch(protocol);
        chain.commit(vec![vec![batch(&[switch])], Vec::new()]);
    }
    assert_eq!(chain.epochs.current().epoch.0, count as u64 + 1);
    Validator::start_on(chain, "127.0.0.1:0", None).unwrap()
}

/// Makes the calls on one connection and answers them all from one block. Returns the size of the largest
/// receipt, and the most that connections were seen to hold.
async fn submit_at_once(validator: &mut Validator, count: u32, known_epoch: u64) -> (usize, usize) {
    let (api, mut calls) = (validator.api(), tokio::task::JoinSet::new());
    let mut batches = Vec::new();
    for payer in 0..count {
        let (mut api, submission) = (api.clone(), encode(&validator.chain.pay(payer % 50, 99, 1)).into());
        calls.spawn(async move { api.submit(SubmitRequest { submission, known_epoch }).await });
    }
    while batches.iter().flat_map(Batch::submissions).count() < count as usize {
        batches.push(validator.next_batch().await);
        validator.gateway.set_intake(Ok(ROOM));
    }
    validator.gateway.committed(validator.chain.commit(vec![batches]));
    let (mut largest, mut held) = (0, 0);
    while let Some(reply) = calls.join_next().await {
        let receipt = reply.unwrap().unwrap().into_inner().receipt;
        (largest, held) = (largest.max(receipt.len()), held.max(validator.gateway.buffered_bytes()[1].1));
        borsh::from_slice::<Receipt>(&receipt).unwrap().check_from(validator.chain.epochs.clone()).unwrap();
    }
    (largest, held)
}

#[tokio::test]
async fn switches_between_byzantine_protocols_add_nothing_to_a_reply() {
    let [mut few, mut many] = [1, 1001].map(|count| after_switches(["pbft", "hotstuff"], count));
    assert_eq!(submit_at_once(&mut many, 128, 0).await.0, submit_at_once(&mut few, 128, 0).await.0);
    assert_eq!(
        many.api().get_handoffs(HandoffsRequest::default()).await.unwrap().get_ref().handoffs.len(),
        2
    );
}

#[tokio::test]
async fn long_receipts_wait_for_room_and_a_caller_that_knows_the_epochs_gets_short_ones() {
    let mut validator = after_switches(["pbft", "raft"], 400);
    let (long, held) = submit_at_once(&mut validator, 128, 0).await;
    assert!(
        128 * long > 2 * CONNECTIONS_BYTES && held <= CONNECTIONS_BYTES,
        "{long} bytes each, {held} held"
    );
    assert!(submit_at_once(&mut validator, 128, 401).await.0 < long / 100);
}
