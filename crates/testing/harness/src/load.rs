//! Sends each submission when it is due, whatever is still outstanding.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use switchyard_client::{Cause, Client, Confirmation, Error};
use switchyard_types::*;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::signer::{Presigned, Signed};

/// Bounds this process's memory under overload. Beyond it a submission is not sent, and counts as refused.
pub(crate) const OUTSTANDING_TRANSFERS_MAX: usize = 2_000_000;
/// A submission's task counts as so many more transfers.
const TASK_TRANSFERS: usize = 3;

/// Which validator gets a submission first. If that one fails, the client tries others.
#[derive(Clone, Debug)]
pub enum Routing {
    /// That of the member that holds the payer.
    Holder,
    /// Each of these in turn. Never empty.
    Spread(Vec<ValidatorId>),
}

/// How one submission ended. Times count from the start of the run.
pub struct Answer {
    pub submission: Submission,
    pub forged: bool,
    /// Its place in a trace.
    pub row: usize,
    /// The member that holds the account which has signed.
    pub member: ValidatorId,
    pub is_light: bool,
    /// It was offered once in an overload, and the answer was `busy`.
    pub is_shed: bool,
    /// For an acceptance, when its hold was due.
    pub held_since: Option<Duration>,
    pub due: Duration,
    pub sent: Duration,
    /// Taken after the receipt is checked.
    pub ended: Duration,
    /// Without a receipt, the client's reason, or none if the submission was never sent.
    pub result: Result<Confirmation, Option<Error>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Receipt,
    /// It was not ordered.
    Refused,
    /// It may have been ordered, or may yet be.
    Unanswered,
    /// The answer did not pass the client's checks.
    Wrong,
}

impl Verdict {
    pub fn of(error: &Error) -> Self {
        match error {
            Error::Unknown { .. } if error.refusal_for_now().is_none() => Self::Unanswered,
            Error::Wrong { .. } => Self::Wrong,
            _ => Self::Refused,
        }
    }
}

impl Answer {
    /// Lines that are linked count as one.
    pub fn transfers(&self) -> u64 {
        self.submission.content.lines().filter(|line| !line.detail.linked).count() as u64
    }

    /// None without a receipt.
    pub fn wait(&self) -> Option<Duration> {
        self.result.is_ok().then(|| self.ended.saturating_sub(self.due))
    }

    pub fn verdict(&self) -> Verdict {
        match &self.result {
            Ok(_) => Verdict::Receipt,
            Err(error) => error.as_ref().map_or(Verdict::Refused, Verdict::of),
        }
    }
}

/// One lane's part of the writes.
pub(crate) struct Sender {
    /// They take turns.
    pub clients: Vec<Client>,
    pub start: Instant,
    pub routing: Routing,
    /// What is due in an overload is offered once, unless it is light. If it were tried again, the surplus would queue in this
    /// process and never reach the validators, and the waits afterwards would time that queue.
    pub overload: Range<Duration>,
    pub record: Arc<dyn Fn(Answer) + Send + Sync>,
}

impl Sender {
    /// Returns once every submission of the schedule has been recorded.
    pub async fn run(self, mut schedule: Presigned, outstanding_max: usize) {
        let (sender, room, mut turn) = (Arc::new(self), Arc::new(Semaphore::new(outstanding_max)), 0);
        while let Some(slice) = schedule.next().await {
            for signed in slice {
                match sender.start + signed.due {
                    due if due > Instant::now() => tokio::time::sleep_until(due).await,
                    // A sender that has fallen behind never sleeps, and would starve the tasks on its thread.
                    _ => tokio::task::coop::consume_budget().await,
                }
                turn += 1;
                match room
                    .clone()
                    .try_acquire_many_owned((signed.submission.content.weight() + TASK_TRANSFERS) as u32)
                {
                    Ok(place) => drop(tokio::spawn(sender.clone().pay(signed, turn, place))),
                    Err(_) => (sender.record)(sender.unsent(signed)),
                }
            }
        }
        drop(room.acquire_many(outstanding_max as u32).await);
    }

    /// Sends a submission. If it places a hold, the acceptance is due as soon as the hold's receipt has been checked.
    fn pay(
        self: Arc<Self>,
        mut signed: Signed,
        turn: usize,
        place: OwnedSemaphorePermit,
    ) -> impl Future<Output = ()> {
        // An `async fn` would hold the submission twice, as its argument and in its answer.
        let (mut acceptance, is_retry, mut answer) =
            (signed.acceptance.take(), signed.is_retry, self.unsent(signed));
        async move {
            let (client, _place) = (&self.clients[turn % self.clients.len()], place);
            loop {
                let first = match &self.routing {
                    Routing::Holder => answer.member,
                    Routing::Spread(validators) => validators[turn % validators.len()],
                };
                if self.overload.contains(&answer.due) && !answer.is_light {
                    answer.result = client.offer(&answer.submission, first).await.map_err(Some);
                    answer.is_shed =
                        matches!(answer.result, Err(Some(Error::Unknown { last: Some(Cause::Busy), .. })));
                } else {
                    if !is_retry {
                        client.declare_unsent(answer.submission.content.id);
                    }
                    answer.result = client.submit(&answer.submission, Some(first)).await.map_err(Some);
                }
                answer.ended = self.start.elapsed();
                let is_held =
                    answer.result.as_ref().is_ok_and(|receipt| receipt.outcomes() == [Outcome::Held]);
                let Answer { due: hold_due, ended: due, row, is_light, .. } = answer;
                (self.record)(answer);
                let Some(submission) = acceptance.take().filter(|_| is_held).map(|boxed| *boxed) else {
                    return;
                };
                let signed =
                    Signed { due, row, submission, forged: false, is_retry, is_light, acceptance: None };
                answer = Answer { held_since: Some(hold_due), ..self.unsent(signed) };
            }
        }
    }

    fn unsent(&self, Signed { due, row, submission, forged, is_light, .. }: Signed) -> Answer {
        let actor = submission.content.lines().next().expect("it is a payment").actor();
        let (member, now) =
            (crate::holder(self.clients[0].network().committee(), actor), self.start.elapsed());
        let (held_since, result) = (None, Err(None));
        Answer {
            submission,
            forged,
            row,
            member,
            is_light,
            is_shed: false,
            held_since,
            due,
            sent: now,
            ended: now,
            result,
        }
    }
}
