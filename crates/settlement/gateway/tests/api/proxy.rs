//! Questions that one validator carries to another. Each of the two gateways knows the other as validator 1.

use prost::Message as _;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use switchyard_api::question::Call;
use switchyard_api::*;
use switchyard_engine::wire::Message;
use switchyard_types::*;

use crate::reads::accounts;
use crate::validator::*;

const PEER: ValidatorId = ValidatorId(1);
const LIAR: ValidatorId = ValidatorId(2);

fn linked() -> [Validator; 2] {
    [(); 2].map(|()| {
        let validator = Validator::new();
        [PEER, LIAR].into_iter().for_each(|peer| validator.gateway.set_link(peer, true));
        validator
    })
}

fn about_balances(count: usize, validator: u32) -> WitnessRequest {
    let call =
        Call::GetAccounts(AccountsRequest { without_proofs: true, ..accounts(&vec![1; count], Some(0)) });
    let question = Question { challenge: vec![7; 10 * count].into(), call: Some(call) };
    WitnessRequest { question: question.encode_to_vec().into(), validator: Some(validator) }
}

/// Asks the `witness` for so many balances through the `carrier`, and checks its answer.
async fn hear([carrier, witness]: &mut [Validator; 2], count: usize) {
    let (mut api, request) = (carrier.api(), about_balances(count, PEER.0.into()));
    let mut call = std::pin::pin!(api.witness(request.clone()));
    let testimony = loop {
        let (to, sent) = tokio::select! {
            testimony = &mut call => break testimony.unwrap().into_inner(),
            sent = carrier.proxied.recv() => (&witness.gateway, sent),
            sent = witness.proxied.recv() => (&carrier.gateway, sent),
        };
        if let Some((PEER, Message::ProxiedRequest(bytes))) = sent {
            assert!(bytes.len() < 33 << 10);
            to.take_proxied_request(PEER, &bytes);
        }
    };
    let key = SecretKey::from_seed(&[7; 32]).public_key();
    assert!(
        testimony.is_signed_by(&key, &witness.chain.genesis.id(), &request.question) && !testimony.refused
    );
    assert_eq!(AccountsReply::decode(testimony.answer).unwrap().accounts.len(), count);
}

#[tokio::test]
async fn a_question_and_an_answer_of_many_pieces_arrive_whole_unless_the_link_is_down() {
    let mut pair = linked();
    for count in [1, READ_ACCOUNTS_MAX] {
        hear(&mut pair, count).await;
    }
    let mut api = pair[0].api();
    assert_eq!(cause(api.witness(about_balances(1, 3)).await), Cause::Busy);
    assert_eq!(cause(api.witness(about_balances(1, 70_000)).await), Cause::Malformed);
}

#[tokio::test]
async fn a_liars_junk_and_endless_questions_fill_a_bounded_room_and_stop_no_other_peer() {
    let (mut pair, mut random) = (linked(), StdRng::seed_from_u64(1));
    for ticket in (0..2_000_u64).map(|number| number % 40) {
        let piece = encode(&(ticket, true, 0_u8, true, false, vec![0_u8; 1 << random.random_range(0..16)]));
        let mut junk = piece[..random.random_range(0..piece.len().min(20))].to_vec();
        junk.iter_mut().for_each(|byte| *byte ^= random.random_range(0..4) / 3);
        [piece, junk].iter().for_each(|bytes| pair[1].gateway.take_proxied_request(LIAR, bytes));
        assert!(pair[1].gateway.buffered_bytes()[1].1 <= CONNECTIONS_BYTES / 4);
    }
    hear(&mut pair, 1_000).await;
}
