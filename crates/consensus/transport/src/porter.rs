//! The thread that seals and sends datagrams for a busy validator.
//!
//! It is woken once for all that a turn has left it. A machine may give it no core for many milliseconds, so the thread
//! that votes takes back every urgent train that still waits at its next turn.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread::Thread;

use parking_lot::Mutex;
use switchyard_types::link::SEALED_BYTES_MAX;

use crate::flow::Class;
use crate::outlet::Outlet;

/// What a waiting train takes beside its bytes.
const TRAIN_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
struct Desk {
    /// By class, the outlets that have trains.
    calls: Mutex<[VecDeque<Weak<Outlet>>; 2]>,
    waiting_bytes: AtomicUsize,
    takes_urgent: AtomicBool,
    is_closed: AtomicBool,
}

impl Desk {
    /// Serves one outlet, of the first of these `classes` that has any. False if none has.
    fn serve(&self, classes: &[Class]) -> bool {
        let call = {
            let mut calls = self.calls.lock();
            classes.iter().find_map(|&class| Some((class, calls[class as usize].pop_front()?)))
        };
        call.inspect(|(class, call)| call.upgrade().iter().for_each(|outlet| outlet.answer(*class))).is_some()
    }
}

/// The thread ends with the last clone.
#[derive(Clone)]
pub(crate) struct Porter(Arc<Post>);

struct Post {
    desk: Arc<Desk>,
    thread: Thread,
}

impl Drop for Post {
    fn drop(&mut self) {
        self.desk.is_closed.store(true, Relaxed);
        self.thread.unpark();
    }
}

/// A train's part of the bytes that may wait.
pub(crate) struct Room {
    desk: Arc<Desk>,
    bytes: usize,
}

impl Drop for Room {
    fn drop(&mut self) {
        self.desk.waiting_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Porter {
    pub fn start() -> io::Result<Self> {
        let desk = Arc::<Desk>::default();
        let own = desk.clone();
        let work = move || {
            while !own.is_closed.load(Relaxed) {
                if !own.serve(&[Class::Urgent, Class::Heavy]) {
                    std::thread::park();
                }
            }
        };
        let thread = std::thread::Builder::new().name("porter".into()).spawn(work)?.thread().clone();
        Ok(Self(Arc::new(Post { desk, thread })))
    }

    /// One that never gets a core.
    #[cfg(test)]
    pub fn stalled() -> Self {
        let thread = std::thread::spawn(|| {}).thread().clone();
        Self(Arc::new(Post { desk: Arc::default(), thread }))
    }

    /// Begins a turn. Unless the caller `is_busy`, it sends this turn's urgent trains itself, which spares them a waking.
    pub fn begin_turn(&self, is_busy: bool) {
        while self.0.desk.serve(&[Class::Urgent]) {}
        self.0.desk.takes_urgent.store(is_busy, Relaxed);
    }

    pub fn takes_urgent(&self) -> bool {
        self.0.desk.takes_urgent.load(Relaxed)
    }

    pub fn has_urgent(&self) -> bool {
        !self.0.desk.calls.lock()[Class::Urgent as usize].is_empty()
    }

    /// None if too much waits already.
    pub fn room(&self, bytes: usize) -> Option<Room> {
        let room = Room { desk: self.0.desk.clone(), bytes: bytes + TRAIN_OVERHEAD_BYTES };
        (room.desk.waiting_bytes.fetch_add(room.bytes, Relaxed) + room.bytes <= SEALED_BYTES_MAX)
            .then_some(room)
    }

    /// The porter may sleep on until it is [woken](Self::wake).
    pub fn call(&self, class: Class, outlet: Weak<Outlet>) {
        self.0.desk.calls.lock()[class as usize].push_back(outlet);
    }

    pub fn wake(&self) {
        if self.0.desk.calls.lock().iter().any(|calls| !calls.is_empty()) {
            self.0.thread.unpark();
        }
    }
}
