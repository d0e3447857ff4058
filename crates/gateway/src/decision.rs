//! Takes the members' decision to recover to the engine, which judges it against this validator's own seals.

use switchyard_api::{Cause, RecoverReply, RecoverRequest, Refusal};
use switchyard_engine::Input;
use switchyard_types::*;

use crate::context::Context;

pub async fn recover(context: &Context, request: RecoverRequest) -> Result<RecoverReply, Refusal> {
    let _turn = context.turns.decisions.turn(context, 1).await?;
    let approved: Approved<Decision> = borsh::from_slice(&request.decision)
        .map_err(|error| context.refusal(Cause::Malformed, error.to_string()))?;
    let (handoffs, Decision { epoch, base, .. }) = (context.view.handoffs(), &approved.motion);
    if handoffs.epoch() >= *epoch && context.view.height() > base.height {
        return Err(context.refusal(Cause::Conflict, "this validator holds a higher certificate"));
    }
    let decision =
        approved.clone().into_verified(&context.network, &handoffs.operators(&context.sources.genesis));
    // A laggard may be holding back from the decision's chain until it learns that the members have chosen that.
    let taken = decision.map(|decision| {
        context.sources.memory.note_decision(approved.clone());
        (context.sources.engine)(Input::Decision(decision));
    });
    if handoffs.epoch() < *epoch {
        return Err(context.refusal(Cause::Behind, format!("this validator has yet to reach epoch {epoch}")));
    }
    let unapproved =
        |error| context.refusal(Cause::Unauthorised, format!("the decision is not approved: {error}"));
    taken.map(|()| RecoverReply {}).map_err(unapproved)
}
