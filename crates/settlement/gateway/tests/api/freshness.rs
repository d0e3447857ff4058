//! What reads wait for, and the paths from their nonces.

use std::time::Duration;

use switchyard_api::*;
use switchyard_engine::{Input, ReadQuestion, ReadVerdict};
use switchyard_types::*;

use crate::chain::batch;
use crate::validator::{Validator, cause, unsigned};

async fn next_question(validator: &mut Validator) -> ReadQuestion {
    match validator.inputs.recv().await {
        Some(Input::Read(question)) => question,
        other => panic!("expected a read, not {other:?}"),
    }
}

fn attest(validator: &Validator, question: ReadQuestion) {
    validator.gateway.read_settled(question.token, ReadVerdict::Canonical(unsigned(question.root)));
}

#[tokio::test]
async fn one_probe_covers_the_nonces_of_all_earlier_questions_and_of_no_later_one() {
    let mut validator = Validator::unconfirmed();
    let (mut calls, mut questions) = (Vec::new(), Vec::new());
    for byte in 0..8 {
        let (mut api, request) =
            (validator.api(), FreshnessRequest { nonce: vec![byte; 16].into(), ..Default::default() });
        calls.push(tokio::spawn(async move { api.get_freshness(request).await }));
        questions.push(next_question(&mut validator).await);
        if byte == 5 {
            attest(&validator, questions[2]);
        }
    }
    [4, 7].into_iter().for_each(|place| attest(&validator, questions[place]));
    for ((byte, call), answered_by) in (0..).zip(calls).zip([2, 2, 2, 4, 4, 7, 7, 7]) {
        let proof: FreshnessProof = borsh::from_slice(&call.await.unwrap().unwrap().get_ref().proof).unwrap();
        let root =
            proof.path.iter().fold(Nonce([byte; 16]).leaf(), |node, sibling| sibling.parent_with(&node));
        assert_eq!([root, proof.attestations.root], [questions[answered_by].root; 2]);
    }
    let short = FreshnessRequest { nonce: vec![0; 15].into(), ..Default::default() };
    assert_eq!(cause(validator.api().get_freshness(short).await), Cause::Malformed);
}

#[tokio::test]
async fn a_client_that_checks_nothing_gets_a_block_only_after_a_probe_of_its_own() {
    let mut validator = Validator::unconfirmed();
    let (mut api, span) = (validator.api(), Span { from_height: 1, ..Span::default() });
    let opening = tokio::spawn(async move { api.follow_blocks(span).await });
    let question = next_question(&mut validator).await;
    attest(&validator, question);
    let mut blocks = opening.await.unwrap().unwrap().into_inner();

    let payment = batch(&[validator.chain.pay(1, 2, 5)]);
    validator.commit(vec![vec![payment]]).await;
    let question = next_question(&mut validator).await;
    assert!(tokio::time::timeout(Duration::from_millis(100), blocks.message()).await.is_err());
    attest(&validator, question);
    assert_eq!(blocks.message().await.unwrap().unwrap().height, 1);

    let request = BlockRequest { height: 1 };
    assert_eq!(cause(validator.api().get_block(request).await), Cause::Behind);
    validator.api().get_block(checked_by_client(request)).await.unwrap();
}
