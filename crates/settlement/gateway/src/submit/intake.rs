//! The threads that check submissions and make batches of them.
//!
//! One waits on the admission queue while the others each work on a whole batch. The batches reach the engine in the order in which
//! they were cut, so each stream keeps its order.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use switchyard_api::{AWAITS_CLOCKS, Cause};
use switchyard_door::{Cut, Queued, ROOM_POLL_INTERVAL};
use switchyard_engine::{ClockNeeds, Input};
use switchyard_parallel::{Turn, Turns};
use switchyard_types::{Batch, Submission, SubmissionError, Verified};

use super::junk::are_suspect;
use super::ticket::Ticket;
use super::{BEHIND, BUSY, Junk};
use crate::Stage;
use crate::context::Context;

/// Without AVX-512, a thread checks about 50,000 submissions a second. More threads would let a flood of bad signatures
/// take the cores that ordering needs.
const THREADS_MAX: usize = 3;

pub struct Intake {
    context: Arc<Context>,
    junk: Junk,
    /// Held by the thread that waits on the admission queue.
    next: Mutex<NextCut>,
    /// What has been cut, and is still being worked on.
    bytes_in_hand: AtomicUsize,
}

struct NextCut {
    due: Instant,
    turns: Turns,
}

impl Intake {
    /// Its threads end when the admission queue closes.
    pub fn start(context: Arc<Context>, junk: Junk) -> io::Result<()> {
        let next = Mutex::new(NextCut { due: Instant::now(), turns: Turns::default() });
        let intake = Arc::new(Self { context, junk, next, bytes_in_hand: AtomicUsize::new(0) });
        let threads = thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
        std::iter::repeat_n(intake, threads).try_for_each(|intake| {
            thread::Builder::new().name("intake".into()).spawn(move || intake.run()).map(drop)
        })
    }

    fn run(&self) {
        while let Some((runs, cut_at, turn)) = self.cut() {
            let bytes = cost_of(&runs);
            let suspects = self.admit(runs, &turn);
            self.bytes_in_hand.fetch_sub(bytes, SeqCst);
            (self.context.sources.observe)(Stage::Intake, cut_at.elapsed());
            self.take(suspects, |_, tickets| {
                turn.wait();
                tickets.into_iter().for_each(|ticket| self.junk.push(&self.context, ticket))
            });
        }
    }

    /// Waits for the next batch's submissions, and tells when they were cut. None once the admission queue is closed.
    fn cut(&self) -> Option<(Vec<Vec<Ticket>>, Instant, Turn)> {
        let (context, mut next) = (&*self.context, self.next.lock());
        while context.admission_queue.wait(next.due) {
            let now = Instant::now();
            let Cut { runs, first_arrival, overdue } =
                context.admission_queue.cut_after(self.bytes_in_hand.load(SeqCst), now);
            let (cause, detail) =
                context.admission_queue.room().map_or((Cause::Behind, BEHIND), |_| (Cause::Busy, BUSY));
            overdue.into_iter().for_each(|ticket| ticket.refuse(context.refusal(cause, detail)));
            if let Some(first_arrival) = first_arrival {
                next.due = now + Duration::from_micros(context.batch_interval_us.load(Relaxed));
                self.bytes_in_hand.fetch_add(cost_of(&runs), SeqCst);
                (context.sources.observe)(Stage::AdmissionQueue, now - first_arrival);
                return Some((runs, now, next.turns.take()));
            }
            thread::sleep(ROOM_POLL_INTERVAL);
        }
        None
    }

    /// Submits those that a block could include now, and returns those that look like junk.
    ///
    /// The ledger is asked once for the whole batch. If it is executing a block, the signatures are checked meanwhile.
    fn admit(&self, runs: Vec<Vec<Ticket>>, turn: &Turn) -> Vec<Vec<Ticket>> {
        let (context, count) = (&*self.context, runs.iter().map(Vec::len).sum());
        let mut submissions = Vec::with_capacity(count);
        let mut runs: Vec<_> = runs.into_iter().map(|run| self.decode(run, &mut submissions)).collect();
        let checks_first = context.sources.reader.ledger().is_locked_exclusive();
        let checked = checks_first.then(|| self.check(runs.iter().flatten())).flatten();
        let mut verdicts = are_suspect(context, &submissions).into_iter();
        let take_suspects =
            |run: &mut Vec<_>| Vec::from_iter(run.extract_if(.., |_| verdicts.next() == Some(true)));
        let suspects: Vec<_> = runs.iter_mut().map(take_suspects).collect();
        self.refuse_for_clocks(&mut runs);
        let is_whole = runs.iter().map(Vec::len).sum::<usize>() == submissions.len();
        match checked.filter(|_| is_whole) {
            Some(batch) => self.submit(batch, runs.into_iter().flatten().collect(), turn),
            None => self.take(runs, |batch, tickets| self.submit(batch, tickets, turn)),
        }
        suspects
    }

    /// They must not share a batch with payments, which would then wait too.
    fn refuse_for_clocks(&self, runs: &mut [Vec<Ticket>]) {
        let wait = self.context.clock_wait.lock().clone();
        let waits = |ticket: &mut Ticket| wait.holds_back(ClockNeeds::of(&ticket.decode().content));
        for run in runs.iter_mut().filter(|_| wait.is_any()) {
            for ticket in run.extract_if(.., waits) {
                ticket.refuse(self.context.refusal(Cause::Busy, AWAITS_CLOCKS));
            }
        }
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

    /// None if a submission is bad, or if there is none.
    fn check<'a>(&self, tickets: impl Iterator<Item = &'a Ticket>) -> Option<Verified<Batch>> {
        batch_of(tickets)?.check(&self.context.network)
    }

    fn submit(&self, batch: Verified<Batch>, mut tickets: Vec<Ticket>, turn: &Turn) {
        // So that each submission is held once.
        let mut rest = batch.bytes().clone();
        for ticket in &mut tickets {
            ticket.submission = rest.split_to(ticket.submission.len());
        }
        let cost = tickets.iter().map(Ticket::cost).sum();
        turn.wait();
        if self.context.pending.insert(batch.id(), tickets) {
            // In this order, a new word from the engine may count the batch twice for a moment, but cannot miss it.
            (self.context.sources.engine)(Input::Submit(batch));
            self.context.admission_queue.use_room(cost);
        }
    }
}

fn cost_of(runs: &[Vec<Ticket>]) -> usize {
    runs.iter().flatten().map(Ticket::cost).sum()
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
