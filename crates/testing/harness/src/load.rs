//! Sends each submission when it is due, whatever is still outstanding.

use std::sync::Arc;
use std::time::Duration;

use switchyard_client::{Client, Confirmation, Error};
use switchyard_types::*;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::signer::{Presigned, Signed};

/// Bounds this process's memory under overload. Beyond it a submission is not sent, and counts as refused.
const OUTSTANDING_TRANSFERS_MAX: u32 = 2_000_000;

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
    /// The member that holds the payer.
    pub member: ValidatorId,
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

/// Returns once `record` has been called for every submission of the schedule.
pub async fn drive(
    client: &Client,
    mut schedule: Presigned,
    start: Instant,
    routing: &Routing,
    record: impl Fn(Answer) + Send + Sync + 'static,
) {
    let record = Arc::new(record);
    let room = Arc::new(Semaphore::new(OUTSTANDING_TRANSFERS_MAX as usize));
    let committee = client.network().committee();
    let mut turn = 0;
    while let Some(slice) = schedule.next().await {
        for Signed { due, row, submission, forged, is_retry } in slice {
            if start + due > Instant::now() {
                tokio::time::sleep_until(start + due).await;
            }
            let member =
                crate::holder(committee, submission.content.lines().next().expect("it is a payment").actor());
            turn += 1;
            let first = match routing {
                Routing::Holder => member,
                Routing::Spread(validators) => validators[turn % validators.len()],
            };
            let permit = room.clone().try_acquire_many_owned(submission.content.weight() as u32);
            let (client, record) = (client.clone(), record.clone());
            tokio::spawn(async move {
                let sent = start.elapsed();
                if !is_retry {
                    client.declare_unsent(submission.content.id);
                }
                let result = match &permit {
                    Ok(_) => client.submit(&submission, Some(first)).await.map_err(Some),
                    Err(_) => Err(None),
                };
                record(Answer { submission, forged, row, member, due, sent, ended: start.elapsed(), result });
            });
        }
        // A sender that has fallen behind never sleeps, and would starve the tasks on its thread.
        tokio::task::coop::consume_budget().await;
    }
    // Each outstanding task holds a reference.
    while Arc::strong_count(&record) > 1 {
        tokio::time::sleep(crate::schedule::SLICE).await;
    }
}
