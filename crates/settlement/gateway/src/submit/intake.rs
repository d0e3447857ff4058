//! The thread that checks submissions and makes batches of them.
//!
//! It makes one batch at a time, so each stream keeps its order. While full batches queue, a helper checks every second one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use switchyard_api::Cause;
use switchyard_door::{Cut, ROOM_POLL_INTERVAL};
use switchyard_engine::Input;
use switchyard_parallel::{Helper, Offer};
use switchyard_types::*;

use super::junk::are_suspect;
use super::ticket::Ticket;
use super::{BEHIND, BUSY, Junk};
use crate::Stage;
use crate::context::Context;

/// None if a submission is bad, or if there is none.
type Checked = Option<Verified<Batch>>;

pub struct Intake {
    context: Arc<Context>,
    junk: Junk,
    checker: Helper<Checked>,
}

impl Intake {
    pub fn new(context: Arc<Context>, junk: Junk) -> std::io::Result<Self> {
        Ok(Self { context, junk, checker: Helper::start("checker")? })
    }

    pub fn run(mut self) {
        let (context, mut due) = (self.context.clone(), Instant::now());
        while context.door.wait(due) {
            let now = Instant::now();
            let first = context.door.cut(now);
            if first.first_arrival.is_none() {
                self.handle(first, None);
                std::thread::sleep(ROOM_POLL_INTERVAL);
                continue;
            }
            due = now + Duration::from_micros(context.batch_interval_us.load(Relaxed));
            let second = context.door.cut_after(&first, now);
            let batch = second.as_ref().and_then(|cut| batch_of(cut.runs.iter().flatten()));
            let network = context.network;
            let offer = batch.map(|batch| self.checker.offer(move || batch.clone().check(&network)));
            self.handle(first, None);
            if let Some(second) = second {
                self.handle(second, offer);
            }
        }
    }

    /// The `offer` is that of the check of all the cut's submissions.
    fn handle(&mut self, Cut { runs, first_arrival, overdue }: Cut<Ticket>, offer: Option<Offer<Checked>>) {
        let (cause, detail) =
            self.context.door.room().map_or((Cause::Behind, BEHIND), |_| (Cause::Busy, BUSY));
        overdue.into_iter().for_each(|ticket| ticket.refuse(self.context.refusal(cause, detail)));
        let Some(first_arrival) = first_arrival else { return };
        let suspects = self.admit(runs, offer);
        (self.context.sources.observe)(Stage::Intake, first_arrival.elapsed());
        self.take(suspects, |_, tickets| {
            tickets.into_iter().for_each(|ticket| self.junk.push(&self.context, ticket))
        });
    }

    /// Submits those that a block could include now, and returns those that look like junk.
    ///
    /// The ledger is asked once for the whole batch. If it is executing a block, the signatures are checked meanwhile.
    fn admit(&mut self, runs: Vec<Vec<Ticket>>, offer: Option<Offer<Checked>>) -> Vec<Vec<Ticket>> {
        let (context, count) = (&*self.context, runs.iter().map(Vec::len).sum());
        let mut submissions = Vec::with_capacity(count);
        let mut runs: Vec<_> = runs.into_iter().map(|run| self.decode(run, &mut submissions)).collect();
        // Two malformed submissions can make a sound one when they are joined.
        let offer = offer.filter(|_| submissions.len() == count);
        let checks_first = offer.is_none() && context.sources.reader.ledger().is_locked_exclusive();
        let checked = checks_first.then(|| self.check(runs.iter().flatten())).flatten();
        let mut verdicts = are_suspect(context, &submissions).into_iter();
        let take_suspects =
            |run: &mut Vec<_>| Vec::from_iter(run.extract_if(.., |_| verdicts.next() == Some(true)));
        let suspects: Vec<_> = runs.iter_mut().map(take_suspects).collect();
        let is_whole = suspects.iter().all(Vec::is_empty);
        match is_whole.then(|| checked.or_else(|| self.checker.take(offer?))).flatten() {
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

    fn check<'a>(&self, tickets: impl Iterator<Item = &'a Ticket>) -> Checked {
        batch_of(tickets)?.check(&self.context.network)
    }

    fn submit(&self, batch: Verified<Batch>, mut tickets: Vec<Ticket>) {
        // So that each submission is held once.
        let mut rest = batch.bytes().clone();
        for ticket in &mut tickets {
            ticket.submission = rest.split_to(ticket.submission.len());
        }
        if self.context.pending.insert(batch.id(), tickets) {
            // In this order, a new word from the engine may count the batch twice for a moment, but cannot miss it.
            let bytes = batch.bytes().len();
            (self.context.sources.engine)(Input::Submit(batch));
            self.context.door.use_room(bytes);
        }
    }
}

fn batch_of<'a>(tickets: impl Iterator<Item = &'a Ticket>) -> Option<Batch> {
    Batch::new(Vec::from_iter(tickets.map(|ticket| &ticket.submission[..])).concat().into()).ok()
}

fn cause_of(error: &SubmissionError) -> Cause {
    match error {
        SubmissionError::BadSignature => Cause::BadSignature,
        SubmissionError::NewerFormat => Cause::NewerFormat,
        SubmissionError::Size { .. } | SubmissionError::TransferCount { count: 1.. } => Cause::TooLarge,
        _ => Cause::Malformed,
    }
}
