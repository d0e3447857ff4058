//! Passes readers' questions on to the validators that are to testify.

use std::collections::HashSet;

use bytes::Bytes;
use parking_lot::Mutex;
use switchyard_api::{Cause, Refusal, Testimony, WitnessRequest};
use switchyard_client::Client;
use switchyard_types::limits::VALIDATORS_MAX;
use tokio::sync::Semaphore;

/// Further questions for one validator's testimony wait, which bounds what a liar's answers can fill.
const TESTIMONIES_OPEN_MAX: usize = 32;

pub(super) struct Courier {
    client: Client,
    /// By validator.
    desks: Vec<Desk>,
}

struct Desk {
    places: Semaphore,
    open: Mutex<HashSet<Bytes>>,
}

struct OpenQuestion<'a>(&'a Desk, Bytes);

impl Drop for OpenQuestion<'_> {
    fn drop(&mut self) {
        self.0.open.lock().remove(&self.1);
    }
}

impl Courier {
    pub fn new(client: Client) -> Self {
        let desk = |_| Desk { places: Semaphore::new(TESTIMONIES_OPEN_MAX), open: Mutex::default() };
        Self { desks: (0..VALIDATORS_MAX).map(desk).collect(), client }
    }

    /// Each question has a random challenge, so one that is open already has come round a circle of observers. Its refusal
    /// sends it on to the next source.
    pub async fn pass_on(&self, request: WitnessRequest) -> tonic::Result<Testimony> {
        let desk = &self.desks[request.validator() as usize % self.desks.len()];
        if !desk.open.lock().insert(request.question.clone()) {
            return Err(
                Refusal::new(Cause::Busy, 0, "this observer is passing that question on already").into()
            );
        }
        let _open = OpenQuestion(desk, request.question.clone());
        let _place = desk.places.acquire().await;
        self.client.pass_on(request).await
    }
}
