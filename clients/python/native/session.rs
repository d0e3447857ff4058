//! A Rust client, from a Python client's first call until it is closed.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::{Client, Error};
use switchyard_types::{EpochNumber, Generation};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::call::{Answer, Call};
use crate::confirmation::{Backing, Confirmation};
use crate::errors::failure;

const PAUSE: Duration = Duration::from_millis(250);

/// A recovery may use an epoch's number again.
type EpochKey = (Option<Generation>, EpochNumber);

pub struct Session {
    pub client: Client,
    timeout: Duration,
    is_closed: watch::Sender<bool>,
    last_backing: Mutex<Option<(EpochKey, Arc<Backing>)>>,
}

impl Session {
    pub fn new(client: Client, timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            client,
            timeout,
            is_closed: watch::Sender::new(false),
            last_backing: Mutex::default(),
        })
    }

    /// Ends the calls that are running. The connections close once those have let go of the client.
    pub fn close(&self) {
        self.is_closed.send_replace(true);
    }

    /// A Rust read ends once every validator is down or behind. A Python call begins again until its timeout, so that a
    /// program rides out a restart. Nothing has been sent in either case.
    pub async fn persist<F>(self: Arc<Self>, work: impl FnOnce(Arc<Self>) -> F + Clone) -> Answer
    where
        F: Future<Output = Result<Answer, Error>>,
    {
        let deadline = Instant::now() + self.timeout;
        loop {
            // The future is large, so the runtime's thread allocates it, and not Python's.
            match Box::pin(work.clone()(self.clone())).await {
                Err(Error::Behind { .. } | Error::Unavailable { .. })
                    if Instant::now() + PAUSE < deadline => {}
                answer => return answer.unwrap_or_else(failure),
            }
            sleep(PAUSE).await;
        }
    }

    /// It [persists](Self::persist) until the session is closed.
    pub fn call<F>(self: Arc<Self>, work: impl FnOnce(Arc<Self>) -> F + Clone + Send + 'static) -> Call
    where
        F: Future<Output = Result<Answer, Error>> + Send,
    {
        let mut is_closed = self.is_closed.subscribe();
        Call::new(async move {
            tokio::select! {
                biased;
                Ok(_) = is_closed.wait_for(|is_closed| *is_closed) => {
                    failure(Error::Unavailable { detail: "the client was closed during the call".into() })
                }
                answer = self.persist(work) => answer,
            }
        })
    }

    /// It holds all that its receipt needs, so it outlasts the client.
    pub fn confirmation(&self, checked: switchyard_client::Confirmation, repeat: bool) -> Confirmation {
        let (header, mut last) = (checked.header(), self.last_backing.lock());
        let key = (header.generation, header.epoch);
        last.take_if(|(its, _)| *its != key);
        let checkpoint = self.client.network().checkpoint.as_ref();
        let backing = last
            .get_or_insert_with(|| (key, Backing::of(&self.client.epochs(), checkpoint, header)))
            .1
            .clone();
        drop(last);
        Confirmation::new(backing, checked, repeat)
    }
}
