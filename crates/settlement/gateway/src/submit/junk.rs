//! Answers submissions that no block could or should include, without having them ordered and stored.
//!
//! The intake goes by this validator's own state, which may lag. So the verdict waits for a state that holds all
//! that any validator had acknowledged, such as the opening of the payer's account.

use std::sync::Arc;
use std::time::Instant;

use switchyard_api::{Cause, Refusal};
use switchyard_ledger::{Ledger, Names, fate_by_name};
use switchyard_limits::{Allowance, Charge};
use switchyard_types::{Content, Fate, Height, Submission};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::answers::{answer_excluded, is_generation_over};
use super::ticket::Ticket;
use super::{BUSY, Retries};
use crate::context::Context;
use crate::limits::ANSWER_OVERHEAD_BYTES;
use crate::read::Source;
use crate::stored::behind;

/// The part of the clients' room that junk can fill.
const WAITING_BYTES_MAX: usize = switchyard_engine::budget::CLIENT_BYTES_MIN / 8;

pub struct Junk {
    suspects: UnboundedSender<(Ticket, Charge)>,
    allowance: Arc<Allowance>,
}

#[derive(Clone, Copy)]
enum Verdict {
    /// A block would leave it out.
    Fate(Fate),
    /// A block would include it, and [should not](Ledger::hazard).
    Hazard(&'static str),
}

impl Junk {
    /// The future runs on the gateway's thread.
    pub fn new(context: Arc<Context>, retries: Retries) -> (Self, impl Future<Output = ()>) {
        let (suspects, received) = mpsc::unbounded_channel();
        (Self { suspects, allowance: Allowance::new(WAITING_BYTES_MAX) }, run(context, retries, received))
    }

    /// Takes a well-signed submission that looks like junk.
    pub(super) fn push(&self, context: &Context, ticket: Ticket) {
        match self.allowance.take(ticket.submission.len() + ANSWER_OVERHEAD_BYTES) {
            Some(held) => drop(self.suspects.send((ticket, held))),
            None => ticket.refuse(context.refusal(Cause::Busy, BUSY)),
        }
    }
}

async fn run(context: Arc<Context>, retries: Retries, mut received: UnboundedReceiver<(Ticket, Charge)>) {
    let mut suspects = Vec::new();
    while received.recv_many(&mut suspects, usize::MAX).await > 0 {
        let submissions: Vec<_> = suspects.iter().map(|(ticket, _)| Arc::new(ticket.decode())).collect();
        let fates = match context.fresh_height().await {
            Ok(fresh) => {
                let all = move |context: &Context| {
                    submissions.iter().map(|one| verdict(context, one, fresh)).collect()
                };
                context.read::<Vec<_>>(Source::Disk, all).await
            }
            Err(refusal) => Err(refusal),
        };
        for (place, (ticket, _held)) in suspects.drain(..).enumerate() {
            match fates.as_ref().map(|fates| fates[place]) {
                Ok(Some((Verdict::Fate(fate), height))) => {
                    answer_excluded(&context, &retries, ticket, fate, height)
                }
                // Clients know that this cause may pass. It does with the activation, or at a validator of release 0.9.0.
                Ok(Some((Verdict::Hazard(detail), height))) => {
                    ticket.refuse(Refusal::new(Cause::Unauthorised, height.0, detail))
                }
                Ok(None) => {
                    for unplaced in context.admission_queue.push(Instant::now(), ticket.stream, vec![ticket])
                    {
                        unplaced.refuse(context.refusal(Cause::Busy, BUSY));
                    }
                }
                Err(refusal) => ticket.refuse(refusal.clone()),
            }
        }
    }
}

/// The verdict and the certified height, if it is still junk at `fresh`. A retry learns of its first inclusion even
/// if it has since become late or lost its authority.
fn verdict(
    context: &Context,
    submission: &Arc<Submission>,
    fresh: Height,
) -> Result<Option<(Verdict, Height)>, Refusal> {
    let (suspect, content) = (submission.clone(), &submission.content);
    let (height, fate, hazard, by_id, is_too_soon) = context.sources.reader.with_ledger(move |ledger| {
        let (height, content) = (ledger.certified().height, &suspect.content);
        let ledger = ledger.live().map_err(|_| behind(height))?;
        let by_id = ledger.find_id(content.scope(), &content.id).map(|first| Fate::Duplicate { first });
        let is_too_soon =
            content.terms.after.is_some_and(|after| ledger.find_id(after.scope, &after.id).is_none());
        Ok::<_, Refusal>((
            height,
            ledger.junk_fate(&suspect),
            ledger.hazard(&content.action),
            by_id,
            is_too_soon,
        ))
    })?;
    if height < fresh {
        return Err(behind(height));
    }
    if fate == Some(Fate::OtherGeneration) && !is_generation_over(context, content, height) {
        return Ok(fate.map(Verdict::Fate).zip(Some(height)));
    }
    let by_name = fate_by_name(&context.names(height)?, content);
    let by_name = by_name.map_err(|error| context.refusal(Cause::OutcomeUnknown, error.to_string()))?;
    let fate = match fate {
        // What it comes after may open its account, or change its key.
        Some(Fate::UnknownPayer | Fate::Unauthorised) if is_too_soon => Some(Fate::OutOfOrder),
        _ => fate.or(by_name.filter(|fate| *fate != Fate::OutOfOrder)),
    };
    let rerun = by_name.filter(|fate| matches!(fate, Fate::Duplicate { .. }));
    Ok(rerun.or(by_id).or(fate).map(Verdict::Fate).or(hazard.map(Verdict::Hazard)).zip(Some(height)))
}

/// Whether each looks like junk. Only before the import of old names does this wait for the disk.
pub(super) fn are_suspect(context: &Context, submissions: &[Submission]) -> Vec<bool> {
    let ask = |ledger: &Ledger| {
        let is_junk = |(submission, fate): (&Submission, Option<Fate>)| {
            fate.is_some() || ledger.hazard(&submission.content.action).is_some()
        };
        (
            Vec::from_iter(submissions.iter().zip(ledger.junk_fates(submissions)).map(is_junk)),
            ledger.import().is_some(),
        )
    };
    let Ok((are_junk, may_lack_names)) = context.sources.reader.ledger().read().live().map(ask) else {
        return vec![true; submissions.len()];
    };
    let has_unknown_history = |content: &Content| {
        context.names(Height(0)).is_ok_and(|names| {
            content.action.actors().iter().any(|(actor, _)| names.is_history_unknown(*actor))
                && fate_by_name(&names, content) == Ok(Some(Fate::HistoryUnknown))
        })
    };
    let is_suspect = |(Submission { content, .. }, is_junk): (&Submission, bool)| {
        is_junk || may_lack_names && content.name.is_some() && has_unknown_history(content)
    };
    submissions.iter().zip(are_junk).map(is_suspect).collect()
}
