//! Execution waits for whoever holds the ledger's lock. A thread of low priority could lose its core while it holds the
//! lock, so it has a thread of normal priority take the lock in its place.

use std::cell::RefCell;
use std::sync::mpsc;
use std::{io, thread};

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    static APPOINTED: RefCell<Option<Deputy>> = const { RefCell::new(None) };
}

/// A thread with its starter's priority. It ends when the last clone is dropped.
#[derive(Clone)]
pub struct Deputy(mpsc::Sender<Job>);

impl Deputy {
    /// It has `run` do each job, so that its starter decides what a panic in one does.
    pub fn start(run: fn(Job)) -> io::Result<Self> {
        let (deputy, jobs) = mpsc::channel::<Job>();
        thread::Builder::new().name("ledger-reads".into()).spawn(move || jobs.iter().for_each(run))?;
        Ok(Self(deputy))
    }

    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(job)).ok();
    }

    /// From now on it makes every [`crate::Reader::with_ledger`] of the calling thread.
    pub fn appoint(&self) {
        APPOINTED.set(Some(self.clone()));
    }

    pub(crate) fn of_this_thread() -> Option<Self> {
        APPOINTED.with_borrow(Clone::clone)
    }
}
