//! Takes the members' decision to recover to the engine, if it is approved and covers all that this validator remembers.

use std::error::Error;
use std::sync::Arc;

use switchyard_api::{Cause, RecoverReply, RecoverRequest, Refusal};
use switchyard_engine::Input;
use switchyard_server::panics::uncontained;
use switchyard_types::limits::{PROTOCOL_NAME_BYTES_MAX, VALIDATORS_MAX};
use switchyard_types::{
    Approved, Decision, EpochChain, Generation, Genesis, Handoff, Handoffs, KEYS_PER_MEMBER_MAX, Signature,
    ValidatorId, Verified,
};

use crate::context::Context;
use crate::read::{Quota, Source};
use crate::room::Caller;

pub async fn recover(
    context: &Arc<Context>,
    caller: &Caller,
    request: RecoverRequest,
) -> Result<RecoverReply, Refusal> {
    let turn = context.turn(caller, Quota::Decisions, 1).await?;
    // `behind` is an answer here, and no reason to try again.
    turn.read(Source::Decision, move |context| Ok(take(context, &request))).await?
}

/// The decoder sets no limits, since it also reads stored decisions. No network can need one that passes these.
fn is_within_limits(Approved { motion, approvals }: &Approved<Decision>, later: usize) -> bool {
    let Decision { validators, starts, undone, .. } = motion;
    let members = [
        validators.len(),
        starts.len().div_ceil(2),
        undone.newcomers.len(),
        undone.validator_keys.len(),
        undone.operator_keys.len(),
        undone.sole_holders.len(),
        undone.kept_seats.len(),
        (approvals.len() + later).div_ceil(KEYS_PER_MEMBER_MAX),
    ];
    let mut protocols = undone.protocol.iter().chain(undone.switch.iter().map(|its| &its.protocol));
    members.into_iter().all(|count| count <= VALIDATORS_MAX)
        && protocols.all(|its| its.len() <= PROTOCOL_NAME_BYTES_MAX)
}

fn take(context: &Context, request: &RecoverRequest) -> Result<RecoverReply, Refusal> {
    let malformed = |error: std::io::Error| context.refusal(Cause::Malformed, error.to_string());
    let approved: Approved<Decision> = borsh::from_slice(&request.decision).map_err(malformed)?;
    let (handoffs, Decision { epoch, base, .. }) = (context.view.handoffs(), &approved.motion);
    let height = context.view.height();
    let later: Vec<(ValidatorId, Signature)> = match &request.later_approvals[..] {
        [] => Vec::new(),
        bytes => borsh::from_slice(bytes).map_err(malformed)?,
    };
    if !is_within_limits(&approved, later.len()) {
        return Err(context
            .refusal(Cause::TooLarge, "the decision has a longer list or name than any network can have"));
    }
    let own = approved.motion.starts.iter().find(|(validator, _)| *validator == context.config.me);
    let page = own.map_or(&[][..], |_| &request.handoffs);
    let chains = context.shown.lock().take(&context.sources.genesis, &handoffs, page);
    let (held, shown) = chains
        .map_err(|error| context.refusal(Cause::Malformed, format!("the handoffs do not hold: {error}")))?;
    let lost = context.shown.lock().lost_for(&approved, &later, shown.as_ref());
    let verify = |held: &EpochChain, kept: &EpochChain| {
        let by = |lost| admit(context, (&approved, &later), held, kept, lost);
        by(None).or_else(|refusal| lost.as_ref().map_or(Err(refusal), |lost| by(Some(lost))))
    };
    let mut decision = verify(&held, &held);
    // A decision whose base has changed the members goes on to end the next epoch too, on the approvals that it had before.
    let has_ended_it = handoffs.last().is_some_and(|Handoff { header: last, .. }| {
        [last.hash(), last.parent].contains(&base.block) && last.epoch == *epoch
    });
    if has_ended_it {
        decision = decision.or_else(|_| verify(&held, &held.before(*epoch)));
    }
    let outcome = shown.as_ref().and_then(|its| its.handoffs().after(handoffs.epoch()).first().cloned());
    let mut kept = shown
        .map(|its| its.before(*epoch))
        .filter(|its| handoffs.epoch() < *epoch && approved.motion.builds_on(its));
    match kept.as_ref().map(|its| verify(its, its)) {
        Some(Ok(verified)) => decision = Ok(verified),
        _ => kept = None,
    }
    // It serves a laggard too, which may be holding back from that chain, and one that has just seen it certified.
    let taken = decision.map(|decision| (context.sources.engine)(Input::Decision(decision.into())));
    if let Some(&(_, start)) = own {
        // A laggard may have missed a rollback that only its own vote can confirm, and still go by the chain which that gave up.
        let kept = kept.filter(|its| approved.motion.accepts_loss || held.has_missed_a_recovery_of(its));
        let kept = kept.map(Box::new);
        let approved = taken.is_ok().then(|| Box::new(approved.motion.clone()));
        (context.sources.engine)(Input::Summoned { start, approved, kept });
    }
    if let Some(Handoff { certificate, .. }) = outcome.filter(|its| its.recovery().is_some()) {
        (context.sources.engine)(Input::Decided(certificate.into()));
    }
    if handoffs.epoch() < *epoch {
        return Err(context.refusal(Cause::Behind, format!("this validator has yet to reach epoch {epoch}")));
    }
    if height > base.height {
        return Err(context.refusal(Cause::Conflict, "this validator holds a higher certificate"));
    }
    taken.map(|()| RecoverReply {}).map_err(|(cause, detail)| context.refusal(cause, detail))
}

/// Stores a decision that the members of the `kept` chain have approved, if it covers all that is known beyond the `held` one.
fn admit(
    context: &Context,
    (approved, later): (&Approved<Decision>, &[(ValidatorId, Signature)]),
    held: &EpochChain,
    kept: &EpochChain,
    lost: Option<&EpochChain>,
) -> Result<Verified<Decision>, (Cause, String)> {
    let memory = &context.sources.memory;
    let unapproved =
        |error| format!("the newest operator keys that it knows do not approve the decision: {error}");
    let refused = |objection| (Cause::Conflict, format!("the decision is refused: {objection}"));
    let decision = memory.with_knowledge(held, lost, |knowledge| {
        let verified = approved.verify(kept, &knowledge, later);
        let decision = verified.map_err(|error| (Cause::Unauthorised, unapproved(error)))?;
        decision.judge(&knowledge).map(|()| decision).map_err(refused)
    })?;
    let approvals = [&approved.approvals[..], later].concat();
    let approved = approved.with_approvals(&approvals, &kept.electorate());
    uncontained(|| memory.note_decision(approved));
    Ok(decision)
}

/// The chains that decisions have needed so far. Anybody can send one, so each handoff is checked only once.
#[derive(Default)]
pub struct Shown {
    held: Option<EpochChain>,
    /// That of the last pages that a client has sent.
    paged: Option<EpochChain>,
    /// Of those chains, the one whose operator keys the most approvers have signed with.
    lost: Option<EpochChain>,
}

impl Shown {
    /// Gives the chain of this validator's own `handoffs`. A new machine knows only the founding keys, so the client proves
    /// other chains to it. If it has sent the next `page` of one, this also gives that chain so far.
    fn take(
        &mut self,
        genesis: &Genesis,
        handoffs: &Handoffs,
        page: &[u8],
    ) -> Result<(EpochChain, Option<EpochChain>), Box<dyn Error>> {
        let held = self.held.get_or_insert_with(|| EpochChain::new(genesis));
        *held = held.branch(handoffs)?;
        if page.is_empty() {
            return Ok((held.clone(), None));
        }
        let paged = self.paged.get_or_insert_with(|| held.clone());
        *paged = paged.branch(&borsh::from_slice::<Vec<Handoff>>(page)?)?;
        Ok((held.clone(), Some(paged.clone())))
    }

    /// A chain that may prove the keys of a decision's approvers, if this validator has forgotten those.
    fn lost_for(
        &mut self,
        Approved { motion, approvals }: &Approved<Decision>,
        later: &[(ValidatorId, Signature)],
        shown: Option<&EpochChain>,
    ) -> Option<EpochChain> {
        let approvals = [approvals, later].concat();
        let approvers = |chain: &EpochChain| {
            let electorate = motion.electorate_on(&chain.before(motion.epoch), chain);
            electorate.tally(motion, Generation::first(chain.network()), &approvals).0.len()
        };
        if let Some(shown) = shown
            && self.lost.as_ref().is_none_or(|lost| approvers(shown) > approvers(lost))
        {
            self.lost = Some(shown.clone());
        }
        self.lost.clone()
    }
}
