//! A client's streams of submissions, one to each validator. The [`Dispatcher`] decides what they carry. This gives it its
//! sockets and its clock, and checks the answers.

mod calls;
mod joint;
mod lag;
mod reading;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_api::{Cause, Submissions};
use switchyard_dispatch::{Dispatcher, Effect, End, Id, Request, Sent};
use switchyard_types::{GenerationMark, ValidatorId, ValidatorSet};
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

use crate::Confirmation;
use crate::channel::Channels;
use crate::health::Health;
use crate::setback::Setback;

/// How often open submissions are searched for those whose generation has ended.
const GENERATION_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A validator answers nothing of a message until it has all of it. On a slow uplink, a long message would look like a validator
/// that passes its submissions over. Messages that are ready together still share their packets.
const MESSAGE_BYTES_MAX: usize = 4 << 10;

const _: () = assert!(switchyard_dispatch::FIRST_CREDIT_BYTES == switchyard_api::FIRST_CREDIT_BYTES);

/// One validator's answer to one copy of a submission.
pub(crate) type Answer = Result<Confirmation, Setback>;

pub(crate) struct Ended {
    pub end: End<Answer>,
    /// If not, no validator has had the submission.
    pub has_left: bool,
}

/// Who is told of a submission's end.
pub(crate) enum Waiter {
    Call(oneshot::Sender<Ended>),
    /// One that has many, with its key for this one.
    Pipeline(mpsc::UnboundedSender<(usize, Ended)>, usize),
}

impl Waiter {
    fn tell(self, ended: Ended) {
        match self {
            Self::Call(call) => drop(call.send(ended)),
            Self::Pipeline(pipeline, key) => drop(pipeline.send((key, ended))),
        }
    }
}

struct Tag {
    waiter: Waiter,
    /// The submission is recalled once this is not the newest generation.
    generation: Option<GenerationMark>,
}

/// What a client's streams are for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Use {
    /// Single payments that fail over. A stream is left if it floods.
    Payments,
    /// Those of a client that is bound to one validator.
    BoundPayments,
    /// Pulses would pass for a long message that is still arriving. Credit needs them, so these have a fixed window.
    Files,
}

pub(crate) struct Streams {
    channels: Arc<Channels>,
    used_for: Use,
    /// Those of the races, which have no pulses, and would take far longer to find a silence.
    healths: [Arc<Health>; 2],
    /// The dispatcher's times count from then.
    began: Instant,
    state: Mutex<State>,
}

struct State {
    dispatcher: Dispatcher<Tag, Answer>,
    running: BTreeMap<ValidatorId, Running>,
    /// Counts streams, so that one that has ended takes nothing more.
    opened: u64,
    /// Why each validator's stream last ended, and when.
    failures: BTreeMap<ValidatorId, (Instant, Setback)>,
    /// Those whose [lag] is being watched.
    watched: ValidatorSet,
    timer: Option<AbortHandle>,
    is_closed: bool,
}

struct Running {
    serial: u64,
    reader: AbortHandle,
    writer: Option<Waker>,
}

/// An open submission. Dropping it gives the submission up.
pub(crate) struct Ticket {
    streams: Arc<Streams>,
    /// None once it has ended.
    id: Option<Id>,
    ended: oneshot::Receiver<Ended>,
}

impl Streams {
    pub fn new(channels: Arc<Channels>, used_for: Use, healths: [Arc<Health>; 2]) -> Arc<Self> {
        let state = State {
            dispatcher: Dispatcher::new(channels.committee(), rand::random()),
            running: BTreeMap::new(),
            opened: 0,
            failures: BTreeMap::new(),
            watched: ValidatorSet::default(),
            timer: None,
            is_closed: false,
        };
        Arc::new(Self { channels, used_for, healths, began: Instant::now(), state: state.into() })
    }

    /// Requests for one validator reach it in the order of these calls.
    pub fn send(self: &Arc<Self>, request: Request, generation: Option<GenerationMark>) -> Ticket {
        let (sender, ended) = oneshot::channel();
        Ticket { streams: self.clone(), id: self.begin(request, generation, Waiter::Call(sender)), ended }
    }

    /// None if the client has closed.
    pub fn begin(
        self: &Arc<Self>,
        request: Request,
        generation: Option<GenerationMark>,
        waiter: Waiter,
    ) -> Option<Id> {
        self.step(|state, now| {
            if state.timer.is_none() {
                self.refresh(state, now);
                state.timer = Some(self.channels.runtime.spawn(self.clone().keep_time()).abort_handle());
            }
            (!state.is_closed).then(|| state.dispatcher.submit(now, request, Tag { waiter, generation }))
        })
    }

    pub fn cancel(&self, id: Id) {
        self.state.lock().dispatcher.cancel(id);
    }

    /// Opens the stream to `validator` ahead of its first submission.
    pub fn open(self: &Arc<Self>, validator: ValidatorId) {
        self.step(|state, now| state.dispatcher.connect(now, validator));
    }

    pub fn suspect(self: &Arc<Self>, validator: ValidatorId) {
        self.step(|state, now| state.dispatcher.suspect(now, validator));
    }

    /// The validator that now gets the submissions that prefer `home`.
    pub fn target_for(&self, home: ValidatorId) -> ValidatorId {
        self.state.lock().dispatcher.target_for(home)
    }

    pub fn sent(&self) -> Sent {
        self.state.lock().dispatcher.sent()
    }

    /// Why streams have ended `since` then, the newest last.
    pub fn failures(&self, since: Instant) -> Vec<(ValidatorId, Setback)> {
        let state = self.state.lock();
        let mut recent = Vec::from_iter(state.failures.iter().filter(|(_, (at, _))| *at >= since));
        recent.sort_by_key(|(_, (at, _))| *at);
        recent.into_iter().map(|(validator, (_, setback))| (*validator, setback.clone())).collect()
    }

    /// Ends every stream and every open submission, for good.
    pub fn close(self: &Arc<Self>) {
        let running = self.step(|state, _| {
            state.is_closed = true;
            state.dispatcher.recall(|_| true);
            state.timer.iter().for_each(AbortHandle::abort);
            std::mem::take(&mut state.running)
        });
        running.into_values().for_each(Running::stop);
    }

    /// Makes a call of the dispatcher, and carries out its effects.
    fn step<T>(self: &Arc<Self>, call: impl FnOnce(&mut State, Duration) -> T) -> T {
        let (mut state, mut ends, mut writers) = (self.state.lock(), Vec::new(), Vec::new());
        let result = call(&mut state, self.began.elapsed());
        while let Some(effect) = state.dispatcher.next_effect() {
            match effect {
                Effect::Ended { tag, end, has_left } => ends.push((tag.waiter, Ended { end, has_left })),
                _ if state.is_closed => {}
                Effect::Send(validator) => writers.extend(self.running(&mut state, validator).writer.take()),
                Effect::Call { silent, others, needs_pulse, within } => {
                    self.channels.runtime.spawn(self.clone().call(silent, others, needs_pulse, within));
                }
            }
        }
        drop(state);
        writers.into_iter().for_each(Waker::wake);
        ends.into_iter().for_each(|(waiter, ended)| waiter.tell(ended));
        result
    }

    fn running<'a>(self: &Arc<Self>, state: &'a mut State, validator: ValidatorId) -> &'a mut Running {
        state.running.entry(validator).or_insert_with(|| {
            state.opened += 1;
            let (serial, writing, reading) = (state.opened, self.clone(), self.clone());
            let requests = futures_util::stream::poll_fn(move |context| {
                writing.next_request(validator, serial, context)
            });
            let reader = self.channels.runtime.spawn(async move {
                let Err(setback) = reading.read(validator, requests).await;
                reading.note_end(validator, setback);
            });
            Running { serial, reader: reader.abort_handle(), writer: None }
        })
    }

    fn next_request(
        &self,
        validator: ValidatorId,
        serial: u64,
        context: &Context,
    ) -> Poll<Option<Submissions>> {
        let State { dispatcher, running, .. } = &mut *self.state.lock();
        let Some(running) = running.get_mut(&validator).filter(|running| running.serial == serial) else {
            return Poll::Ready(None);
        };
        let submissions = dispatcher.take(self.began.elapsed(), validator, MESSAGE_BYTES_MAX);
        if submissions.is_empty() {
            running.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Some(Submissions { submissions }))
    }

    fn note_end(self: &Arc<Self>, validator: ValidatorId, setback: Setback) {
        // A refusal of the stream is no verdict on any one submission.
        let (is_closed_to_us, setback) = match setback {
            Setback::Refused { cause: Cause::ReadOnly, .. } | Setback::Newer => (true, setback),
            Setback::Unreachable { .. } => (false, setback),
            other => (false, Setback::Unreachable { reason: format!("it {other}"), sent: true }),
        };
        let ended = self.step(|state, now| {
            self.refresh(state, now);
            state.failures.insert(validator, (Instant::now(), setback));
            state.dispatcher.on_closed(now, validator, is_closed_to_us);
            state.running.remove(&validator)
        });
        ended.into_iter().for_each(Running::stop);
    }

    /// Tells the dispatcher what the rest of the client has learnt.
    fn refresh(&self, state: &mut State, now: Duration) {
        let (committee, distances) = (self.channels.committee(), &self.healths[0].distances);
        committee.validators().for_each(|one| state.dispatcher.set_distance(one, distances.to(one)));
        state.dispatcher.set_committee(now, committee);
        for &validator in state.running.keys() {
            if let Some(heard_at) = self.channels.get(validator).1.heard_since(self.began) {
                state.dispatcher.on_bytes(validator, heard_at - self.began);
            }
        }
    }

    /// The one timer. It runs while anything is open.
    async fn keep_time(self: Arc<Self>) {
        let mut look_at = self.began.elapsed() + GENERATION_LOOK_INTERVAL;
        let next = |state: &mut State| {
            let next = state.dispatcher.next_timer();
            state.timer.take_if(|_| next.is_none());
            next
        };
        let mut due = next(&mut self.state.lock());
        while let Some(time) = due {
            sleep_until(self.began + time).await;
            due = self.step(|state, now| {
                self.refresh(state, now);
                if now >= look_at {
                    look_at = now + GENERATION_LOOK_INTERVAL;
                    let newest = self.channels.chain.generation().mark();
                    state.dispatcher.recall(|tag| tag.generation.is_some_and(|mark| mark != newest));
                }
                state.dispatcher.on_timer(now);
                for &target in state.running.keys() {
                    if !state.watched.contains(target) && state.dispatcher.near_rival(target, 0).is_some() {
                        state.watched.insert(target);
                        self.channels.runtime.spawn(self.clone().watch_lag(target));
                    }
                }
                next(state)
            });
        }
    }
}

impl Running {
    fn stop(self) {
        self.writer.into_iter().for_each(Waker::wake);
        self.reader.abort();
    }
}

impl Ticket {
    /// For a submission that is sent once.
    pub async fn answer(mut self) -> Answer {
        let Ended { end, has_left } = (&mut self).await;
        let failure = match end {
            End::Answer(_, answer) => return answer,
            End::Closed(validator) => self.streams.state.lock().failures[&validator].1.clone(),
            End::TimedOut { .. } => Setback::unreachable("it has not answered"),
            End::Recalled => Setback::unreachable("the client has closed"),
        };
        Err(match failure {
            Setback::Unreachable { reason, .. } => Setback::Unreachable { reason, sent: has_left },
            refusal => refusal,
        })
    }
}

impl Future for Ticket {
    type Output = Ended;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Ended> {
        let ended = ready!(Pin::new(&mut self.ended).poll(context));
        self.id = None;
        Poll::Ready(ended.unwrap_or(Ended { end: End::Recalled, has_left: true }))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.streams.cancel(id);
        }
    }
}
