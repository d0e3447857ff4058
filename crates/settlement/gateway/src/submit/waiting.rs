//! Submissions that came before what they depend on. Each goes back to the admission queue once that has been committed, and takes
//! along those that wait only for it. So a pipeline that has lost its order is whole again after one more commit.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use switchyard_api::{Cause, Refusal};
use switchyard_ledger::NameReader;
use switchyard_limits::{Allowance, Charge};
use switchyard_types::{After, Content, Cut, Height, Name, Offset, Scope};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::ticket::Ticket;
use crate::context::Context;
use crate::limits::*;
use crate::read::Source;

const OUT_OF_ORDER: &str = "no block so far holds the submission that it comes after, or the earlier lines or the claims of its job: send those, and then this again";

pub struct Waiting {
    arrivals: Mutex<Vec<Waiter>>,
    arrived: Notify,
    allowance: Arc<Allowance>,
}

struct Waiter {
    ticket: Ticket,
    /// What it still waits for.
    needs: HashSet<Fact>,
    /// What its own inclusion will bring about.
    gives: Vec<Fact>,
    /// Its ticket may have waited before.
    arrived_at: Instant,
    _held: Charge,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Fact {
    Included(After),
    /// So many of an actor's lines are done under a label.
    Done(Scope, Arc<str>, u32),
}

/// What a submission needs, and what it gives.
fn facts_of(content: &Content) -> (HashSet<Fact>, Vec<Fact>) {
    let mut needs = HashSet::from_iter(content.terms.after.map(Fact::Included));
    let mut gives = vec![Fact::Included(After { scope: content.scope(), id: content.id })];
    if let Some(Name { label, cut: Cut::Offsets(offsets), .. }) = &content.name {
        let label = Arc::<str>::from(label.as_str());
        for ((actor, lines), &Offset { first, .. }) in content.action.actors().into_iter().zip(offsets) {
            needs.extend((first > 0).then(|| Fact::Done(actor, label.clone(), first)));
            gives.push(Fact::Done(actor, label.clone(), first + lines));
        }
    }
    (needs, gives)
}

impl Waiting {
    pub fn new() -> Self {
        Self {
            arrivals: Mutex::default(),
            arrived: Notify::new(),
            allowance: Allowance::new(OUT_OF_ORDER_BYTES_MAX),
        }
    }

    pub(super) fn push(&self, context: &Context, mut ticket: Ticket) {
        let ((mut needs, gives), arrived_at) = (facts_of(&ticket.decode().content), Instant::now());
        ticket.waiting_since.get_or_insert(arrived_at);
        // It lacks something that no fact stands for, such as a first try or a claim. So nothing sends it back again.
        if ticket.has_needs_met {
            needs.clear();
        }
        // A review copies each fact into tables of its own.
        let facts_bytes = 4 * (needs.len() + gives.len()) * size_of::<Fact>();
        match self.allowance.take(ticket.submission.len() + ANSWER_OVERHEAD_BYTES + facts_bytes) {
            Some(_held) => {
                self.arrivals.lock().push(Waiter { ticket, needs, gives, arrived_at, _held });
                self.arrived.notify_one();
            }
            None => ticket.refuse(context.refusal(Cause::OutOfOrder, OUT_OF_ORDER)),
        }
    }

    /// Runs on the gateway's thread. All that goes back shares one stream's place in the admission queue, and so this validator's window.
    pub async fn run(context: Arc<Context>) {
        let (Self { arrivals, arrived, .. }, stream) =
            (&context.waiting, context.admission_queue.new_stream());
        let mut waiters = Vec::<Waiter>::new();
        loop {
            if waiters.is_empty() {
                arrived.notified().await;
            }
            waiters.append(&mut arrivals.lock());
            // Both are read before the ledger is, so a batch that commits meanwhile gets another review.
            let (height, oldest_batch) = (context.view.height(), context.pending.oldest());
            let awaited = awaited_from_others(&waiters);
            let true_facts =
                context.read(Source::Disk, move |context| true_among(context, &awaited, height)).await;
            let ready = take_ready(&mut waiters, true_facts.unwrap_or_default());
            let unplaced = context.admission_queue.push(Instant::now(), stream, ready);
            let overdue = waiters.extract_if(.., |waiter| waiter.is_overdue(oldest_batch));
            for ticket in overdue.map(|waiter| waiter.ticket).chain(unplaced) {
                ticket.refuse(context.refusal(Cause::OutOfOrder, OUT_OF_ORDER));
            }
            sleep(ORDER_REVIEW_INTERVAL).await;
            if !waiters.is_empty() {
                tokio::select! {
                    _ = timeout(ORDER_WAIT_MIN / 4, context.view.reached(height.next())) => {}
                    () = arrived.notified() => {}
                }
            }
        }
    }
}

impl Waiter {
    /// What it needs may be in an older batch of this validator's, however long that one takes.
    fn is_overdue(&self, oldest_batch: Option<Instant>) -> bool {
        self.ticket.waiting_since.is_some_and(|since| since.elapsed() > ORDER_WAIT_MIN)
            && oldest_batch.is_none_or(|made| made > self.arrived_at)
    }
}

/// The needs that no waiter can meet. A long pipeline has one.
fn awaited_from_others(waiters: &[Waiter]) -> HashSet<Fact> {
    let given: HashSet<_> = waiters.iter().flat_map(|waiter| &waiter.gives).collect();
    waiters.iter().flat_map(|waiter| &waiter.needs).filter(|need| !given.contains(need)).cloned().collect()
}

/// Those of `facts` that hold in a chain which reaches `needed`.
fn true_among(context: &Context, facts: &HashSet<Fact>, needed: Height) -> Result<VecDeque<Fact>, Refusal> {
    let names = &context.names(needed)?;
    let holds = |fact: &&Fact| match fact {
        &&Fact::Included(After { scope, id }) => context
            .sources
            .reader
            .with_ledger(move |ledger| ledger.live().is_ok_and(|its| its.find_id(scope, &id).is_some())),
        Fact::Done(scope, label, lines) => {
            NameReader { names, scope: *scope, label }.is_done(lines - 1) == Ok(true)
        }
    };
    Ok(facts.iter().filter(holds).cloned().collect())
}

/// Takes out those that need only the `true_facts` and each other, each after those that it needs.
fn take_ready(waiters: &mut Vec<Waiter>, mut true_facts: VecDeque<Fact>) -> Vec<Ticket> {
    let mut places = HashMap::<_, Vec<_>>::default();
    for (place, waiter) in waiters.iter().enumerate().filter(|_| !true_facts.is_empty()) {
        waiter.needs.iter().for_each(|need| places.entry(need.clone()).or_default().push(place));
    }
    let (mut slots, mut ready) = (Vec::from_iter(waiters.drain(..).map(Some)), Vec::new());
    let mut are_committed = std::iter::repeat_n((), true_facts.len());
    while let Some(fact) = true_facts.pop_front() {
        let has_needs_met = are_committed.next().is_some();
        for place in places.remove(&fact).unwrap_or_default() {
            if let Some(waiter) = slots[place].take_if(|its| its.needs.remove(&fact) && its.needs.is_empty())
            {
                true_facts.extend(waiter.gives);
                ready.push(Ticket { has_needs_met, ..waiter.ticket });
            }
        }
    }
    waiters.extend(slots.into_iter().flatten());
    ready
}
