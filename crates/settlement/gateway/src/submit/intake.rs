//! The thread that checks submissions and makes batches of them.
//!
//! It makes one batch at a time, so each stream keeps its order. Idle cores share the check of each batch.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use switchyard_api::Cause;
use switchyard_door::{Cut, ROOM_POLL_INTERVAL};
use switchyard_engine::Input;
use switchyard_types::*;

use super::junk::are_suspect;
use super::ticket::Ticket;
use super::{BEHIND, BUSY, Junk};
use crate::Stage;
use crate::context::Context;

pub struct Intake {
    context: Arc<Context>,
    junk: Junk,
}

impl Intake {
    pub fn new(context: Arc<Context>, junk: Junk) -> Self {
        Self { context, junk }
    }

    pub fn run(self) {
        let context = &self.context;
        let mut due = Instant::now();
        while context.door.wait(due) {
            let Cut { runs, first_arrival, overdue } = context.door.cut(Instant::now());
            let (cause, detail) =
                context.door.room().map_or((Cause::Behind, BEHIND), |_| (Cause::Busy, BUSY));
            overdue.into_iter().for_each(|ticket| ticket.refuse(context.refusal(cause, detail)));
            let Some(first_arrival) = first_arrival else {
                std::thread::sleep(ROOM_POLL_INTERVAL);
                continue;
            };
            due = Instant::now() + Duration::from_micros(context.batch_interval_us.load(Relaxed));
            let suspects = self.admit(runs);
            (context.sources.observe)(Stage::Intake, first_arrival.elapsed());
            self.take(suspects, |_, tickets| {
                tickets.into_iter().for_each(|ticket| self.junk.push(context, ticket))
            });
        }
    }

    /// Submits those that a block could include now, and returns those that look like junk.
    ///
    /// The ledger is asked once for the whole batch. If it is executing a block, the signatures are checked meanwhile.
    fn admit(&self, runs: Vec<Vec<Ticket>>) -> Vec<Vec<Ticket>> {
        let (context, mut submissions) =
            (&*self.context, Vec::with_capacity(runs.iter().map(Vec::len).sum()));
        let mut runs: Vec<_> = runs.into_iter().map(|run| self.decode(run, &mut submissions)).collect();
        let is_executing = context.sources.reader.ledger().is_locked_exclusive();
        let checked = is_executing.then(|| self.check(runs.iter().flatten())).flatten();
        let mut verdicts = are_suspect(context, &submissions).into_iter();
        let take_suspects =
            |run: &mut Vec<_>| Vec::from_iter(run.extract_if(.., |_| verdicts.next() == Some(true)));
        let suspects: Vec<_> = runs.iter_mut().map(take_suspects).collect();
        match checked.filter(|_| suspects.iter().all(Vec::is_empty)) {
            Some(batch) => self.submit(batch, runs.into_iter().flatten().collect()),
            None => self.take(runs, |batch, tickets| self.submit(batch, tickets)),
        }
        suspects
    }

    /// Refuses the malformed. Returns the others, and adds them to `submissions`.
    fn decode(&self, run: Vec<Ticket>, submissions: &mut Vec<Submission>) -> Vec<Ticket> {
        let well_formed = |ticket: Ticket| match Submission::read_whole(&ticket.submission) {
            Ok(submission) => {
                submissions.push(submission);
                Some(ticket)
            }
            Err(error) => {
                self.refuse(ticket, &error);
                None
            }
        };
        run.into_iter().filter_map(well_formed).collect()
    }

    /// Gives `pass` the well-signed tickets, as batches. After a bad signature, the streams that sent none go
    /// first, and only the others' submissions are checked one by one.
    fn take(&self, mut runs: Vec<Vec<Ticket>>, pass: impl Fn(Verified<Batch>, Vec<Ticket>)) {
        runs.retain(|run| !run.is_empty());
        if let Some(batch) = self.check(runs.iter().flatten()) {
            return pass(batch, runs.into_iter().flatten().collect());
        }
        let pass_good = |tickets: Vec<Ticket>| {
            if !tickets.is_empty() {
                pass(self.check(tickets.iter()).expect("batch and single checks agree"), tickets);
            }
        };
        let several = runs.len() > 1;
        let (clean, tainted): (Vec<_>, Vec<_>) =
            runs.into_iter().partition(|run| several && self.check(run.iter()).is_some());
        pass_good(clean.into_iter().flatten().collect());
        let is_signed = |ticket: &Ticket| ticket.decode().is_signed_for(&self.context.network);
        let (signed, forged): (Vec<_>, Vec<_>) = tainted.into_iter().flatten().partition(is_signed);
        forged.into_iter().for_each(|ticket| self.refuse(ticket, &SubmissionError::BadSignature));
        pass_good(signed);
    }

    fn refuse(&self, ticket: Ticket, error: &SubmissionError) {
        ticket.refuse(self.context.refusal(cause_of(error), error.to_string()));
    }

    /// None if a signature is bad, or if there are no tickets.
    fn check<'a>(&self, tickets: impl Iterator<Item = &'a Ticket>) -> Option<Verified<Batch>> {
        let encodings: Vec<_> = tickets.map(|ticket| &ticket.submission[..]).collect();
        Batch::new(encodings.concat().into()).ok()?.check(&self.context.network)
    }

    fn submit(&self, batch: Verified<Batch>, mut tickets: Vec<Ticket>) {
        // So that each submission is held once.
        let mut rest = batch.bytes().clone();
        for ticket in &mut tickets {
            ticket.submission = rest.split_to(ticket.submission.len());
        }
        if self.context.pending.insert(batch.id(), tickets) {
            self.context.door.use_room(batch.bytes().len());
            (self.context.sources.engine)(Input::Submit(batch));
        }
    }
}

fn cause_of(error: &SubmissionError) -> Cause {
    match error {
        SubmissionError::BadSignature => Cause::BadSignature,
        SubmissionError::NewerFormat => Cause::NewerFormat,
        SubmissionError::Size { .. } | SubmissionError::TransferCount { count: 1.. } => Cause::TooLarge,
        _ => Cause::Malformed,
    }
}
