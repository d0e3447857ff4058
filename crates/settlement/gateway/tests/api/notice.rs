//! A validator's promise to seal no recovery for a while.

use std::time::Instant;

use switchyard_api::*;
use switchyard_engine::Input;
use switchyard_types::*;

use crate::chain::{TEST, batch};
use crate::validator::Validator;

/// It keeps every block that the validator holds.
fn decision(validator: &Validator, approvers: usize) -> RecoverRequest {
    let (genesis, tip) = (&validator.chain.genesis, validator.chain.tip());
    let proposal = validator.chain.epochs.current().id;
    let base =
        Frontier { round: Round(0), sequence: Sequence(0), proposal, height: tip.height, block: tip.hash() };
    let motion = Decision {
        follows: Vec::new(),
        validators: Vec::new(),
        epoch: EpochNumber(1),
        base,
        starts: Vec::new(),
        accepts_loss: true,
        trusts_answers: false,
        undone: Undone::default(),
    };
    let approve = |member| {
        (member, motion.approve(Generation::first(&genesis.id()), &TEST.key(TestKey::Operator(member))))
    };
    let approvals = genesis.committee().validators().take(approvers).map(approve).collect();
    RecoverRequest { decision: encode(&Approved { motion, approvals }).into() }
}

async fn promises(validator: &Validator) -> bool {
    let request = HandoffsRequest { asks_promise: true, ..HandoffsRequest::default() };
    validator.api().get_handoffs(request).await.unwrap().get_ref().promises
}

#[tokio::test]
async fn a_decision_waits_for_the_last_promise_to_end_and_none_is_made_until_the_chain_has_moved_on() {
    let mut validator = Validator::new();
    validator.api().recover(decision(&validator, 2)).await.unwrap_err();
    let asked_at = Instant::now();
    assert!(promises(&validator).await, "a decision without approvals counts");
    let (mut api, approved) = (validator.api(), decision(&validator, 3));
    tokio::spawn(async move { api.recover(approved).await });
    assert!(matches!(validator.inputs.recv().await, Some(Input::Decision(_))));
    assert!(asked_at.elapsed() > WORD_LIFE);
    assert!(!promises(&validator).await);
    let payment = validator.chain.pay(0, 1, 1);
    validator.commit(vec![vec![batch(&[payment])]]).await;
    assert!(promises(&validator).await);
}
