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
use futures_util::future::{AbortHandle, BoxFuture, abortable};
use parking_lot::{Condvar, Mutex};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::{IntoPyObjectExt, intern};
use tokio::runtime::Runtime;

use crate::Object;
use crate::runtime::{OfRuntime, runtime};

/// Python runs its signal handlers only when it is asked to.
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// So many calls of an event loop start together at most.
const STARTS_MAX: usize = 128;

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

    /// It is for the runtime to spawn.
    fn task(
        &self,
        done: impl FnOnce() + Send + 'static,
    ) -> PyResult<impl Future<Output = ()> + Send + 'static> {
        let slot = self.slot.clone();
        let work = self.work.lock().take().ok_or_else(|| PyRuntimeError::new_err("the call has started"))?;
        let (task, handle) = abortable(async move {
            let answer = AssertUnwindSafe(work).catch_unwind().await.unwrap_or_else(|_| panicked());
            *slot.answer.lock() = Some(answer);
            slot.filled.notify_one();
            done();
        });
        *self.task.lock() = Some(OfRuntime::new(handle));
        Ok(task.map(drop))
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
        runtime()?.spawn(self.task(|| ())?);
        while !py.detach(|| self.is_answered_within(SIGNAL_POLL_INTERVAL)) {
            py.check_signals().inspect_err(|_| self.cancel())?;
        }
        Ok(())
    }

    /// Once it has a result, the mailbox completes the future `ended`.
    fn start(&self, mailbox: &Mailbox, ended: Py<PyAny>) -> PyResult<()> {
        let (runtime, post) = (runtime()?, mailbox.post.clone());
        let task = self.task(move || post.deliver([ended]))?.boxed();
        let mut starts = mailbox.starts.lock();
        starts.push(task);
        match starts.len() {
            1 => mailbox.post.ring(),
            STARTS_MAX.. => spawn_all(runtime, std::mem::take(&mut starts)),
            _ => {}
        }
        Ok(())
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

/// Waking a thread of the runtime takes the interpreter as long as all the rest of a call's start, so one wake-up serves all.
fn spawn_all(runtime: &Runtime, tasks: Vec<BoxFuture<'static, ()>>) {
    runtime.spawn(async { tasks.into_iter().for_each(|task| drop(tokio::spawn(task))) });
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
///
/// A signal handler may raise between any two steps of Python code. So only the socket says that there is work, and it stays
/// readable until [`Mailbox::serve`] has taken that.
#[pyclass(frozen, module = "switchyard._native")]
pub struct Mailbox {
    post: Arc<Post>,
    /// The calls that the loop has made in this turn.
    starts: Mutex<Vec<BoxFuture<'static, ()>>>,
}

struct Post {
    ended: Mutex<Vec<Py<PyAny>>>,
    sender: UnixStream,
    receiver: UnixStream,
}

impl Post {
    fn deliver(&self, futures: impl IntoIterator<Item = Py<PyAny>>) {
        let mut ended = self.ended.lock();
        let was_empty = ended.is_empty();
        ended.extend(futures);
        drop(ended);
        if was_empty {
            self.ring();
        }
    }

    fn ring(&self) {
        // The write fails only if the socket is full, and then the loop wakes anyway.
        (&self.sender).write_all(&[0]).ok();
    }
}

#[pymethods]
impl Mailbox {
    #[new]
    fn new() -> PyResult<Self> {
        let (sender, receiver) = UnixStream::pair()?;
        sender.set_nonblocking(true)?;
        receiver.set_nonblocking(true)?;
        Ok(Self {
            post: Arc::new(Post { ended: Mutex::default(), sender, receiver }),
            starts: Mutex::default(),
        })
    }

    /// It is readable whenever there is something to serve.
    fn fileno(&self) -> RawFd {
        self.post.receiver.as_raw_fd()
    }

    /// Starts the calls that wait, and completes the futures of those that have ended.
    fn serve(&self, py: Python) -> PyResult<()> {
        // A forked process shares the socket, and must not take its parent's wake-ups.
        let runtime = runtime()?;
        // Reading first means that work which comes in between leaves a spare wake-up, and never lacks one.
        let _ = (&self.post.receiver).read(&mut [0; 64]);
        let starts = std::mem::take(&mut *self.starts.lock());
        if !starts.is_empty() {
            spawn_all(runtime, starts);
        }
        let ended = std::mem::take(&mut *self.post.ended.lock());
        let mut ended = ended.into_iter();
        let complete = |future: Py<PyAny>| {
            if !future.call_method0(py, intern!(py, "done"))?.is_truthy(py)? {
                future.call_method1(py, intern!(py, "set_result"), (py.None(),))?;
            }
            Ok(())
        };
        ended.try_for_each(complete).inspect_err(|_| self.post.deliver(ended))
    }
}
