//! How other threads reach the consensus thread.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use switchyard_engine::Input;
use switchyard_transport::Waker;

use crate::NodeError;

pub enum Letter {
    Input(Input),
    /// For a signal, or for a failure.
    Stop(Result<(), NodeError>),
}

/// It needs no limit of its own: each input answers a job of the engine's, or has passed the gateway's door.
#[derive(Clone, Default)]
pub struct Mailbox {
    letters: Arc<Mutex<Vec<Letter>>>,
    waker: Arc<OnceLock<Arc<Waker>>>,
}

impl Mailbox {
    /// Letters may be posted before there is a thread to wake.
    pub fn wake_with(&self, waker: Arc<Waker>) {
        self.waker.get_or_init(|| waker).wake().expect("a waker's counter has room");
    }

    pub fn post(&self, input: Input) {
        self.add(Letter::Input(input));
    }

    pub fn stop(&self, result: Result<(), NodeError>) {
        self.add(Letter::Stop(result));
    }

    /// `letters` must be empty. Its memory serves the next ones.
    pub fn collect(&self, letters: &mut Vec<Letter>) {
        std::mem::swap(&mut *self.letters.lock(), letters);
    }

    fn add(&self, letter: Letter) {
        let first = {
            let mut letters = self.letters.lock();
            letters.push(letter);
            letters.len() == 1
        };
        if let Some(waker) = self.waker.get().filter(|_| first) {
            waker.wake().expect("a waker's counter has room");
        }
    }
}
