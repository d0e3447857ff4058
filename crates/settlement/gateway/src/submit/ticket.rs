//! A submission that is owed an answer.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use switchyard_api::{Cause, Refusal, Shortener};
use switchyard_door::{Queued, StreamId};
use switchyard_limits::Charge;
use switchyard_types::{Height, Submission};
use tokio::sync::mpsc::UnboundedSender;

use crate::held::HeldFinalities;
use crate::stored::Proof;

pub struct Ticket {
    pub stream: StreamId,
    /// Its number on that stream.
    pub number: u64,
    pub submission: Bytes,
    pub cost: usize,
    pub held: Charge,
    pub finalities: Arc<HeldFinalities>,
    /// Bounded by `held` and `finalities`.
    pub replies: UnboundedSender<Reply>,
    /// Other validators have seen it, so it may yet be included whatever this one does.
    pub was_ordered: bool,
    /// When it first had to [wait](super::Waiting) for something. Its deadline counts from then.
    pub waiting_since: Option<Instant>,
    /// All that it names as coming before it has been committed.
    pub has_needs_met: bool,
}

pub struct Reply {
    pub number: u64,
    pub result: Result<Proof, Refusal>,
    /// The length of the submission, if the proof holds exactly its bytes.
    pub echoed_bytes: Option<usize>,
    pub _held: Charge,
}

impl Queued for Ticket {
    fn bytes(&self) -> usize {
        self.submission.len()
    }

    fn cost(&self) -> usize {
        self.cost
    }

    fn is_abandoned(&self) -> bool {
        self.replies.is_closed()
    }
}

impl Ticket {
    pub fn answer(self, result: Result<Proof, Refusal>) {
        let is_echoed =
            result.as_ref().is_ok_and(|proof| Shortener::is_echo(&proof.inclusion, &self.submission));
        let echoed_bytes = is_echoed.then_some(self.submission.len());
        let result = result.map(|proof| Proof { finality: self.finalities.hold(&proof.finality), ..proof });
        // A client that has gone finds the outcome by sending the submission again.
        self.replies.send(Reply { number: self.number, result, echoed_bytes, _held: self.held }).ok();
    }

    pub fn refuse(self, mut refusal: Refusal) {
        if self.was_ordered && matches!(refusal.cause(), Cause::Busy | Cause::Behind) {
            refusal.set_cause(Cause::OutcomeUnknown);
        }
        self.answer(Err(refusal));
    }

    /// Panics unless its form has been checked.
    pub fn decode(&self) -> Submission {
        Submission::read(&mut &self.submission[..]).expect("its form was checked at intake")
    }
}

pub fn conflict(first: Height) -> Refusal {
    Refusal::new(Cause::Conflict, first.0, format!("block {first} has this id or name with other contents"))
}
