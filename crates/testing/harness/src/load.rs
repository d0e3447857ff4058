//! Sends each submission when it is due, whatever is still outstanding.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use switchyard_client::{Cause, Client, Confirmation, Error, Finished, Pipeline};
use switchyard_types::{Committee, Outcome, Submission, ValidatorId};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::lane::until;
use crate::signer::{Presigned, Signed};

/// Bounds this process's memory under overload. Beyond it a submission is not sent, and counts as refused.
pub(crate) const OUTSTANDING_TRANSFERS_MAX: usize = 2_000_000;
/// An open submission's state counts as so many more transfers.
const STATE_TRANSFERS: usize = 3;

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

/// What goes with a submission while it is open.
struct Note {
    due: Duration,
    sent: Duration,
    row: usize,
    member: ValidatorId,
    forged: bool,
    is_light: bool,
    held_since: Option<Duration>,
    acceptance: Option<Box<Submission>>,
    /// It picks the client, and with [`Routing::Spread`] the validator.
    turn: usize,
}

/// A sender at work.
struct Sending {
    sender: Sender,
    committee: Committee,
    /// One for each client.
    pipelines: Vec<Pipeline<Note>>,
    offers: JoinSet<Finished<Note>>,
    turn: usize,
    /// In transfers.
    outstanding: usize,
}

impl Sender {
    /// Returns once every submission of the schedule has been recorded.
    pub async fn run(self, mut schedule: Presigned, outstanding_max: usize) {
        let (start, committee) = (self.start, self.clients[0].network().committee());
        let (pipelines, offers) = (self.clients.iter().map(Client::pipeline).collect(), JoinSet::new());
        let mut sending = Sending { sender: self, committee, pipelines, offers, turn: 0, outstanding: 0 };
        let (mut slice, mut has_more) = (VecDeque::<Signed>::new(), true);
        while has_more || !slice.is_empty() || sending.outstanding > 0 {
            let due = slice.front().map(|next| start + next.due);
            let finished = poll_fn(|context| {
                let mut polls = sending.pipelines.iter_mut().map(|pipeline| pipeline.poll_finished(context));
                polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            tokio::select! {
                finished = finished => {
                    let now = start.elapsed();
                    finished.into_iter().for_each(|one| sending.finish(one, now));
                }
                Some(offer) = sending.offers.join_next() => {
                    sending.finish(offer.expect("an offer does not panic"), start.elapsed())
                }
                () = until(due.unwrap_or(start)), if due.is_some() => {
                    let now = start.elapsed();
                    while let Some(signed) = slice.pop_front_if(|next| next.due <= now) {
                        sending.begin(signed, now, outstanding_max);
                    }
                }
                next = schedule.next(), if due.is_none() && has_more => {
                    (has_more, slice) = (next.is_some(), next.unwrap_or_default().into());
                }
            }
        }
    }
}

fn room_for(submission: &Submission) -> usize {
    submission.content.weight() + STATE_TRANSFERS
}

impl Sending {
    fn begin(&mut self, signed: Signed, now: Duration, outstanding_max: usize) {
        let Signed { due, row, submission, forged, is_retry, is_light, acceptance } = signed;
        self.turn += 1;
        let (member, turn) = (self.holder(&submission), self.turn);
        let note = Note { due, sent: now, row, member, forged, is_light, held_since: None, acceptance, turn };
        match self.outstanding + room_for(&submission) <= outstanding_max {
            true => self.send(submission, note, is_retry),
            false => self.record(submission, &note, now, Err(None)),
        }
    }

    fn holder(&self, submission: &Submission) -> ValidatorId {
        crate::holder(self.committee, submission.content.lines().next().expect("it is a payment").actor())
    }

    fn is_offer(&self, note: &Note) -> bool {
        self.sender.overload.contains(&note.due) && !note.is_light
    }

    fn send(&mut self, submission: Submission, note: Note, is_retry: bool) {
        self.outstanding += room_for(&submission);
        let first = match &self.sender.routing {
            Routing::Holder => note.member,
            Routing::Spread(validators) => validators[note.turn % validators.len()],
        };
        let place = note.turn % self.pipelines.len();
        let client = &self.sender.clients[place];
        if self.is_offer(&note) {
            let client = client.clone();
            self.offers.spawn(async move {
                let result = client.offer(&submission, first).await;
                Finished { submission, tag: note, result }
            });
        } else {
            if !is_retry {
                client.declare_unsent(submission.content.id);
            }
            self.pipelines[place].push(submission, Some(first), note);
        }
    }

    /// If it has placed a hold, the acceptance is due as soon as the hold's receipt has been checked.
    fn finish(&mut self, Finished { submission, tag: mut note, result }: Finished<Note>, now: Duration) {
        self.outstanding -= room_for(&submission);
        let is_held = result.as_ref().is_ok_and(|receipt| receipt.outcomes() == [Outcome::Held]);
        self.record(submission, &note, now, result.map_err(Some));
        if let Some(acceptance) = note.acceptance.take().filter(|_| is_held) {
            let (member, held_since) = (self.holder(&acceptance), Some(note.due));
            self.send(
                *acceptance,
                Note { due: now, sent: now, member, forged: false, held_since, ..note },
                false,
            );
        }
    }

    fn record(
        &self,
        submission: Submission,
        note: &Note,
        ended: Duration,
        result: Result<Confirmation, Option<Error>>,
    ) {
        let is_shed = self.is_offer(note)
            && matches!(result, Err(Some(Error::Unknown { last: Some(Cause::Busy), .. })));
        let &Note { due, sent, row, member, forged, is_light, held_since, .. } = note;
        let answer = Answer {
            submission,
            forged,
            row,
            member,
            is_light,
            is_shed,
            held_since,
            due,
            sent,
            ended,
            result,
        };
        (self.sender.record)(answer);
    }
}
