//! Takes the workers' events. What the chores would send to a validator's peers goes to the observer's sources instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use switchyard_api::FetchRequest;
use switchyard_engine::Input;
use switchyard_types::{Execution, ValidatorId};
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

use super::{Ending, Observer};
use crate::NodeError;
use crate::mailbox::{Mailbox, NodeEvent};
use crate::workers::Workers;

/// Neither a piece of a commit nor an answer to `Fetch` is as long.
pub(super) const REPLY_BYTES_MAX: usize = 4 << 20;
/// The chores have asked another source long before.
const FETCH_WAIT_MAX: Duration = Duration::from_secs(20);
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Post {
    pub mailbox: Mailbox,
    has_events: Arc<Notify>,
    executed: mpsc::UnboundedSender<Arc<Execution>>,
}

impl Post {
    /// It also gives the executor's answers.
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Arc<Execution>>) {
        let (has_events, (executed, executions)) = (Arc::new(Notify::new()), mpsc::unbounded_channel());
        let bell = has_events.clone();
        (Self { mailbox: Mailbox::waking(move || bell.notify_one()), has_events, executed }, executions)
    }

    pub async fn run(
        &self,
        observer: &Observer,
        workers: &Workers,
        signalled: &AtomicBool,
    ) -> Result<Ending, NodeError> {
        let (mut events, mut fetches) = (Vec::new(), FuturesUnordered::new());
        while !signalled.load(Relaxed) {
            observer.progress.note_life();
            self.mailbox.collect(&mut events);
            for event in events.drain(..) {
                match event {
                    NodeEvent::Input(Input::Executed(execution)) => _ = self.executed.send(execution),
                    NodeEvent::Input(_) => {}
                    NodeEvent::Send(peer, _, frame) => fetches.push(fetch(observer, workers, peer, frame)),
                    NodeEvent::SnapshotInstalled => return Ok(Ending::SnapshotInstalled),
                    NodeEvent::Failed(error) => return Err(error),
                }
            }
            tokio::select! {
                () = self.has_events.notified() => {}
                Some(()) = fetches.next() => {}
                () = sleep(SIGNAL_INTERVAL) => {}
            }
        }
        Ok(Ending::Signalled)
    }
}

/// The chores know only of validators. If the sources are fewer, each stands in for several.
async fn fetch(observer: &Observer, workers: &Workers, peer: ValidatorId, frame: Bytes) {
    let sources = observer.sources();
    let source = sources[observer.client.committee().place_of(peer) % sources.len()];
    let api = observer.client.for_bulk().api(source).expect("it is one of the client's");
    let mut api = api.max_decoding_message_size(REPLY_BYTES_MAX);
    if let Ok(Ok(reply)) = timeout(FETCH_WAIT_MAX, api.fetch(FetchRequest { frame })).await {
        reply
            .into_inner()
            .stored
            .into_iter()
            .for_each(|bytes| workers.take_snapshot_reply(peer, bytes.into()));
    }
}
