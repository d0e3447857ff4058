//! No request panics, and a read that does fails by itself.

use std::sync::atomic::Ordering::Relaxed;

use prost::Message;
use switchyard_api::*;
use tonic::Code;

use crate::chain::*;
use crate::validator::*;

#[tokio::test]
async fn a_line_past_the_end_of_its_block_is_not_found() {
    let mut validator = Validator::new();
    let payment = validator.chain.pay_all(None, vec![transfer(1, 2, 5); 2]);
    for _once_full_and_once_empty in 0..2 {
        validator.commit(vec![vec![batch(std::slice::from_ref(&payment))]]).await;
    }
    let mut api = validator.api();
    assert!(api.get_line(LineRequest { height: 1, index: 1 }).await.is_ok());
    for (height, index) in [(1, 2), (1, 3), (1, u32::MAX), (2, 0), (2, 1)] {
        assert_eq!(cause(api.get_line(LineRequest { height, index }).await), Cause::NotFound);
    }
    assert_eq!(validator.figures.panics.load(Relaxed), 0);
}

#[tokio::test]
async fn a_read_that_panics_is_counted_and_its_connection_is_served_on() {
    let mut validator = Validator::new();
    let mut api = validator.api();
    *validator.on_status.lock() = Box::new(|| panic!("on purpose"));
    let call = Some(question::Call::GetStatus(StatusRequest::default()));
    let question = Question { call, ..Question::default() }.encode_to_vec().into();
    let direct = api.get_status(StatusRequest::default()).await.unwrap_err();
    let witnessed = api.witness(WitnessRequest { question, validator: None }).await.unwrap_err();
    assert_eq!([direct.code(), witnessed.code()], [Code::Internal; 2]);
    assert_eq!(validator.figures.panics.load(Relaxed), 2);

    let payment = validator.chain.pay(1, 2, 5);
    validator.submit(&payment).await.unwrap();
    assert!(api.get_line(LineRequest { height: 1, index: 0 }).await.is_ok());
}
