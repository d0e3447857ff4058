//! Puts each of a connection's calls on its thread.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{self, Poll, Waker};

use parking_lot::Mutex;

use crate::context::Context;
use crate::limits::UNSTARTED_CALLS_MAX;
use crate::room::Caller;

#[derive(Clone)]
pub struct Dispatcher {
    pub context: Arc<Context>,
    pub caller: Arc<Caller>,
    pub calls: Arc<NewCalls>,
}

#[derive(Default)]
pub struct NewCalls {
    /// Of the newest. The library starts each call's task before it takes the next, but does not say what the call is.
    pub is_submission: AtomicBool,
    /// How many have yet to run for the first time, and the connection, if it waits for them.
    unstarted: Mutex<(usize, Option<Waker>)>,
}

impl NewCalls {
    /// Ready if the connection may read on. It would otherwise outrun the thread of its calls, and overdraw its room with
    /// calls that were cancelled long ago.
    pub fn poll_room(&self, task: &task::Context) -> Poll<()> {
        let (count, connection) = &mut *self.unstarted.lock();
        if *count < UNSTARTED_CALLS_MAX {
            return Poll::Ready(());
        }
        *connection = Some(task.waker().clone());
        Poll::Pending
    }

    fn count_until_started<F: Future>(self: Arc<Self>, call: F) -> impl Future<Output = F::Output> {
        self.unstarted.lock().0 += 1;
        async move {
            let (mut call, mut counted) = (pin!(call), Some(self));
            poll_fn(|task| {
                let polled = call.as_mut().poll(task);
                counted.take().inspect(|calls| calls.note_start());
                polled
            })
            .await
        }
    }

    fn note_start(&self) {
        let (count, connection) = &mut *self.unstarted.lock();
        *count -= 1;
        if let Some(connection) = connection.take_if(|_| *count < UNSTARTED_CALLS_MAX) {
            connection.wake();
        }
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Dispatcher {
    fn execute(&self, call: F) {
        let (Self { context, caller, calls }, call) = (self, self.calls.clone().count_until_started(call));
        match calls.is_submission.load(Relaxed) {
            true => drop(context.threads.payers.spawn(caller.usage.clone().govern(call))),
            false => context.threads.spawn_call(caller, call),
        }
    }
}
