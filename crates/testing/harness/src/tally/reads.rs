//! What a run counts of its reads.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_client::Error;

use super::{SEND_DELAY_MAX, Tally};
use crate::schedule::{PlannedRead, ReadKind};
use crate::waits::Waits;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// The warm-up included.
    pub sent: u64,
    /// Of those that were due in the window, by [`ReadKind::index`].
    pub waits: [Waits; 4],
    pub surge_waits: Waits,
    pub send_delays: Waits,
    pub answers_in_window: u64,
    pub answers_in_surge: u64,
    /// Why the first read without an answer had none.
    pub failure: Option<String>,
}

/// They count from the start of the run.
#[derive(Clone, Copy)]
pub(crate) struct ReadTimes {
    pub kind: ReadKind,
    pub due: Duration,
    pub sent: Duration,
    pub ended: Duration,
}

impl Tally {
    pub(crate) fn record_read(
        &mut self,
        ReadTimes { kind, due, sent, ended }: ReadTimes,
        error: Option<Error>,
    ) {
        let delay = sent.saturating_sub(due);
        self.reads.sent += 1;
        self.sent_late += u64::from(delay > SEND_DELAY_MAX);
        if self.run.window.contains(&due) {
            self.reads.send_delays.record(Some(delay), 1);
        }
        self.record_read_wait(kind, due, error.is_none().then(|| ended.saturating_sub(due)));
        match error {
            None => {
                self.reads.answers_in_window += u64::from(self.run.window.contains(&ended));
                self.reads.answers_in_surge += u64::from(self.run.is_surging(ended));
            }
            Some(Error::Wrong { detail }) => self.findings.wrong(detail),
            Some(error) => _ = self.reads.failure.get_or_insert_with(|| error.to_string()),
        }
    }

    pub(crate) fn record_unsent_read(&mut self, PlannedRead { kind, due, .. }: PlannedRead) {
        self.record_read_wait(kind, due, None);
        self.reads.failure.get_or_insert_with(|| "too many were outstanding to send more".into());
    }

    fn record_read_wait(&mut self, kind: ReadKind, due: Duration, wait: Option<Duration>) {
        if self.run.window.contains(&due) {
            self.reads.waits[kind.index()].record(wait, 1);
        }
        if self.run.is_surging(due) {
            self.reads.surge_waits.record(wait, 1);
        }
    }
}

impl Reads {
    pub(super) fn merge(&mut self, other: Self) {
        self.sent += other.sent;
        self.waits.iter_mut().zip(&other.waits).for_each(|(ours, theirs)| ours.merge(theirs));
        self.surge_waits.merge(&other.surge_waits);
        self.send_delays.merge(&other.send_delays);
        self.answers_in_window += other.answers_in_window;
        self.answers_in_surge += other.answers_in_surge;
        self.failure = self.failure.take().or(other.failure);
    }
}
