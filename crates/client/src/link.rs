//! The submissions on their way to one validator, which share one stream.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_api::{REQUEST_BYTES_MAX, Submissions};
use switchyard_types::ValidatorId;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::chain::Chain;
use crate::channel::Api;
use crate::line::Line;
use crate::observers::Route;
use crate::setback::Setback;
use crate::silence::Lookout;
use crate::word::Introduction;
use crate::{Confirmation, stream};

/// What Protocol Buffers add to a submission, at most.
const FIELD_BYTES_MAX: usize = 4;
const SWEEP_ENTRIES_MIN: usize = 1024;
/// More would leave the connection no room for reads.
const DISPUTES_MAX: usize = 256;

type Answer = Result<Confirmation, Setback>;

/// One validator's answer to one copy of a submission. Dropping it gives the copy up.
pub(crate) struct Ticket(oneshot::Receiver<Answer>);

impl Ticket {
    pub async fn answer(self) -> Answer {
        self.0.await.unwrap_or_else(|_| Err(Setback::unreachable("the client has closed")))
    }
}

pub(crate) struct Link {
    pub validator: ValidatorId,
    pub api: Api,
    pub line: Arc<Line>,
    pub chain: Arc<Chain>,
    /// Without one, the stream has no pulses.
    pub lookout: Option<Lookout>,
    pub route: Route,
    pub introduction: Introduction,
    /// For submissions that ask for a signed answer, each in a call of its own.
    pub disputes: Semaphore,
    /// Each call that can turn to no other validator holds a clone while it waits.
    pub bound_calls: Arc<()>,
    outbox: Mutex<Outbox>,
    debt_began: Notify,
}

#[derive(Default)]
struct Outbox {
    queued: VecDeque<(Bytes, oneshot::Sender<Answer>)>,
    /// By number on the stream.
    sent: HashMap<u64, (Bytes, oneshot::Sender<Answer>)>,
    next_number: u64,
    /// When a copy was last added while there was none.
    debt_since: Option<Instant>,
    /// Counts streams, so that one that has ended takes nothing more.
    generation: u64,
    reader: Option<AbortHandle>,
    writer: Option<Waker>,
    sweep_at_entries: usize,
}

impl Link {
    pub fn new(
        validator: ValidatorId,
        (api, line): (Api, Arc<Line>),
        chain: Arc<Chain>,
        lookout: Option<Lookout>,
        route: Route,
    ) -> Self {
        Self {
            validator,
            api,
            line,
            chain,
            lookout,
            route,
            introduction: Introduction::default(),
            disputes: Semaphore::new(DISPUTES_MAX),
            bound_calls: Arc::default(),
            outbox: Mutex::default(),
            debt_began: Notify::new(),
        }
    }

    /// Copies reach the validator in the order of these calls.
    pub fn send(self: &Arc<Self>, submission: Bytes) -> Ticket {
        let (sender, receiver) = oneshot::channel();
        let mut outbox = self.outbox.lock();
        if outbox.is_empty() {
            outbox.debt_since = Some(Instant::now());
            self.debt_began.notify_one();
        }
        outbox.sweep();
        outbox.queued.push_back((submission, sender));
        self.ensure_stream(&mut outbox);
        let writer = outbox.writer.take();
        drop(outbox);
        if let Some(writer) = writer {
            writer.wake();
        }
        Ticket(receiver)
    }

    /// Since when the validator has owed an answer without a break, if it owes one.
    pub fn debt_since(&self) -> Option<Instant> {
        let outbox = self.outbox.lock();
        outbox.debt_since.filter(|_| !outbox.is_empty())
    }

    pub async fn await_debt(&self) -> Instant {
        loop {
            match self.debt_since() {
                Some(since) => return since,
                None => self.debt_began.notified().await,
            }
        }
    }

    pub fn open(self: &Arc<Self>) {
        self.ensure_stream(&mut self.outbox.lock());
    }

    fn ensure_stream(self: &Arc<Self>, outbox: &mut Outbox) {
        if outbox.reader.is_some() {
            return;
        }
        let (link, generation) = (self.clone(), outbox.generation);
        let requests =
            futures_util::stream::poll_fn(move |context| link.next_request(generation, context.waker()));
        let link = self.clone();
        let read = async move {
            let Err(setback) = stream::run(&link, requests).await;
            link.end(&setback);
        };
        outbox.reader = Some(tokio::spawn(read).abort_handle());
    }

    /// Takes all that is queued, so requests grow with the load and nothing waits for a timer.
    fn next_request(&self, generation: u64, waker: &Waker) -> Poll<Option<Submissions>> {
        let outbox = &mut *self.outbox.lock();
        if outbox.generation != generation {
            return Poll::Ready(None);
        }
        let (mut submissions, mut bytes) = (Vec::new(), 0);
        while let Some((submission, answer)) =
            outbox.queued.pop_front_if(|(next, _)| bytes + next.len() + FIELD_BYTES_MAX <= REQUEST_BYTES_MAX)
        {
            if !answer.is_closed() {
                bytes += submission.len() + FIELD_BYTES_MAX;
                submissions.push(submission.clone());
                outbox.sent.insert(outbox.next_number, (submission, answer));
                outbox.next_number += 1;
            }
        }
        if submissions.is_empty() {
            outbox.writer = Some(waker.clone());
            return Poll::Pending;
        }
        Poll::Ready(Some(Submissions { submissions }))
    }

    /// How many submissions the stream has carried.
    pub fn sent(&self) -> u64 {
        self.outbox.lock().next_number
    }

    /// Hands over the answer to submission `number`, which is worked out from its bytes, and only if somebody still waits.
    pub fn deliver(&self, number: u64, answer: impl FnOnce(&[u8]) -> Answer) {
        let waiting = self.outbox.lock().sent.remove(&number);
        if let Some((sent, waiting)) = waiting.filter(|(_, waiting)| !waiting.is_closed()) {
            let _ = waiting.send(answer(&sent));
        }
    }

    /// Ends the stream and answers all that waited on it. The next submission opens another.
    pub fn end(&self, setback: &Setback) {
        let ended = {
            let mut outbox = self.outbox.lock();
            let next = Outbox { generation: outbox.generation + 1, ..Outbox::default() };
            std::mem::replace(&mut *outbox, next)
        };
        // A refusal of the stream is no verdict on any one submission.
        let reason = match setback {
            Setback::Unreachable { reason, .. } => reason.clone(),
            other => format!("it {other}"),
        };
        let failure = |sent| match setback {
            Setback::Refused { cause: switchyard_api::Cause::ReadOnly, .. } | Setback::Newer => {
                setback.clone()
            }
            _ => Setback::Unreachable { reason: reason.clone(), sent },
        };
        for (_, waiting) in ended.sent.into_values() {
            let _ = waiting.send(Err(failure(true)));
        }
        for (_, waiting) in ended.queued {
            let _ = waiting.send(Err(failure(false)));
        }
        ended.writer.into_iter().for_each(Waker::wake);
        ended.reader.iter().for_each(AbortHandle::abort);
    }
}

impl Outbox {
    fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.sent.is_empty()
    }

    /// Forgets copies that were given up, or a validator that never answers would make them pile up.
    fn sweep(&mut self) {
        if self.queued.len() + self.sent.len() >= self.sweep_at_entries {
            self.queued.retain(|(_, answer)| !answer.is_closed());
            self.sent.retain(|_, (_, answer)| !answer.is_closed());
            self.sweep_at_entries = SWEEP_ENTRIES_MIN.max(2 * (self.queued.len() + self.sent.len()));
        }
    }
}
