//! The threads that all the clients of a process share. They start with the first call, and never enter Python.

use std::cell::Cell;
use std::ops::Deref;
use std::process;
use std::sync::OnceLock;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

/// One interpreter cannot keep more than these busy.
const THREADS_MAX: usize = 4;
const FORKED: &str = "this process was forked from one that had already used a Switchyard client, and a fork does not \
    copy the client's threads. Nothing was sent. Fork before the first call, or use multiprocessing's start method \
    \"spawn\" or \"forkserver\"";

/// With the process that has started it.
static RUNTIME: OnceLock<(u32, Runtime)> = OnceLock::new();

thread_local!(static SEEDED_IN: Cell<u32> = const { Cell::new(0) });

/// Every call asks for this first, so that a forked process touches no lock that a lost thread may hold.
pub fn runtime() -> PyResult<&'static Runtime> {
    let process = process::id();
    // A fork copies the thread's random generator, and two processes must never draw the same ids.
    if SEEDED_IN.replace(process) != process {
        rand::rng().reseed().expect("the system has a source of randomness");
    }
    let (owner, runtime) = match RUNTIME.get() {
        Some(started) => started,
        None => {
            let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
            let mut builder = Builder::new_multi_thread();
            let runtime = builder.worker_threads(threads).thread_name("switchyard").enable_all().build()?;
            RUNTIME.get_or_init(|| (process, runtime))
        }
    };
    if *owner == process { Ok(runtime) } else { Err(PyRuntimeError::new_err(FORKED)) }
}

/// A value that Python owns and the runtime uses. A forked process leaks it, since dropping it would take the runtime's locks.
pub struct OfRuntime<T>(Option<T>);

impl<T> OfRuntime<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T> Deref for OfRuntime<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("only dropping takes the value")
    }
}

impl<T> Drop for OfRuntime<T> {
    fn drop(&mut self) {
        match runtime().map(Runtime::enter) {
            Ok(_entered) => self.0 = None,
            Err(_) => std::mem::forget(self.0.take()),
        }
    }
}
