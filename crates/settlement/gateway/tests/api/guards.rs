//! What is refused at admission, and that it harms nobody else.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use switchyard_api::*;
use switchyard_engine::budget::CLIENT_BYTES_MIN;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::transport::Channel;
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1 as reflection;
use tower::{Service, ServiceExt};

use crate::chain::*;
use crate::validator::*;

#[tokio::test]
async fn bad_submissions_are_refused_and_their_neighbours_settle() {
    let mut validator = Validator::new();
    let chain = &mut validator.chain;
    let good = [chain.pay(1, 2, 5), chain.pay(3, 4, 5)];
    let forged = Submission { signature: good[0].signature, ..chain.pay(1, 2, 500) };
    let other_network = Submission::sign(&Digest([1; 32]), &account_key(1), chain.pay(1, 2, 5).content);
    let long_reference = Transfer { reference: "x".repeat(36), ..transfer(1, 2, 5) };
    let bad = [
        (encode(&forged), Cause::BadSignature),
        (encode(&other_network), Cause::BadSignature),
        (Vec::new(), Cause::Malformed),
        (encode(&good[0])[..100].to_vec(), Cause::Malformed),
        (encode(&good), Cause::Malformed),
        (encode(&chain.pay_all(None, vec![long_reference])), Cause::Malformed),
        (encode(&chain.pay_all(None, vec![transfer(1, 2, 1); 2_001])), Cause::TooLarge),
        (vec![0; BATCH_BYTES_MAX + 1], Cause::TooLarge),
    ];
    let (bad, causes): (Vec<_>, Vec<_>) = bad.into_iter().map(|(bytes, cause)| (bytes, Err(cause))).unzip();
    let mut stream = validator.stream().await;
    stream.send_bytes([vec![encode(&good[0])], bad, vec![encode(&good[1])]].concat());

    let answers = validator.run(stream.answers(10)).await;

    assert_eq!(answers[1..9], causes);
    stream.assert_proves(&validator.chain, &answers[0], &good[0]);
    stream.assert_proves(&validator.chain, &answers[9], &good[1]);
}

#[tokio::test]
async fn an_oversized_message_ends_only_its_own_call() {
    let mut validator = Validator::new();
    let request = SubmitRequest { submission: vec![0; REQUEST_BYTES_MAX].into(), known_epoch: 0 };
    assert_eq!(validator.api().submit(request).await.unwrap_err().code(), Code::OutOfRange);
    let mut stream = validator.stream().await;
    stream.send_bytes(vec![Vec::new(); 100_000]);
    let mut reply = stream.replies.message().await;
    // Empty messages show progress while the submissions are still arriving.
    while reply.as_ref().is_ok_and(|reply| *reply == Some(Answers::default())) {
        reply = stream.replies.message().await;
    }
    assert_eq!(cause(reply), Cause::TooLarge);
    let payment = validator.chain.pay(1, 2, 5);
    validator.submit(&payment).await.unwrap();
}

#[tokio::test]
async fn a_flood_that_is_never_ordered_is_busy_within_the_cap() {
    for cap in [CLIENT_BYTES_MIN, usual_clients_bytes()] {
        let mut validator =
            Validator::start_with(crate::chain::Chain::new(), "127.0.0.1:0", None, cap).unwrap();
        let large = vec![validator.chain.pay_all(None, vec![transfer(1, 2, 1); 2_000]); 5];
        let mut stream = validator.stream().await;
        let held = cap / encode(&large[0]).len();
        (0..held).for_each(|_| stream.send(&large));

        let answers = stream.answers(held * (large.len() - 1)).await;

        assert!(answers.iter().all(|answer| *answer == Err(Cause::Busy)));
        assert!((1..=cap).contains(&validator.submission_bytes()));
    }
}

#[tokio::test]
async fn replies_that_are_left_unread_make_only_that_connection_busy() {
    let mut validator = Validator::new();
    let large = validator.chain.pay_all(None, vec![transfer(1, 2, 1); 2_000]);
    validator.submit(&large).await.unwrap();
    let mut deaf = validator.channel();
    let mut unread = Vec::new();
    let status = loop {
        let mut request = http::Request::post("/switchyard.v1.Validator/GetBlock");
        request = request.header("content-type", "application/grpc");
        let block_1 = Full::new(Bytes::from_static(&[0, 0, 0, 0, 2, 8, 1]));
        let response =
            deaf.ready().await.unwrap().call(request.body(Body::new(block_1)).unwrap()).await.unwrap();
        match Status::from_header_map(response.headers()) {
            Some(status) => break status,
            None => unread.push(response),
        }
        assert!(unread.len() < 1_000, "40 MB of replies are held");
    };
    assert_eq!(cause::<()>(Err(status)), Cause::Busy);
    validator.api().get_block(BlockRequest { height: 1 }).await.unwrap();
}

#[tokio::test]
async fn requests_that_are_never_finished_make_only_that_connection_busy() {
    let validator = Validator::new();
    let (channel, mut calls) = (validator.channel(), tokio::task::JoinSet::new());
    let most_of_a_message = Bytes::from([&[0, 0, 3, 0, 0], &[0; 0x2_ff00][..]].concat());
    for _ in 0..30 {
        let frames = Full::new(most_of_a_message.clone()).with_trailers(std::future::pending());
        let request = http::Request::post("/switchyard.v1.Validator/Submit").body(Body::new(frames));
        calls.spawn(channel.clone().oneshot(request.unwrap()));
    }
    let response = calls.join_next().await.unwrap().unwrap().unwrap();
    assert_eq!(cause::<()>(Err(Status::from_header_map(response.headers()).unwrap())), Cause::Busy);
    validator.api().get_block(BlockRequest { height: 0 }).await.unwrap();
}

pub async fn health(channel: Channel) -> Result<ServingStatus, Status> {
    Ok(HealthClient::new(channel).check(HealthCheckRequest::default()).await?.get_ref().status())
}

#[tokio::test]
async fn reflection_lists_the_service() {
    let validator = Validator::new();
    let list = reflection::server_reflection_request::MessageRequest::ListServices(String::new());
    let request = reflection::ServerReflectionRequest { host: String::new(), message_request: Some(list) };
    let mut client = reflection::server_reflection_client::ServerReflectionClient::new(validator.channel());
    let mut replies = client.server_reflection_info(tokio_stream::once(request)).await.unwrap().into_inner();
    assert!(format!("{:?}", replies.message().await).contains("switchyard.v1.Validator"));
}

/// Opens a call, and sends the beginning of a message of 100,000 bytes.
async fn begin_long_request(channel: Channel, path: &str) -> http::Response<Body> {
    let frames =
        Full::new(Bytes::from_static(&[0, 0, 1, 0x86, 0xa0, 0])).with_trailers(std::future::pending());
    let request = http::Request::post(path).body(Body::new(frames));
    channel.oneshot(request.unwrap()).await.unwrap()
}

#[tokio::test]
async fn health_and_reflection_end_a_long_request_as_soon_as_it_is_announced() {
    let validator = Validator::new();
    // Reflection's library ends its stream in the same way whatever the cause.
    for (path, code) in [
        ("/grpc.health.v1.Health/Check", Code::OutOfRange),
        ("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", Code::Ok),
    ] {
        let refused = async {
            let (head, body) = begin_long_request(validator.channel(), path).await.into_parts();
            body.collect().await.unwrap().trailers().cloned().unwrap_or(head.headers)
        };
        let trailers = tokio::time::timeout(Duration::from_secs(60), refused).await.unwrap();
        assert_eq!(Status::from_header_map(&trailers).unwrap().code(), code);
    }
}

#[tokio::test]
async fn requests_that_wait_for_their_answers_make_only_that_connection_busy() {
    let mut validator = Validator::new();
    let (api, mut calls) = (validator.api(), tokio::task::JoinSet::new());
    // One at a time, so that no two are half sent at once.
    let first_answer = loop {
        assert!(calls.len() < 100, "25 MB of requests are held");
        let submit =
            SubmitRequest { submission: encode(&validator.chain.pay(1, 2, 5)).into(), known_epoch: 0 };
        let question =
            Question { challenge: vec![0; 250_000].into(), call: Some(question::Call::Submit(submit)) };
        let (mut api, request) = (
            api.clone(),
            WitnessRequest { question: prost::Message::encode_to_vec(&question).into(), validator: None },
        );
        calls.spawn(async move { api.witness(request).await });
        tokio::select! {
            answer = calls.join_next() => break answer.unwrap().unwrap(),
            _ = validator.next_batch() => {}
        }
    };
    assert_eq!(cause(first_answer), Cause::Busy);
    validator.api().get_block(BlockRequest { height: 0 }).await.unwrap();
}

#[tokio::test]
async fn too_long_a_list_is_refused_before_its_call_waits() {
    let validator = Validator::unconfirmed();
    let names = NamesRequest { queries: vec![NameQuery::default(); 125_000] };
    assert_eq!(cause(validator.api().get_names(names).await), Cause::TooLarge);
    let accounts = AccountsRequest { accounts: vec![0; 250_000], ..AccountsRequest::default() };
    assert_eq!(cause(validator.api().get_accounts(accounts).await), Cause::TooLarge);
    assert_eq!(
        cause(validator.api().get_names(NamesRequest { queries: vec![crate::names::query(1, 0)] }).await),
        Cause::Behind
    );
}
