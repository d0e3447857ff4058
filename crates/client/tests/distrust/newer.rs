//! Validators of another release than the client's.

use switchyard_client::{Cause, Error};
use switchyard_types::*;

use crate::fake::Conduct::*;
use crate::ledger::{LIARS_MAX, VALIDATORS};
use crate::reads::three_blocks;

#[tokio::test]
async fn liars_cannot_tell_a_client_that_it_is_outdated() {
    let net = three_blocks(&[Innovates; LIARS_MAX]);
    net.client.submit(&net.payment(1, None), None).await.unwrap();
    assert_eq!(net.client.blocks(Height(1)..=Height(4), ValidatorId(0)).await.unwrap().len(), 4);
}

#[tokio::test]
async fn answers_in_a_newer_format_are_no_lies_and_no_refusals() {
    let net = three_blocks(&[Innovates; VALIDATORS]);
    assert!(matches!(net.client.block(Height(1)).await, Err(Error::NewerFormat { .. })));
    assert!(matches!(net.client.follow(Height(1)).next().await, Err(Error::NewerFormat { .. })));
    let error = net.client.submit(&net.payment(1, None), None).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { last: Some(Cause::NewerFormat), .. }), "{error}");
    assert!(error.to_string().ends_with("upgrade this program"));
}

#[tokio::test]
async fn a_submission_finds_a_validator_whose_release_reads_it() {
    let net = three_blocks(&[Refuses(Cause::NewerFormat); VALIDATORS - 1]);
    net.client.submit(&net.payment(1, None), None).await.unwrap();
    let net = three_blocks(&[Refuses(Cause::NewerFormat); VALIDATORS]);
    let error = net.client.submit(&net.payment(1, None), None).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { last: Some(Cause::NewerFormat), .. }), "{error}");
    assert!(error.to_string().ends_with("cannot read this submission"));
}

#[tokio::test]
async fn an_outcome_in_a_newer_format_ends_no_stream_of_joint_answers() {
    let net = three_blocks(&[Innovates; VALIDATORS]);
    net.let_be_terse(0..VALIDATORS);
    let error = net.client.submit(&net.payment(1, None), None).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { last: Some(Cause::NewerFormat), .. }), "{error}");
    assert_eq!(net.client.sent().closed, 0);
}
