//! The end of the certified chain, in the form in which clients are sent it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use switchyard_types::{Commit, EpochNumber, Finality, Handoff, Handoffs, Height, encode};
use tokio::sync::watch;

use crate::limits::{RECENT_FINALITIES_BYTES_MAX, RECENT_FINALITIES_MAX};

/// The [`Finality`] of all the blocks of one commit, encoded once for every client.
pub struct EncodedFinality {
    pub epoch: EpochNumber,
    pub first: Height,
    pub last: Height,
    pub bytes: Bytes,
}

impl EncodedFinality {
    /// None if the commit has no block.
    pub fn of(commit: &Commit) -> Option<Arc<Self>> {
        Self::new(&commit.finality(commit.headers().next()?.height)?)
    }

    pub fn new(finality: &Finality) -> Option<Arc<Self>> {
        let (first, last) = (finality.headers.first()?, finality.headers.last()?);
        let bytes = encode(finality).into_boxed_slice().into();
        Some(Arc::new(Self { epoch: first.epoch, first: first.height, last: last.height, bytes }))
    }
}

/// Nothing above its height is sent to a client, so its handoffs cover every proof that is sent.
pub struct View {
    height: watch::Sender<Height>,
    handoffs: Mutex<Arc<Handoffs>>,
    recent: Mutex<VecDeque<Arc<EncodedFinality>>>,
}

impl View {
    pub fn new(height: Height, handoffs: Handoffs) -> Self {
        let handoffs = Mutex::new(Arc::new(handoffs));
        Self { height: watch::Sender::new(height), handoffs, recent: Mutex::default() }
    }

    pub fn advance(&self, finality: Arc<EncodedFinality>, handoff: Option<Handoff>) {
        if let Some(handoff) = handoff {
            Arc::make_mut(&mut self.handoffs.lock()).extend([handoff]);
        }
        let mut recent = self.recent.lock();
        let mut bytes: usize = recent.iter().map(|older| older.bytes.len()).sum();
        while recent.len() == RECENT_FINALITIES_MAX || bytes > RECENT_FINALITIES_BYTES_MAX {
            bytes -= recent.pop_front().expect("it is not empty").bytes.len();
        }
        self.height.send_replace(finality.last);
        recent.push_back(finality);
    }

    pub fn height(&self) -> Height {
        *self.height.borrow()
    }

    pub async fn reached(&self, height: Height) {
        self.height.subscribe().wait_for(|&newest| newest >= height).await.expect("the view is borrowed");
    }

    pub fn recent_finality(&self, height: Height) -> Option<Arc<EncodedFinality>> {
        let covers = |finality: &&Arc<EncodedFinality>| (finality.first..=finality.last).contains(&height);
        self.recent.lock().iter().rfind(covers).cloned()
    }

    pub fn handoffs(&self) -> Arc<Handoffs> {
        self.handoffs.lock().clone()
    }
}
