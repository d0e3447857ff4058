//! Attempts in flight, and what their timing says of each validator.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::BoxFuture;
use switchyard_types::ValidatorId;
use tokio::time::{Instant, timeout};

use crate::health::Health;
use crate::setback::Setback;

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub validator: ValidatorId,
    pub started: Instant,
    /// The validator was a suspect when the attempt started.
    pub at_suspect: bool,
}

impl Attempt {
    /// It has brought a good answer just now.
    pub fn credit(self, health: &Health) {
        let wait = self.started.elapsed();
        if self.at_suspect && wait <= health.patience() {
            health.pardon(self.validator);
        }
        health.record_answer(self.validator, wait);
    }
}

/// Sends a copy that nobody waits for, and tells `end` how long its good answer took, unless that was over the `patience`.
pub(super) fn run_unwatched<T>(
    answer: impl Future<Output = Result<T, Setback>> + Send + 'static,
    patience: Duration,
    end: impl FnOnce(Option<Duration>) + Send + 'static,
) {
    let started = Instant::now();
    tokio::spawn(async move {
        let is_prompt = matches!(timeout(patience, answer).await, Ok(Ok(_)));
        end(is_prompt.then(|| started.elapsed()));
    });
}

pub(super) struct Attempts<T>(Vec<(Attempt, BoxFuture<'static, Result<T, Setback>>)>);

impl<T> Default for Attempts<T> {
    fn default() -> Self {
        Self(Vec::with_capacity(1))
    }
}

impl<T: Send + 'static> Attempts<T> {
    pub fn push(
        &mut self,
        attempt: Attempt,
        answer: impl Future<Output = Result<T, Setback>> + Send + 'static,
    ) {
        self.0.push((attempt, Box::pin(answer)));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = Attempt> {
        self.0.iter().map(|(attempt, _)| *attempt)
    }

    pub fn validators(&self) -> impl Iterator<Item = ValidatorId> {
        self.iter().map(|attempt| attempt.validator)
    }

    /// The next to end. Waits for ever if there is none.
    pub async fn next(&mut self) -> (Attempt, Result<T, Setback>) {
        poll_fn(|context| {
            for place in 0..self.0.len() {
                if let Poll::Ready(answer) = self.0[place].1.as_mut().poll(context) {
                    return Poll::Ready((self.0.remove(place).0, answer));
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Suspects those that started before `winner` and have no good answer within `margin` of it.
    pub fn blame_overtaken(self, winner: Attempt, health: &Arc<Health>, margin: Duration) {
        for (attempt, answer) in self.0 {
            if attempt.started < winner.started && !health.is_suspected(attempt.validator) {
                let health = health.clone();
                tokio::spawn(async move {
                    if !matches!(timeout(margin, answer).await, Ok(Ok(_))) {
                        health.suspect(attempt.validator);
                    }
                });
            }
        }
    }
}
