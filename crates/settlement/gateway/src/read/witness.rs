//! Signed answers. A validator gives its own, and passes a question for another on, as an observer does.

use prost::Message;
use switchyard_api::question::Call;
use switchyard_api::{Cause, HeightAtRequest, Question, Refusal, Testimony, Witness, WitnessRequest};
use tonic::{Request, Response};

use super::quotas::Quota;
use crate::access::Verdict;
use crate::private::{AskedFor, Private};
use crate::service::{Service, caller};
use crate::{Seat, proxy, restricted};

pub async fn witness(
    service: &Service,
    request: Request<WitnessRequest>,
) -> tonic::Result<Response<Testimony>> {
    let is_read = is_read(request.get_ref());
    let testimony = testimony(service, request, is_read).await?;
    let (verdict, mut response) = (Verdict::of_testimony(&testimony, is_read), Response::new(testimony));
    response.extensions_mut().insert(verdict);
    Ok(response)
}

/// Signing counts as one read, on top of the call whose answer is signed.
async fn testimony(
    service: &Service,
    mut request: Request<WitnessRequest>,
    is_read: bool,
) -> tonic::Result<Testimony> {
    let Service(context) = service;
    drop(context.turn(&caller(&request), Quota::Other, 1).await?);
    let other = request.get_ref().validator.filter(|named| *named != u32::from(context.config.me.0));
    // The witness sees only who has passed the question on, and that one may be allowed more than the caller.
    let require_role = || {
        service.require_unrestricted_unless(&request, |its| {
            call_in(its).is_some_and(|its| restricted::may_ask(&its))
        })?;
        require_private_form(service, &request)?;
        if is_read { Ok(()) } else { service.require_writer(&request) }
    };
    let key = match (&context.sources.seat, other) {
        (Seat::Validator { key, .. }, None) => key,
        (Seat::Validator { .. }, Some(peer)) => {
            require_role()?;
            return proxy::ask(context, peer, &request.get_ref().question).await;
        }
        (Seat::Observer(pass_on), _) => {
            require_role()?;
            return pass_on(request.into_inner()).await;
        }
    };
    let handoffs = context.view.handoffs();
    let witness = Witness {
        network: &context.network,
        validator: context.config.me.0,
        epoch: handoffs.epoch().0,
        generation: handoffs.generation(&context.network).0,
        key,
    };
    if let Some(Call::ForInstitution(inner)) = call_in(request.get_ref()) {
        require_private_form(service, &request)?;
        request.extensions_mut().insert(AskedFor::new(&inner.institution));
    }
    match request.extensions().get::<AskedFor>() {
        Some(_) => witness.testify(&Private(Service(context.clone())), request).await,
        None => witness.testify(service, request).await,
    }
}

/// An institution's question must tell its witness whose it is, unless anybody may have the answer. A witness of an earlier
/// release skips the fields that it does not know, so no other call may be encoded beside that.
fn require_private_form(service: &Service, request: &Request<WitnessRequest>) -> Result<(), Refusal> {
    let Some(asked_for) = request.extensions().get::<AskedFor>() else { return Ok(()) };
    let bytes = &request.get_ref().question;
    let is_private = match Question::decode(bytes.clone())
        .ok()
        .filter(|its| its.encode_to_vec() == *bytes)
        .and_then(|its| its.call)
    {
        Some(Call::ForInstitution(inner)) => AskedFor::new(&inner.institution) == *asked_for,
        Some(Call::GetAncestry(_)) => true,
        _ => false,
    };
    let detail = "an institution's question must be a `for_institution` with its own BIC";
    is_private.then_some(()).ok_or_else(|| service.0.refusal(Cause::Unauthorised, detail))
}

fn call_in(request: &WitnessRequest) -> Option<Call> {
    Question::call_in(&request.question)
}

fn is_read(request: &WitnessRequest) -> bool {
    let call = match call_in(request) {
        Some(Call::ForInstitution(inner)) => Question::call_in(&inner.question),
        call => call,
    };
    !matches!(call, None | Some(Call::Submit(_) | Call::GetHeightAt(HeightAtRequest { close: true, .. })))
}
