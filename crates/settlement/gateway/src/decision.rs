//! Takes the members' decision to recover to the engine, which judges it against this validator's own seals.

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
    let mut approvals = approved.approvals.clone();
    if !request.later_approvals.is_empty() {
        approvals.extend(
            borsh::from_slice::<Vec<(ValidatorId, Signature)>>(&request.later_approvals)
                .map_err(malformed)?,
        );
    }
    // It keeps a decision that it finds approved.
    let verify = |handoffs: &Handoffs| {
        let electorate = handoffs.electorate(&context.sources.genesis);
        let verified = approved.clone().into_verified(Generation::first(&context.network), &electorate);
        match verified.map_err(|error| error.to_string())? {
            decision if context.sources.memory.knows_keys_against(handoffs, &decision, &approvals) => {
                Err("its approvers' operator keys have been replaced, and too few later keys approve it"
                    .into())
            }
            decision => {
                // A checker that knows only the later keys needs their approvals to go back.
                context.sources.memory.note_decision(approved.with_approvals(&approvals, &electorate));
                Ok::<_, String>(decision)
            }
        }
    };
    // A decision whose base has changed the members goes on to end the next epoch too, on the approvals that it had before.
    // Those also serve a validator that has seen the recovery restore newer operator keys.
    let decision = verify(&handoffs).or_else(|error| match handoffs.last() {
        Some(last)
            if [last.header.hash(), last.header.parent].contains(&base.block)
                && last.header.epoch == *epoch =>
        {
            let mut before = Handoffs::default();
            before.extend(handoffs.between(EpochNumber(1), *epoch).to_vec());
            verify(&before)
        }
        _ => Err(error),
    });
    // It serves a laggard too, which may be holding back from that chain, and one that has just seen it certified.
    let taken = decision.map(|decision| (context.sources.engine)(Input::Decision(decision.into())));
    let own = approved.motion.starts.iter().find(|(validator, _)| *validator == context.config.me);
    if let Some(&(_, start)) = own {
        let shown =
            shown_before(context, *epoch, &request.handoffs)?.filter(|its| verify(its.handoffs()).is_ok());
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
    let unapproved =
        |error| context.refusal(Cause::Unauthorised, format!("the decision is not approved: {error}"));
    taken.map(|()| RecoverReply {}).map_err(unapproved)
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
