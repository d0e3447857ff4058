//! The loop that takes the engine's outputs, in the engine's order.

use std::sync::Arc;
use std::time::Instant;

use switchyard_api::Cause;
use switchyard_engine::{DropReason, ReadVerdict};
use switchyard_types::{BatchId, Commit};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::context::Context;
use crate::limits::PENDING_TIME_MAX;
use crate::read::Questions;
use crate::submit::{self, Retries};
use crate::view::EncodedFinality;

pub enum Event {
    Committed { commit: Arc<Commit>, at: Instant },
    Dropped { batch: BatchId, reason: DropReason, sent: bool },
    ReadSettled { token: u64, verdict: ReadVerdict },
    Stop,
}

pub struct Events {
    context: Arc<Context>,
    retries: Retries,
}

impl Events {
    pub fn new(context: Arc<Context>, retries: Retries) -> Self {
        Self { context, retries }
    }

    pub async fn run(self, mut events: UnboundedReceiver<Event>, mut questions: Questions) {
        let mut sweep = tokio::time::interval(PENDING_TIME_MAX / 10);
        loop {
            let event = tokio::select! {
                event = events.recv() => event.unwrap_or(Event::Stop),
                input = questions.next() => {
                    (self.context.sources.engine)(input);
                    continue;
                }
                _ = sweep.tick() => {
                    self.sweep();
                    continue;
                }
            };
            match event {
                Event::Committed { commit, at } => self.committed(&commit, at),
                Event::Dropped { batch, reason, sent } => self.dropped(batch, reason, sent),
                Event::ReadSettled { token, verdict } => {
                    questions.settle(token, &verdict, self.context.view.handoffs().epoch())
                }
                Event::Stop => return,
            }
        }
    }

    fn committed(&self, commit: &Commit, at: Instant) {
        let Some(finality) = EncodedFinality::of(commit) else { return };
        self.context.view.advance(finality.clone(), commit.handoff());
        submit::answer(&self.context, &self.retries, commit, &finality, at);
    }

    fn dropped(&self, batch: BatchId, reason: DropReason, sent: bool) {
        let (cause, detail) = match reason {
            _ if sent => (Cause::OutcomeUnknown, "it was sent to other validators, but not seen ordered"),
            DropReason::Behind => (Cause::Behind, submit::BEHIND),
            DropReason::Busy | DropReason::TimedOut => (Cause::Busy, submit::BUSY),
        };
        let tickets = self.context.pending.take(batch).into_iter().flat_map(|batch| batch.into_tickets());
        for ticket in tickets {
            // Room can vanish while a batch is checked, as when a failed view's batches return to the pool.
            let refused = match cause == Cause::Busy && ticket.stream.has_credit() {
                true => self.context.admission_queue.push(Instant::now(), ticket.stream, vec![ticket]),
                false => vec![ticket],
            };
            refused.into_iter().for_each(|ticket| ticket.refuse(self.context.refusal(cause, detail)));
        }
    }

    fn sweep(&self) {
        for batch in self.context.pending.overdue() {
            self.dropped(batch, DropReason::TimedOut, true);
        }
    }
}
