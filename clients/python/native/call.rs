//! A call that runs on the runtime's threads, and the two ways to wait for it: by blocking, or in an event loop.
//!
//! The waiting thread turns the answer into Python objects. So no thread of the runtime needs the interpreter's lock, and
//! none can meet an interpreter that is shutting down.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::{Condvar, Mutex};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::task::AbortHandle;

use crate::Object;
use crate::runtime::{OfRuntime, runtime};

/// Python runs its signal handlers only when it is asked to.
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// An answer that is yet to be turned into a Python object or an exception.
pub type Answer = Box<dyn for<'py> FnOnce(Python<'py>) -> PyResult<Object<'py>> + Send>;

pub fn answer(make: impl for<'py> FnOnce(Python<'py>) -> PyResult<Object<'py>> + Send + 'static) -> Answer {
    Box::new(make)
}

pub fn plain(value: impl for<'py> IntoPyObject<'py> + Send + 'static) -> Answer {
    answer(|py| value.into_bound_py_any(py))
}

#[derive(Default)]
struct Slot {
    answer: Mutex<Option<Answer>>,
    filled: Condvar,
}

/// It does nothing until it is started. Its result may be a further call, which then stands in its place.
#[pyclass(frozen, generic, module = "switchyard._native")]
pub struct Call {
    work: Mutex<Option<BoxFuture<'static, Answer>>>,
    task: Mutex<Option<OfRuntime<AbortHandle>>>,
    slot: Arc<Slot>,
}

impl Call {
    pub fn new(work: impl Future<Output = Answer> + Send + 'static) -> Self {
        Self { work: Mutex::new(Some(work.boxed())), task: Mutex::default(), slot: Arc::default() }
    }

    fn spawn(&self, done: impl FnOnce() + Send + 'static) -> PyResult<()> {
        let (runtime, slot) = (runtime()?, self.slot.clone());
        let work = self.work.lock().take().ok_or_else(|| PyRuntimeError::new_err("the call has started"))?;
        let task = runtime.spawn(async move {
            let answer = AssertUnwindSafe(work).catch_unwind().await.unwrap_or_else(|_| panicked());
            *slot.answer.lock() = Some(answer);
            slot.filled.notify_one();
            done();
        });
        *self.task.lock() = Some(OfRuntime::new(task.abort_handle()));
        Ok(())
    }

    fn is_answered_within(&self, time: Duration) -> bool {
        let mut answer = self.slot.answer.lock();
        self.slot.filled.wait_while_for(&mut answer, |answer| answer.is_none(), time);
        answer.is_some()
    }
}

#[pymethods]
impl Call {
    /// Starts it, and blocks until it has a result or a signal handler raises.
    fn wait(&self, py: Python) -> PyResult<()> {
        self.spawn(|| ())?;
        while !py.detach(|| self.is_answered_within(SIGNAL_POLL_INTERVAL)) {
            py.check_signals().inspect_err(|_| self.cancel())?;
        }
        Ok(())
    }

    /// Starts it. Once it has a result, `token` comes out of the mailbox.
    fn start(&self, mailbox: &Mailbox, token: Py<PyAny>) -> PyResult<()> {
        let post = mailbox.0.clone();
        self.spawn(move || post.deliver(token))
    }

    fn cancel(&self) {
        if let Some(task) = runtime().ok().and_then(|_| self.task.lock().take()) {
            task.abort();
        }
    }

    fn result<'py>(&self, py: Python<'py>) -> PyResult<Object<'py>> {
        let answer = self.slot.answer.lock().take();
        answer.ok_or_else(|| PyRuntimeError::new_err("the call has no result"))?(py)
    }
}

fn panicked() -> Answer {
    let message = "a bug in the Switchyard client has ended this call, and is described on standard error. What the call \
                   has sent may still settle";
    answer(move |_| Err(PyRuntimeError::new_err(message)))
}

/// Lets the tests show what becomes of a panic.
#[pyfunction]
pub fn panicking_call() -> Call {
    Call::new(async { panic!("this call was made to panic") })
}

/// Tells one event loop which of its calls have ended. All that end before the loop looks share one wake-up.
#[pyclass(frozen, module = "switchyard._native")]
pub struct Mailbox(Arc<Post>);

struct Post {
    tokens: Mutex<Vec<Py<PyAny>>>,
    sender: UnixStream,
    receiver: UnixStream,
}

impl Post {
    fn deliver(&self, token: Py<PyAny>) {
        let mut tokens = self.tokens.lock();
        tokens.push(token);
        if tokens.len() == 1 {
            drop(tokens);
            // The write fails only if the socket is full, and then the loop wakes anyway.
            (&self.sender).write_all(&[0]).ok();
        }
    }
}

#[pymethods]
impl Mailbox {
    #[new]
    fn new() -> PyResult<Self> {
        let (sender, receiver) = UnixStream::pair()?;
        sender.set_nonblocking(true)?;
        receiver.set_nonblocking(true)?;
        Ok(Self(Arc::new(Post { tokens: Mutex::default(), sender, receiver })))
    }

    /// It is readable whenever tokens wait.
    fn fileno(&self) -> RawFd {
        self.0.receiver.as_raw_fd()
    }

    fn take(&self) -> PyResult<Vec<Py<PyAny>>> {
        // A forked process shares the socket, and must not take its parent's wake-ups.
        runtime()?;
        // Reading first means that a token which comes in between leaves a spare wake-up, and never lacks one.
        let _ = (&self.0.receiver).read(&mut [0; 64]);
        Ok(std::mem::take(&mut self.0.tokens.lock()))
    }
}
