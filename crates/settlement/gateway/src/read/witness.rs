//! Signed answers. A validator gives its own, and an observer passes the question on.

use prost::Message;
use switchyard_api::question::Call;
use switchyard_api::{Cause, HeightAtRequest, Question, Testimony, Witness, WitnessRequest};
use tonic::Request;

use super::quotas::Quota;
use crate::Seat;
use crate::service::{OBSERVER_ONLY_READS, Service, caller};

/// Signing counts as one read, on top of the call whose answer is signed.
pub async fn witness(service: &Service, request: Request<WitnessRequest>) -> tonic::Result<Testimony> {
    let Service(context) = service;
    drop(context.turn(&caller(&request), Quota::Other, 1).await?);
    let key = match &context.sources.seat {
        Seat::Validator(key) => key,
        // The validator sees the observer's certificate, which may allow more than the caller's.
        Seat::Observer(pass_on) if is_read(request.get_ref()) => return pass_on(request.into_inner()).await,
        Seat::Observer(_) => return Err(context.refusal(Cause::ReadOnly, OBSERVER_ONLY_READS).into()),
    };
    let handoffs = context.view.handoffs();
    let witness = Witness {
        network: &context.network,
        validator: context.config.me.0,
        epoch: handoffs.epoch().0,
        generation: handoffs.generation(&context.network).0,
        key,
    };
    witness.testify(service, request).await
}

fn is_read(request: &WitnessRequest) -> bool {
    let call = Question::decode(request.question.clone()).ok().and_then(|question| question.call);
    !matches!(call, None | Some(Call::Submit(_) | Call::GetHeightAt(HeightAtRequest { close: true, .. })))
}
