//! Answers from a fresh commit. Only this validator's own batches are looked at.

use std::sync::Arc;
use std::time::Instant;

use switchyard_api::{Cause, Refusal};
use switchyard_types::{
    Batch, BatchStart, Commit, Content, Digest, Execution, Fate, GenerationPlace, Height, Outcome, Step,
};

use super::pending::PendingBatch;
use super::ticket::{Ticket, conflict};
use super::{HISTORY_UNKNOWN, Retries};
use crate::Stage;
use crate::context::Context;
use crate::stored::Proof;
use crate::view::EncodedFinality;

pub fn answer(
    context: &Context,
    retries: &Retries,
    commit: &Commit,
    finality: &Arc<EncodedFinality>,
    committed_at: Instant,
) {
    for Step { batches, execution, .. } in &commit.steps {
        let answerer = Answerer { context, retries, execution, finality };
        for (place, (batch, &start)) in batches.iter().zip(&execution.starts).enumerate() {
            if place >= execution.batches_used as usize {
                // The epoch ended within it, and the engine orders it again for the sake of the rest.
                context.pending.visit(batch.id(), |pending| answerer.answer_batch(batch, start, pending));
            } else if let Some(mut pending) = context.pending.take(batch.id()) {
                answerer.answer_batch(batch, start, &mut pending);
                (context.sources.observe)(Stage::Ordering, committed_at - pending.since);
                (context.sources.observe)(Stage::Answering, committed_at.elapsed());
            }
        }
    }
}

struct Answerer<'a> {
    context: &'a Context,
    retries: &'a Retries,
    execution: &'a Execution,
    finality: &'a Arc<EncodedFinality>,
}

impl Answerer<'_> {
    fn answer_batch(&self, batch: &Batch, start: BatchStart, pending: &mut PendingBatch) {
        let mut cursor = Cursor::new(self.execution, start);
        let fates = &self.execution.fates[start.fates as usize..];
        for (place, (glance, &fate)) in batch.glances().zip(fates).enumerate() {
            let proof =
                (fate == Fate::Included).then(|| cursor.next(glance.encoding, glance.weight, self.finality));
            // The last copy takes the proof itself, since the first clone of its bytes would allocate.
            for (proof, slots) in std::iter::repeat_n(proof, pending.copies.len()).zip(&mut pending.copies) {
                let Some(ticket) = slots[place].take() else { continue };
                match proof {
                    Some(proof) => ticket.answer(Ok(proof)),
                    None => answer_excluded(self.context, self.retries, ticket, fate, self.finality.last),
                }
            }
        }
    }
}

/// `certified` is a height at which the submission had this fate.
pub(super) fn answer_excluded(
    context: &Context,
    retries: &Retries,
    ticket: Ticket,
    fate: Fate,
    certified: Height,
) {
    let refusal = |cause, detail| Refusal::new(cause, certified.0, detail);
    let refusal = match fate {
        Fate::Included => unreachable!("an included submission has a proof"),
        Fate::Duplicate { first } => return retries.duplicate(context, ticket, first),
        Fate::OtherGeneration if !is_generation_over(context, &ticket.decode().content, certified) => {
            refusal(Cause::Behind, "this validator does not know the generation that it signs")
        }
        Fate::Late | Fate::OtherGeneration | Fate::Fenced => return retries.late(context, ticket, certified),
        Fate::Conflict { first } => conflict(first),
        Fate::Early => refusal(Cause::Early, "the time in its id is ahead of the network's: check the clock"),
        Fate::UnknownPayer => refusal(Cause::UnknownPayer, "an account for which it acts does not exist"),
        Fate::Unauthorised => refusal(
            Cause::Unauthorised,
            "its key does not own all that it acts on, or has not reached the fence that it signs",
        ),
        Fate::OutOfOrder => return context.waiting.push(context, Ticket { was_ordered: true, ..ticket }),
        Fate::Overtaken => refusal(
            Cause::Overtaken,
            "other submissions hold lines of this job: read the name's results, and send only the rest",
        ),
        Fate::HistoryUnknown if !ticket.decode().content.action.issuers().is_empty() => refusal(
            Cause::HistoryUnknown,
            "an earlier version may have used the name, and the old names have not been imported, or the issuer has not listed the former issuers",
        ),
        Fate::HistoryUnknown => refusal(Cause::HistoryUnknown, HISTORY_UNKNOWN),
        Fate::Paused => refusal(
            Cause::Paused,
            "its currency has been paused since a rollback, until the issuer resumes it, or an account is suspended until its member runs `switchyard member resume`. `status` shows who is suspended",
        ),
        Fate::Full => refusal(
            Cause::Full,
            "there is no room for its id or its name just now, or it waits for an overdue hold's money, or for members to retire again after a rollback",
        ),
        Fate::Crowded => refusal(Cause::Conflict, "another member's validator is getting a new key"),
        Fate::OutOfNames => {
            refusal(Cause::OutOfNames, "its payer or its member may use no further name before midnight UTC")
        }
    };
    ticket.refuse(refusal);
}

/// Whether this chain is known to have left the submission's generation behind by the height `certified`.
pub(super) fn is_generation_over(context: &Context, content: &Content, certified: Height) -> bool {
    content.terms.generation.is_none_or(|mark| {
        match context.view.handoffs().place_of(&context.network, mark) {
            GenerationPlace::Earlier { last } => last.height <= certified,
            GenerationPlace::Superseded => true,
            GenerationPlace::Current | GenerationPlace::Unknown => false,
        }
    })
}

/// Walks the included submissions of one execution.
struct Cursor<'a> {
    execution: &'a Execution,
    block: usize,
    /// Entries and transfers so far, from the start of that block.
    position: u32,
    index: u32,
    outcomes: &'a [Outcome],
    /// Its memory serves every answer.
    path: Vec<Digest>,
}

impl<'a> Cursor<'a> {
    fn new(execution: &'a Execution, start: BatchStart) -> Self {
        let outcomes = &execution.outcomes[start.outcomes as usize..];
        Self {
            execution,
            block: 0,
            position: start.entries,
            index: start.outcomes,
            outcomes,
            path: Vec::new(),
        }
    }

    fn next(&mut self, submission: &[u8], weight: usize, finality: &Arc<EncodedFinality>) -> Proof {
        let Execution { headers, trees, .. } = self.execution;
        while self.position >= headers[self.block].entries {
            self.position -= headers[self.block].entries;
            self.index -= headers[self.block].transfers;
            self.block += 1;
        }
        let (height, path) = (headers[self.block].height, &mut self.path);
        path.clear();
        path.extend(trees[self.block].siblings(self.position));
        let outcomes = self.outcomes.split_off(..weight).expect("each transfer has an outcome");
        // An `Inclusion`, without encoding the submission again.
        let (before, after) = ((height, self.position), (self.index, outcomes, &path[..]));
        let bytes = borsh::object_length(&(before, after)).expect("counting bytes cannot fail");
        let mut inclusion = Vec::with_capacity(bytes + submission.len());
        let write = |bytes: &mut Vec<u8>| {
            borsh::to_writer(&mut *bytes, &before)?;
            bytes.extend_from_slice(submission);
            borsh::to_writer(bytes, &after)
        };
        write(&mut inclusion).expect("writing to memory cannot fail");
        self.position += 1;
        self.index += weight as u32;
        Proof { height, inclusion: inclusion.into(), finality: finality.clone() }
    }
}
