//! First receipts for submissions that come again. This work has threads and limits of its own, and
//! shares nothing with settlement but the disk.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use switchyard_api::{Cause, Refusal};
use switchyard_door::Queued;
use switchyard_ledger::{NameReader, Wanted, fate_by_name};
use switchyard_limits::{Allowance, Charge};
use switchyard_replica::{Application, Search};
use switchyard_types::{
    Content, Cut, Fate, GenerationPlace, Header, Height, Lookup, Name, NameState, Submission, contents_mark,
    job_mark, limits,
};

use super::ticket::{Ticket, conflict};
use crate::context::Context;
use crate::limits::*;
use crate::stored::{self, NO_ROOM_FOR_RECEIPT, Proof, StoredBlock};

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

    /// No block after `certified` can include the submission.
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
                match result.map(|proof| proof.try_hold(&ticket.finalities)).transpose() {
                    Some(result) => ticket.answer(result),
                    None => ticket.refuse(self.context.refusal(Cause::Busy, NO_ROOM_FOR_RECEIPT)),
                }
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
        let lookups = [Lookup::Id(content.id)].into_iter().chain(by_name(content));
        let positions: Vec<_> = lookups.filter_map(|lookup| stored.find(content.scope(), &lookup)).collect();
        let is_repeated =
            |position: &&usize| content.repeats(&stored.block.entries[**position].submission.content);
        match positions.iter().find(is_repeated) {
            Some(position) => Ok(stored.prove(*position)),
            None if positions.is_empty() => Err(without_receipt(content, first, stored::at_odds(first))),
            None => Err(conflict(first)),
        }
    }

    /// It is `expired` only on the word of a source that covers every block which could have included it.
    fn late(&mut self, submission: &Submission, certified: Height) -> Result<Proof, Refusal> {
        let content = &submission.content;
        let refusal =
            |cause, rest| Refusal::new(cause, certified.0, format!("{}, and {rest}", self.lapse(submission)));
        let sources = [Self::search_names, Self::search_ids, Self::search_history, Self::search_generations];
        let mut searches = sources.into_iter().filter_map(|search| search(self, content, certified));
        match searches.find(|search| *search != Search::Unsure) {
            Some(Search::Found(first)) => self.duplicate(submission, first),
            Some(_) => Err(refusal(Cause::Expired, "no block holds it")),
            None => Err(refusal(
                Cause::OutcomeUnknown,
                "this validator lacks some of the blocks that may hold it",
            )),
        }
    }

    /// Why no further block can include it.
    fn lapse(&self, submission: &Submission) -> &'static str {
        match self.context.sources.reader.ledger().read().check(submission) {
            _ if submission.content.terms.generation.is_none() => {
                "it is in the format of an earlier version (upgrade the program that signs)"
            }
            Some(Fate::OtherGeneration) => "it was signed before a recovery or an upgrade",
            Some(Fate::Fenced) => {
                "the fence of its key has been raised, or its account has got that key back since"
            }
            None if submission.content.lines().any(|line| line.detail.operation.record_id().is_some()) => {
                "a later try of the same join or accept has been refused"
            }
            _ => "its window or its deadline has passed",
        }
    }

    /// Names are never pruned, so a named submission is in a block only if the book says so. But the book may lack
    /// names of earlier versions.
    fn search_names(&self, content: &Content, certified: Height) -> Option<Search> {
        let (name, names) = (content.name.as_ref()?, &self.context.names(certified).ok()?);
        let Cut::Part(start) = name.cut else {
            return Some(match fate_by_name(names, content).ok()? {
                Some(Fate::Duplicate { first }) => Search::Found(first),
                _ => Search::Absent,
            });
        };
        let wanted = Wanted { job: Some(job_mark(&name.job)), start, submissions_max: 1 };
        let state = NameReader { names, scope: content.scope(), label: &name.label }.state(wanted);
        let NameState::Closed(mut closed) = state.ok()? else { return None };
        let part = closed.parts.pop().filter(|part| part.contents == contents_mark(name, &content.action))?;
        Some(Search::Found(part.first.height))
    }

    /// The ledger remembers every id until the end of its window, even at a validator that has none of the blocks.
    fn search_ids(&self, content: &Content, certified: Height) -> Option<Search> {
        let ledger = self.context.sources.reader.ledger().read();
        let Header { height, time, .. } = *ledger.certified();
        let is_whole = height >= certified && time <= content.id.time() + limits::ID_LATE_MAX;
        ledger
            .live()
            .ok()?
            .find_id(content.scope(), &content.id)
            .map(Search::Found)
            .or(is_whole.then_some(Search::Absent))
    }

    fn search_history(&self, content: &Content, _: Height) -> Option<Search> {
        self.context.sources.reader.history().find(content.scope(), content.id).ok()
    }

    /// No block of this chain is of a generation that it has superseded.
    fn search_generations(&self, content: &Content, _: Height) -> Option<Search> {
        let handoffs = self.context.view.handoffs();
        let place = handoffs.place_of(&self.context.network, content.terms.generation?);
        (place == GenerationPlace::Superseded).then_some(Search::Absent)
    }

    fn block(&mut self, height: Height) -> Result<&StoredBlock, Refusal> {
        if !self.blocks.iter().any(|stored| stored.height() == height) {
            self.blocks = StoredBlock::read_step(&self.context, height)?;
        }
        self.blocks.iter().find(|stored| stored.height() == height).ok_or_else(|| stored::at_odds(height))
    }
}

/// How its first actor finds it by its name.
fn by_name(content: &Content) -> Option<Lookup> {
    let Name { label, cut, .. } = content.name.clone()?;
    Some(match cut {
        Cut::Offsets(offsets) => Lookup::Line { label, line: offsets[0].first },
        Cut::Part(part) => Lookup::Name { label, part },
    })
}

/// The submission is known to be in the block at `first`, so this must not read as if it had had no effect.
fn without_receipt(content: &Content, first: Height, unread: Refusal) -> Refusal {
    let detail = format!("it is final in block {first}, but {}", unread.detail);
    match unread.cause() {
        Cause::Pruned if content.name.is_some() => Refusal::new(Cause::Used, first.0, detail),
        _ => Refusal::new(Cause::OutcomeUnknown, first.0, detail),
    }
}
