//! How other threads reach the consensus thread.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use switchyard_engine::Input;
use switchyard_transport::Waker;
use switchyard_types::ValidatorId;
use switchyard_types::link::Lane;

use crate::NodeError;

pub enum Letter {
    Input(Input),
    /// A frame for a peer, from the download of a snapshot or from the gateway.
    Send(ValidatorId, Lane, Bytes),
    SnapshotInstalled,
    Failed(NodeError),
}

/// It needs no limit of its own: each letter answers a job of the engine's, or has passed the gateway's door or the connector's.
#[derive(Clone)]
pub struct Mailbox {
    letters: Arc<Mutex<Vec<Letter>>>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Mailbox {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self::waking(move || waker.wake().expect("a waker's counter has room"))
    }

    /// It calls `wake` when a letter comes and there was none.
    pub fn waking(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self { letters: Arc::default(), wake: Arc::new(wake) }
    }

    pub fn post(&self, letter: Letter) {
        let first = {
            let mut letters = self.letters.lock();
            letters.push(letter);
            letters.len() == 1
        };
        if first {
            (self.wake)();
        }
    }

    /// Runs `act` on the bytes of the new batches that wait here. No letter can come meanwhile.
    pub fn with_waiting_batch_bytes(&self, act: impl FnOnce(usize)) {
        let bytes = |letter: &Letter| match letter {
            Letter::Input(Input::Submit(batch)) => batch.bytes().len(),
            _ => 0,
        };
        let letters = self.letters.lock();
        act(letters.iter().map(bytes).sum());
    }

    /// `letters` must be empty. Its memory serves the next ones.
    pub fn collect(&self, letters: &mut Vec<Letter>) {
        std::mem::swap(&mut *self.letters.lock(), letters);
    }
}
