//! First receipts for submissions that come again. This work has threads and limits of its own, and
//! shares nothing with settlement but the disk.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use switchyard_api::{Cause, Refusal};
use switchyard_ledger::NameRecord;
use switchyard_replica::Search;
use switchyard_types::*;

use super::ticket::{Ticket, conflict};
use crate::allowance::{Allowance, Charge};
use crate::context::Context;
use crate::limits::*;
use crate::stored::{self, Proof, StoredBlock};

#[derive(Clone)]
pub struct Retries {
    duplicates: Queue,
    searches: Queue,
}

#[derive(Clone)]
struct Queue {
    jobs: mpsc::Sender<Job>,
    allowance: Arc<Allowance>,
}

struct Job {
    ticket: Ticket,
    /// The history must reach it before the job can be done.
    height: Height,
    _held: Charge,
}

type Resolve = fn(&mut Finder, &Submission, Height) -> Result<Proof, Refusal>;

impl Retries {
    pub fn start(context: &Arc<Context>) -> io::Result<Self> {
        Ok(Self {
            duplicates: Queue::start(context, "retries", RETRY_BYTES_MAX, Finder::duplicate)?,
            searches: Queue::start(context, "searches", SEARCH_BYTES_MAX, Finder::late)?,
        })
    }

    pub(super) fn duplicate(&self, context: &Context, ticket: Ticket, first: Height) {
        self.duplicates.push(context, ticket, first);
    }

    /// The block at `certified` is past the submission's window.
    pub(super) fn late(&self, context: &Context, ticket: Ticket, certified: Height) {
        self.searches.push(context, ticket, certified);
    }
}

impl Queue {
    fn start(context: &Arc<Context>, name: &str, bytes_max: usize, resolve: Resolve) -> io::Result<Self> {
        let (jobs, received) = mpsc::channel();
        let finder = Finder { context: context.clone(), blocks: Vec::new() };
        thread::Builder::new().name(name.into()).spawn(move || finder.run(received, resolve))?;
        Ok(Self { jobs, allowance: Allowance::new(bytes_max) })
    }

    fn push(&self, context: &Context, ticket: Ticket, height: Height) {
        match self.allowance.take(ticket.submission.len() + ANSWER_OVERHEAD_BYTES) {
            Some(_held) => {
                self.jobs.send(Job { ticket, height, _held }).expect("the thread outlives its queue")
            }
            None => ticket.refuse(context.refusal(Cause::Busy, "too many retries wait for their receipts")),
        }
    }
}

struct Finder {
    context: Arc<Context>,
    /// The blocks last read.
    blocks: Vec<StoredBlock>,
}

impl Finder {
    /// Jobs are taken in order of height, so the more that wait, the more of them share each read.
    /// It rests for as long as it works, so that no storm takes more than half a core.
    fn run(mut self, received: mpsc::Receiver<Job>, resolve: Resolve) {
        let mut worked = Duration::ZERO;
        while let Ok(first) = received.recv() {
            let mut jobs: Vec<_> = [first].into_iter().chain(received.try_iter()).collect();
            jobs.sort_by_key(|job| job.height);
            let deadline = Instant::now() + LAG_WAIT_MAX;
            for Job { ticket, height, _held } in jobs.into_iter().filter(|job| !job.ticket.is_abandoned()) {
                self.await_history(height, deadline);
                let start = Instant::now();
                let result = resolve(&mut self, &ticket.decode(), height);
                ticket.answer(result);
                worked += start.elapsed();
                if worked >= RETRY_SHIFT {
                    thread::sleep(std::mem::take(&mut worked));
                }
            }
            self.blocks.clear();
        }
    }

    fn await_history(&self, height: Height, deadline: Instant) {
        while self.context.sources.reader.history().tip().height < height && Instant::now() < deadline {
            thread::sleep(LAG_POLL_INTERVAL);
        }
    }

    /// The ledger tells a retry from a conflict by a short hash, so the contents are compared again here.
    fn duplicate(&mut self, submission: &Submission, first: Height) -> Result<Proof, Refusal> {
        let content = &submission.content;
        let stored = self.block(first).map_err(|refusal| without_receipt(content, first, refusal))?;
        let mut lookups = [Lookup::Id(content.id)].into_iter().chain(stored::name_of(content));
        let position = lookups.find_map(|lookup| stored.find(content.scope(), lookup));
        let position = position.ok_or_else(|| without_receipt(content, first, stored::at_odds(first)))?;
        let held = &stored.block.entries[position].submission.content;
        let is_same = held.name == content.name && held.action == content.action;
        if is_same { Ok(stored.prove(position)) } else { Err(conflict(first)) }
    }

    fn late(&mut self, submission: &Submission, certified: Height) -> Result<Proof, Refusal> {
        let refusal = |cause, detail| Refusal::new(cause, certified.0, detail);
        let content = &submission.content;
        if self.is_outdated(content, certified) {
            return Err(refusal(
                Cause::Expired,
                "it is from before a recovery, or tied to another era, and no block holds it",
            ));
        }
        let found = match self.context.sources.reader.history().find(content.scope(), content.id) {
            Ok(Search::Unsure) | Err(_) => self.find_by_name(submission),
            Ok(found) => found,
        };
        match found {
            Search::Found(first) => self.duplicate(submission, first),
            Search::Absent => Err(refusal(Cause::Expired, "its window has passed, and no block holds it")),
            Search::Unsure => Err(refusal(
                Cause::OutcomeUnknown,
                "its window has passed, and this validator lacks some of the window's blocks",
            )),
        }
    }

    /// Whether it was late within its minute, in which the ledger remembers every id.
    fn is_outdated(&self, content: &Content, late_at: Height) -> bool {
        let ledger = self.context.sources.reader.ledger().read();
        let Header { height, time, .. } = *ledger.certified();
        height >= late_at
            && time <= content.id.time() + limits::ID_LATE_MAX
            && ledger.live().is_ok_and(|ledger| ledger.find_id(content.scope(), &content.id).is_none())
    }

    /// Names are never pruned, so a named submission is in a block only if its name has these contents.
    fn find_by_name(&self, submission: &Submission) -> Search {
        let Some(name @ Name { label, .. }) = &submission.content.name else { return Search::Unsure };
        let part = &name.part();
        let is_repeated = |used: &NameRecord| used.is_repeated_by(submission);
        match self.context.sources.reader.name_record(submission.content.scope(), label, *part) {
            Ok(used) => {
                used.filter(is_repeated).map_or(Search::Absent, |used| Search::Found(used.first.height))
            }
            Err(_) => Search::Unsure,
        }
    }

    fn block(&mut self, height: Height) -> Result<&StoredBlock, Refusal> {
        if !self.blocks.iter().any(|stored| stored.height() == height) {
            self.blocks = StoredBlock::read_step(&self.context, height)?;
        }
        self.blocks.iter().find(|stored| stored.height() == height).ok_or_else(|| stored::at_odds(height))
    }
}

/// The submission is known to be in the block at `first`, so this must not read as if it had had no effect.
fn without_receipt(content: &Content, first: Height, unread: Refusal) -> Refusal {
    let detail = format!("it is final in block {first}, but {}", unread.detail);
    match unread.cause() {
        Cause::Pruned if content.name.is_some() => Refusal::new(Cause::Used, first.0, detail),
        _ => Refusal::new(Cause::OutcomeUnknown, first.0, detail),
    }
}
