//! Answers submissions that no block could or should include, without having them ordered and stored.
//!
//! The intake goes by this validator's own state, which may lag. So the verdict waits for a state that holds all
//! that any validator had acknowledged, such as the opening of the payer's account. Meanwhile the rest of the
//! suspect's stream is held at the door, so that a suspect that is cleared keeps its place.

use std::sync::Arc;

use switchyard_api::{Cause, Refusal};
use switchyard_ledger::NameRecord;
use switchyard_replica::{Application, Unreadable};
use switchyard_types::*;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::answers::answer_excluded;
use super::ticket::Ticket;
use super::{BUSY, Retries};
use crate::allowance::{Allowance, Charge};
use crate::context::Context;
use crate::limits::ANSWER_OVERHEAD_BYTES;
use crate::read::Source;
use crate::stored::behind;

/// The part of the clients' room that junk can fill.
const WAITING_BYTES_MAX: usize = switchyard_engine::budget::CLIENT_BYTES_MAX / 8;

pub struct Junk {
    suspects: UnboundedSender<(Ticket, Charge)>,
    allowance: Arc<Allowance>,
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
        let submissions: Vec<_> = suspects.iter().map(|(ticket, _)| ticket.decode()).collect();
        let fates = match context.fresh_height().await {
            Ok(fresh) => {
                let all = move |context: &Context| {
                    submissions.iter().map(|one| fate(context, one, fresh)).collect()
                };
                context.read::<Vec<_>>(Source::Disk, all).await
            }
            Err(refusal) => Err(refusal),
        };
        for (place, (mut ticket, _held)) in suspects.drain(..).enumerate() {
            let _hold = ticket.hold.take();
            match fates.as_ref().map(|fates| fates[place]) {
                Ok(Some((fate, height))) => answer_excluded(&context, &retries, ticket, fate, height),
                Ok(None) => context.door.put_back(ticket),
                Err(refusal) => ticket.refuse(refusal.clone()),
            }
        }
    }
}

/// Its fate and the certified height, if it is still junk at `fresh`. A retry learns of its first inclusion even
/// if it has since become late or lost its authority.
fn fate(
    context: &Context,
    submission: &Submission,
    fresh: Height,
) -> Result<Option<(Fate, Height)>, Refusal> {
    let guard = context.sources.reader.ledger().read();
    let ledger = guard.live().map_err(|_| behind(guard.certified().height))?;
    let (height, content) = (ledger.certified().height, &submission.content);
    if height < fresh {
        return Err(behind(height));
    }
    let (fate, by_id) = (ledger.junk_fate(submission), ledger.find_id(content.scope(), &content.id));
    drop(guard);
    if let Some(first) = by_id {
        return Ok(Some((Fate::Duplicate { first }, height)));
    }
    let by_name = content.name.as_ref().map(|name| fate_by_name(context, submission, name)).transpose();
    let by_name =
        by_name.map_err(|error| context.refusal(Cause::OutcomeUnknown, error.to_string()))?.flatten();
    let duplicate = by_name.filter(|fate| matches!(fate, Fate::Duplicate { .. }));
    Ok(duplicate.or(fate).or(by_name).map(|fate| (fate, height)))
}

/// A part that follows one which the ledger holds is the ledger's to judge, whatever other jobs of its first payer once had the name.
/// It can never be ordered once the ledger has forgotten the part before, so that is a conflict too.
fn fate_by_name(context: &Context, submission: &Submission, name: &Name) -> Result<Option<Fate>, Unreadable> {
    let (reader, scope) = (&context.sources.reader, submission.content.scope());
    let in_ledger = |part| reader.name_record(scope, &name.label, part);
    let before = name.part().checked_sub(1);
    let previous = before.map(in_ledger).transpose()?.flatten();
    let goes_on = previous.as_ref().is_some_and(|previous| previous.first.job == job_mark(&name.job))
        && in_ledger(name.part())?.is_none();
    let is_repeated = |used: &NameRecord| used.is_repeated_by(submission);
    if !goes_on && let Some(used) = reader.name_record(scope, &name.label, name.part())? {
        let first = used.first.height;
        return Ok(Some(if is_repeated(&used) {
            Fate::Duplicate { first }
        } else {
            Fate::Conflict { first }
        }));
    }
    for (payer, part) in submission.content.further_parts() {
        let used = reader.first_use(Scope::Account(payer), &name.label, part)?;
        if let Some(used) = used.filter(|used| part == name.part() || used.job != job_mark(&name.job)) {
            return Ok(Some(Fate::Conflict { first: used.height }));
        }
    }
    let Some(before) = before.filter(|_| previous.is_none()) else { return Ok(None) };
    let forgotten = reader.first_use(scope, &name.label, before)?.filter(|_| in_ledger(before) == Ok(None));
    Ok(forgotten.map(|old| Fate::Conflict { first: old.height }))
}

/// Whether it looks like junk.
pub(super) fn is_suspect(context: &Context, submission: &Submission) -> bool {
    context.sources.reader.ledger().read().check(submission).is_some()
}
