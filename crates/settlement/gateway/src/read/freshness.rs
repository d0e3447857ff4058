//! Asks the engine how high a read of the latest state must be. Reads share a question only if it is
//! asked after they arrive.

use std::collections::VecDeque;

use switchyard_api::{Cause, Refusal};
use switchyard_engine::Input;
use switchyard_types::Height;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use crate::context::Context;
use crate::limits::*;

type Waiter = oneshot::Sender<Height>;

/// Bounded by [`READS_OPEN_MAX`].
pub struct Freshness(mpsc::UnboundedSender<Waiter>);

pub struct Questions {
    arrivals: mpsc::UnboundedReceiver<Waiter>,
    asked: VecDeque<Question>,
    token: u64,
    due: Option<Instant>,
}

struct Question {
    token: u64,
    waiters: Vec<Waiter>,
}

pub fn channel() -> (Freshness, Questions) {
    let (sender, arrivals) = mpsc::unbounded_channel();
    (Freshness(sender), Questions { arrivals, asked: VecDeque::new(), token: 0, due: None })
}

impl Context {
    /// The state at this height or later holds all that any validator had acknowledged before the call.
    pub(crate) async fn fresh_height(&self) -> Result<Height, Refusal> {
        let (waiter, answer) = oneshot::channel();
        self.freshness.0.send(waiter).ok();
        let height = timeout(FRESHNESS_WAIT_MAX, answer).await.ok().and_then(Result::ok);
        height.ok_or_else(|| {
            self.refusal(Cause::Behind, "this validator is catching up, or is not in touch with a quorum")
        })
    }
}

impl Questions {
    /// The next question for the engine. Nothing is lost if the wait is cancelled.
    pub async fn next(&mut self) -> Input {
        if let Some(due) = self.due {
            sleep_until(due).await;
            self.due = None;
        }
        let mut waiters = Vec::new();
        self.arrivals.recv_many(&mut waiters, READS_OPEN_MAX).await;
        while self.asked.pop_front_if(|question| question.waiters.iter().all(Waiter::is_closed)).is_some() {}
        self.token += 1;
        self.due = Some(Instant::now() + FRESHNESS_INTERVAL);
        self.asked.push_back(Question { token: self.token, waiters });
        Input::Read { token: self.token }
    }

    pub fn settle(&mut self, token: u64, height: Option<Height>) {
        while let Some(question) = self.asked.pop_front_if(|question| question.token <= token) {
            let Some(height) = height else { continue };
            for waiter in question.waiters {
                waiter.send(height).ok();
            }
        }
    }
}
