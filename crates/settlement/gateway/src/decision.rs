//! Takes the members' decision to recover to the engine, if it is approved and covers all that this validator remembers.

use std::error::Error;
use std::sync::Arc;

use switchyard_api::{Cause, RecoverReply, RecoverRequest, Refusal};
use switchyard_engine::Input;
use switchyard_types::*;

use crate::context::Context;

pub async fn recover(context: &Arc<Context>, request: RecoverRequest) -> Result<RecoverReply, Refusal> {
    let malformed = |error: std::io::Error| context.refusal(Cause::Malformed, error.to_string());
    let approved: Approved<Decision> = borsh::from_slice(&request.decision).map_err(malformed)?;
    let (handoffs, Decision { epoch, base, .. }) = (context.view.handoffs(), &approved.motion);
    let height = context.view.height();
    let later: Vec<(ValidatorId, Signature)> = match &request.later_approvals[..] {
        [] => Vec::new(),
        bytes => borsh::from_slice(bytes).map_err(malformed)?,
    };
    let memory = &context.sources.memory;
    // It keeps a decision that it finds approved.
    let verify = |held: &EpochChain, kept: &EpochChain| {
        let decision = memory.with_knowledge(held, |knowledge| {
            let unapproved = |error| (Cause::Unauthorised, format!("the decision is not approved: {error}"));
            let decision = approved.verify(kept, &knowledge, &later).map_err(unapproved)?;
            let refused = |objection| (Cause::Conflict, format!("the decision is refused: {objection}"));
            decision.judge(&knowledge).map(|()| decision).map_err(refused)
        })?;
        let approvals = [&approved.approvals[..], &later].concat();
        memory.note_decision(approved.with_approvals(&approvals, &kept.electorate()));
        Ok::<_, (Cause, String)>(decision)
    };
    // A decision whose base has changed the members goes on to end the next epoch too, on the approvals that it had before.
    // Those also serve a validator that has seen the recovery restore newer operator keys.
    let held = held_chain(context, &handoffs)?;
    let has_ended_it = handoffs.last().is_some_and(|Handoff { header: last, .. }| {
        [last.hash(), last.parent].contains(&base.block) && last.epoch == *epoch
    });
    let mut decision = verify(&held, &held);
    if has_ended_it {
        decision = decision.or_else(|_| verify(&held, &held.before(*epoch)));
    }
    let own = approved.motion.starts.iter().find(|(validator, _)| *validator == context.config.me);
    let mut shown = None;
    if own.is_some()
        && let Some(chain) = shown_before(context, *epoch, &request.handoffs)?
        && let Ok(verified) = verify(&chain, &chain)
    {
        shown = Some(chain);
        if handoffs.epoch() < *epoch {
            decision = Ok(verified);
        }
    }
    // It serves a laggard too, which may be holding back from that chain, and one that has just seen it certified.
    let taken = decision.map(|decision| (context.sources.engine)(Input::Decision(decision.into())));
    if let Some(&(_, start)) = own {
        let is_approved = taken.is_ok() || shown.is_some();
        let kept = shown.filter(|_| approved.motion.accepts_loss && handoffs.epoch() < *epoch).map(Box::new);
        (context.sources.engine)(Input::Summoned { start, is_approved, kept });
    }
    if handoffs.epoch() < *epoch {
        return Err(context.refusal(Cause::Behind, format!("this validator has yet to reach epoch {epoch}")));
    }
    if height > base.height {
        return Err(context.refusal(Cause::Conflict, "this validator holds a higher certificate"));
    }
    taken.map(|()| RecoverReply {}).map_err(|(cause, detail)| context.refusal(cause, detail))
}

/// The chain of this validator's own `handoffs`. Anybody can send a decision, so each handoff is checked only once.
fn held_chain(context: &Context, handoffs: &Handoffs) -> Result<EpochChain, Refusal> {
    let mut held = context.held_epochs.lock();
    let held = held.get_or_insert_with(|| EpochChain::new(&context.sources.genesis));
    *held = held.branch(handoffs).map_err(|error| context.refusal(Cause::Behind, error.to_string()))?;
    Ok(held.clone())
}

/// A new machine knows only the founding keys, and will not catch up without an approved decision. So the client proves the
/// later keys to it, and this is the next `page` of that proof. Gives the chain that is proved so far, up to `epoch`.
fn shown_before(context: &Context, epoch: EpochNumber, page: &[u8]) -> Result<Option<EpochChain>, Refusal> {
    if page.is_empty() {
        return Ok(None);
    }
    let malformed =
        |error: &dyn Error| context.refusal(Cause::Malformed, format!("the handoffs do not hold: {error}"));
    let page: Vec<Handoff> = borsh::from_slice(page).map_err(|error| malformed(&error))?;
    let mut shown = context.shown_epochs.lock();
    let shown = shown.get_or_insert_with(|| EpochChain::new(&context.sources.genesis));
    *shown = shown.branch(&page).map_err(|error| malformed(&error))?;
    Ok(Some(shown.before(epoch)))
}
