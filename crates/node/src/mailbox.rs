//! How other threads reach the consensus thread.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use switchyard_engine::Input;
use switchyard_transport::Waker;
use switchyard_types::ValidatorId;
use switchyard_types::link::Lane;

use crate::NodeError;

pub enum NodeEvent {
    Input(Input),
    /// A frame for a peer, from the download of a snapshot or from the gateway.
    Send(ValidatorId, Lane, Bytes),
    SnapshotInstalled,
    Failed(NodeError),
}

/// It needs no limit of its own: each event answers a job of the engine's, or has passed the gateway's admission queue or the connector's checks.
#[derive(Clone)]
pub struct Mailbox {
    events: Arc<Mutex<Vec<NodeEvent>>>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Mailbox {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self::waking(move || waker.wake().expect("a waker's counter has room"))
    }

    /// It calls `wake` when an event comes and there was none.
    pub fn waking(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self { events: Arc::default(), wake: Arc::new(wake) }
    }

    pub fn post(&self, event: NodeEvent) {
        let first = {
            let mut events = self.events.lock();
            events.push(event);
            events.len() == 1
        };
        if first {
            (self.wake)();
        }
    }

    /// Runs `act` on the bytes of the new batches that wait here. No event can come meanwhile.
    pub fn with_waiting_batch_bytes(&self, act: impl FnOnce(usize)) {
        let bytes = |event: &NodeEvent| match event {
            NodeEvent::Input(Input::Submit(batch)) => batch.bytes().len(),
            _ => 0,
        };
        let events = self.events.lock();
        act(events.iter().map(bytes).sum());
    }

    /// `events` must be empty. Its memory serves the next ones.
    pub fn collect(&self, events: &mut Vec<NodeEvent>) {
        std::mem::swap(&mut *self.events.lock(), events);
    }
}
