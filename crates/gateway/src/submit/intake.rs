//! The thread that checks submissions and makes batches of them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use switchyard_api::Cause;
use switchyard_engine::Input;
use switchyard_types::*;

use super::door::Cut;
use super::ticket::Ticket;
use super::{BEHIND, BUSY};
use crate::Stage;
use crate::context::Context;
use crate::limits::ROOM_POLL_INTERVAL;

pub struct Intake {
    context: Arc<Context>,
}

impl Intake {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context }
    }

    pub fn run(self) {
        let context = &self.context;
        let mut due = Instant::now();
        while let Some(Cut { runs, first_arrival, overdue }) = context.door.cut(due) {
            let (cause, detail) =
                context.door.room().map_or((Cause::Behind, BEHIND), |_| (Cause::Busy, BUSY));
            overdue.into_iter().for_each(|ticket| ticket.refuse(context.refusal(cause, detail)));
            let Some(first_arrival) = first_arrival else {
                std::thread::sleep(ROOM_POLL_INTERVAL);
                continue;
            };
            due = Instant::now() + Duration::from_micros(context.batch_interval_us.load(Relaxed));
            self.take(runs.into_iter().map(|run| self.sift(run, check_form)).collect());
            (context.sources.observe)(Stage::Intake, first_arrival.elapsed());
        }
    }

    /// After a bad signature, the streams that sent none go first, and only the others' submissions are
    /// checked one by one.
    fn take(&self, runs: Vec<Vec<Ticket>>) {
        if let Some(batch) = self.check(runs.iter().flatten()) {
            return self.submit(batch, runs.into_iter().flatten().collect());
        }
        let several = runs.len() > 1;
        let (clean, tainted): (Vec<_>, Vec<_>) =
            runs.into_iter().partition(|run| several && self.check(run.iter()).is_some());
        self.submit_good(clean.into_iter().flatten().collect());
        let check_signature = |ticket: &Ticket| {
            let signed = ticket.decode().is_signed_for(&self.context.network);
            if signed { Ok(()) } else { Err(SubmissionError::BadSignature) }
        };
        self.submit_good(self.sift(tainted.into_iter().flatten().collect(), check_signature));
    }

    /// Refuses those that fail `check`, and returns the rest.
    fn sift(
        &self,
        tickets: Vec<Ticket>,
        check: impl Fn(&Ticket) -> Result<(), SubmissionError>,
    ) -> Vec<Ticket> {
        let sift = |ticket| match check(&ticket) {
            Ok(()) => Some(ticket),
            Err(error) => {
                ticket.refuse(self.context.refusal(cause_of(&error), error.to_string()));
                None
            }
        };
        tickets.into_iter().filter_map(sift).collect()
    }

    /// None if a signature is bad, or if there are no tickets.
    fn check<'a>(&self, tickets: impl Iterator<Item = &'a Ticket>) -> Option<Verified<Batch>> {
        let encodings: Vec<_> = tickets.map(|ticket| &ticket.submission[..]).collect();
        Batch::new(encodings.concat().into()).ok()?.check(&self.context.network)
    }

    fn submit_good(&self, tickets: Vec<Ticket>) {
        if !tickets.is_empty() {
            self.submit(self.check(tickets.iter()).expect("batch and single checks agree"), tickets);
        }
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

fn check_form(ticket: &Ticket) -> Result<(), SubmissionError> {
    let mut rest = &ticket.submission[..];
    Submission::read(&mut rest)?;
    match rest.len() {
        0 => Ok(()),
        bytes => Err(SubmissionError::Malformed { reason: format!("{bytes} bytes follow its end") }),
    }
}

fn cause_of(error: &SubmissionError) -> Cause {
    match error {
        SubmissionError::BadSignature => Cause::BadSignature,
        SubmissionError::Size { .. } | SubmissionError::TransferCount { count: 1.. } => Cause::TooLarge,
        _ => Cause::Malformed,
    }
}
