//! Submitting what has been signed. A payment goes through the [streams](crate::streams), and mostly ends with their receipt.
//! Whatever takes more is [confirmed](confirm) by a race.

mod confirm;
mod offer;
mod pipeline;
mod series;
mod unsent;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use switchyard_dispatch::{Binding, End, Request, Sent};
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::{
    Content, GenerationMark, Scope, Submission, SubmissionError, SubmissionId, ValidatorId, encode,
};
use tokio::time::Instant;

use self::confirm::{Outgoing, Round};
pub use self::pipeline::{Finished, Pipeline};
pub(crate) use self::unsent::Unsent;
use crate::canonical::Asking;
use crate::chain::Chain;
use crate::client::TIMEOUT_MAX;
use crate::race::{Kind, Plan, Tally, is_for_now};
use crate::setback::Setback;
use crate::streams::{Answer, Ended, Ticket};
use crate::{Client, Confirmation, Error, Stopwatch};

/// A submission of this size travels as a series does.
const BULK_BYTES_MIN: usize = 16 << 10;
/// A call that has taken longer takes a proof of freshness even for a new submission, as a recovery may have come meanwhile.
const RECEIPT_DELAY_MAX: Duration = Duration::from_secs(5);
/// What is known of a call as it begins.
#[derive(Clone, Copy)]
struct Start {
    at: Instant,
    /// Started with the call, if no validator had the submission before.
    new_since: Option<Stopwatch>,
}

/// How a submission sets out.
enum Way {
    /// It is recalled if that generation ends.
    Streams(Request, Option<GenerationMark>),
    /// It is long, or of another generation than this client knows.
    Race(Arc<Outgoing>, Option<ValidatorId>),
}

impl Start {
    /// Whether `receipt` is so recent that [no recovery can have undone it](unsent).
    fn is_new(&self, content: &Content, receipt: &Confirmation) -> bool {
        receipt.id() == content.id && self.new_since.is_some_and(|since| since.elapsed() <= RECEIPT_DELAY_MAX)
    }
}

/// The bytes of a submission that is within the limits.
fn encoded(submission: &Submission) -> Result<Bytes, SubmissionError> {
    submission.content.check_limits()?;
    // The encoding has room to spare, which an open submission should not hold.
    let bytes = Bytes::copy_from_slice(&encode(submission));
    if bytes.len() > BATCH_BYTES_MAX { Err(SubmissionError::Size { bytes: bytes.len() }) } else { Ok(bytes) }
}

/// A stream keeps the certificates that it has proved, and answers may lie unread, while a recovery gives their blocks
/// up. The chain forgets its headers then.
fn is_proved(chain: &Chain, streamed: &Confirmation) -> bool {
    let is_kept = || chain.header(streamed.height()).as_ref() == Some(streamed.header());
    !streamed.sealed.is_before_checkpoint
        && !chain.rules_out(streamed.header(), streamed.id())
        && (chain.newest_recovery().is_none() || is_kept())
}

/// Fails for a rerun that may well be meant as a new payment.
fn require_fresh(content: &Content, first: &Confirmation) -> Result<(), Error> {
    match first.id() != content.id && first.had_lapsed() {
        true => Err(Error::UsedBeforeUpgrade { first: first.clone() }),
        false => Ok(()),
    }
}

impl Client {
    /// For a submission that was not made by [`Self::sign`], and that nobody has ever sent. It spares the receipt a
    /// question to the witnesses, if the submission is sent within a second. Never call it for stored bytes.
    pub fn declare_unsent(&self, id: SubmissionId) {
        self.shared.unsent.note(id);
    }

    /// Sends `submission`, to other validators too if need be, until it has a checked receipt. It starts
    /// at `prefer`, or else at the validator of the payer's member. Calls may run in any number at once.
    ///
    /// It sends these very bytes, and its refusals concern only them. [`Self::pay`] sees a payment through.
    pub async fn submit(
        &self,
        submission: &Submission,
        prefer: Option<ValidatorId>,
    ) -> Result<Confirmation, Error> {
        self.require_own_name(&submission.content).await?;
        let receipt = self.first_receipt(submission, prefer).await?;
        self.unless_lapsed(&submission.content, receipt).await
    }

    async fn unless_lapsed(&self, content: &Content, receipt: Confirmation) -> Result<Confirmation, Error> {
        match require_fresh(content, &receipt) {
            Ok(()) => Ok(receipt),
            Err(_) => Err(Box::pin(self.lapsed(receipt)).await),
        }
    }

    /// How many submissions this client and its clones have sent on their streams, and why they have sent some again.
    pub fn sent(&self) -> Sent {
        self.shared.streams.sent() + self.shared.bulk_streams.sent()
    }

    /// As [`Self::submit`], but it takes the receipt of a name that had lapsed too.
    ///
    /// The rare paths are boxed, so that each of many thousand waiting calls stays small.
    pub(crate) async fn first_receipt(
        &self,
        submission: &Submission,
        prefer: Option<ValidatorId>,
    ) -> Result<Confirmation, Error> {
        let (start, asking, ticket) = {
            let (start, asking, way) = self.set_out(submission, prefer)?;
            let ticket = match way {
                Way::Streams(request, generation) => Ok(self.streams().send(request, generation)),
                Way::Race(outgoing, prefer) => Err(Box::pin(self.race_for(outgoing, prefer))),
            };
            (start, asking, ticket)
        };
        let ended = match ticket {
            Ok(ticket) => ticket.await,
            Err(race) => return race.await,
        };
        match self.if_enough(&submission.content, start, asking, ended) {
            Ok(receipt) => Ok(receipt),
            Err(ended) => Box::pin(self.conclude(submission, start, asking, *ended)).await,
        }
    }

    fn set_out(
        &self,
        submission: &Submission,
        prefer: Option<ValidatorId>,
    ) -> Result<(Start, Asking, Way), Error> {
        let content = &submission.content;
        let (bytes, prefer) = (encoded(submission)?, self.first_choice(content, prefer)?);
        let start = self.start(content);
        let (asking, generation) = (self.asking_since(start.at), content.terms.generation);
        let is_short = bytes.len() < BULK_BYTES_MIN && !self.is_bulk;
        let way = match is_short && generation.is_none_or(|mark| mark == self.generation().mark()) {
            true => self.way_on_streams(content, bytes, prefer, start.at),
            false => Way::Race(Outgoing::new(content, bytes, start), prefer),
        };
        Ok((start, asking, way))
    }

    /// The receipt with which the streams have `ended`, if it needs nothing more.
    fn if_enough(
        &self,
        content: &Content,
        start: Start,
        asking: Asking,
        ended: Ended,
    ) -> Result<Confirmation, Box<Ended>> {
        let is_enough = |receipt: &Confirmation| {
            start.is_new(content, receipt)
                && receipt.is_for(content)
                && self.is_covered_by_look()
                && is_proved(&self.shared.chain, receipt)
                && !self.has_news(asking)
        };
        match ended.end {
            End::Answer(_, Ok(receipt)) if is_enough(&receipt) => Ok(receipt),
            end => Err(Box::new(Ended { end, ..ended })),
        }
    }

    fn start(&self, content: &Content) -> Start {
        Start { at: Instant::now(), new_since: self.shared.unsent.take(content.id) }
    }

    fn way_on_streams(
        &self,
        content: &Content,
        bytes: Bytes,
        prefer: Option<ValidatorId>,
        now: Instant,
    ) -> Way {
        self.look_ahead();
        let (validator, binding) = match self.only {
            Some(only) => (only, Binding::Only),
            None => {
                self.health(Kind::Submit).distances.count_request(now, &self.shared.links);
                (self.home_for(prefer), Binding::Free)
            }
        };
        let can_be_looked_up = self.only.is_none() && matches!(content.scope(), Scope::Account(_));
        let generation = content.terms.generation.filter(|_| can_be_looked_up);
        Way::Streams(Request { bytes, validator, binding, timeout: self.timeout }, generation)
    }

    fn home_for(&self, prefer: Option<ValidatorId>) -> ValidatorId {
        self.seated(prefer.or(self.first).unwrap_or(self.shared.home))
    }

    /// A race starts where the streams now send what has the same preference.
    fn plan_for(&self, prefer: Option<ValidatorId>) -> Plan {
        Plan {
            kind: Kind::Submit,
            prefer: Some(self.shared.streams.target_for(self.home_for(prefer))),
            width: 1,
        }
    }

    async fn race_for(
        &self,
        outgoing: Arc<Outgoing>,
        prefer: Option<ValidatorId>,
    ) -> Result<Confirmation, Error> {
        let client = if outgoing.bytes.len() >= BULK_BYTES_MIN { &self.for_bulk() } else { self };
        let send = |validator| client.send_once(validator, &outgoing.bytes);
        client.confirm(&outgoing, self.plan_for(prefer), Round::default(), send).await
    }

    /// Goes on from where the streams have `ended` with a submission.
    async fn conclude(
        &self,
        submission: &Submission,
        start: Start,
        asking: Asking,
        Ended { end, has_left }: Ended,
    ) -> Result<Confirmation, Error> {
        let (content, chain) = (&submission.content, &self.shared.chain);
        let outgoing = Outgoing::new(content, encoded(submission)?, start);
        let (mut plan, mut disputed) = (self.plan_for(self.validator_for(content.scope())), None);
        let answer = match end {
            End::Answer(_, Ok(receipt)) if receipt.is_for(content) && is_proved(chain, &receipt) => {
                Some(Ok(receipt))
            }
            End::TimedOut { waits_for, refusal } => {
                Some(Err(self.give_up(start.at, has_left, waits_for, refusal)))
            }
            End::Answer(validator, answer) => {
                if matches!(answer, Ok(_) | Err(Setback::Hearsay { .. })) {
                    outgoing.dispute();
                }
                (plan.prefer, disputed) = (Some(validator), Some(validator));
                None
            }
            End::Closed(_) | End::Recalled => None,
        };
        let spent = if answer.is_some() { Duration::ZERO } else { start.at.elapsed() };
        let client = self.with_timeout(self.timeout.saturating_sub(spent));
        let round = Round { has_left, answer: answer.map(|answer| (asking, answer)) };
        let send = |validator| client.send_once(validator, &outgoing.bytes);
        let receipt = Box::pin(client.confirm(&outgoing, plan, round, send)).await?;
        if let Some(refuser) = disputed.filter(|its| self.health(Kind::Submit).is_suspected(*its)) {
            self.streams().suspect(refuser);
        }
        Ok(receipt)
    }

    /// The error for a submission that has timed out on the streams.
    fn give_up(
        &self,
        began: Instant,
        has_left: bool,
        waits_for: ValidatorId,
        refusal: Option<(ValidatorId, Answer)>,
    ) -> Error {
        let refusal = refusal.and_then(|(validator, answer)| Some((validator, answer.err()?)));
        let is_connected = self.link(waits_for).connection.is_open();
        let setbacks = refusal.map_or_else(|| self.streams().failures(began), |refusal| vec![refusal]);
        if !has_left && is_connected && setbacks.is_empty() {
            let detail =
                format!("busy: validator {waits_for} has yet to take this client's older submissions");
            return Error::Unavailable { detail };
        }
        let silent = Some(waits_for).filter(|silent| setbacks.iter().all(|(failed, _)| failed != silent));
        let last =
            setbacks.last().and_then(|(_, setback)| setback.cause()).filter(|cause| !is_for_now(*cause));
        let detail = Tally::of(self, setbacks).describe(silent);
        if has_left { Error::Unknown { last, detail } } else { Error::Unavailable { detail } }
    }

    /// One validator's first answer to these `bytes`.
    fn send_once(&self, validator: ValidatorId, bytes: &Bytes) -> Ticket {
        let request =
            Request { bytes: bytes.clone(), validator, binding: Binding::Once, timeout: TIMEOUT_MAX };
        self.streams().send(request, None)
    }

    fn first_choice(
        &self,
        content: &Content,
        prefer: Option<ValidatorId>,
    ) -> Result<Option<ValidatorId>, Error> {
        let choice = prefer.or_else(|| self.validator_for(content.scope()));
        choice.map(|validator| self.checked_link(validator).map(|_| validator)).transpose()
    }

    /// Where requests about `scope` start. Unless the client was told, that is its member's validator, if the genesis says,
    /// or its successor's.
    pub fn validator_for(&self, scope: Scope) -> Option<ValidatorId> {
        match scope {
            _ if self.first.is_some() => self.first,
            Scope::Account(account) => self.network().member_of(account),
            Scope::Member(member) => Some(member),
        }
        .map(|member| {
            if self.committee().has(member) {
                member
            } else {
                self.known_roster().keeper(member).unwrap_or(member)
            }
        })
        .filter(|validator| self.checked_link(*validator).is_ok())
    }
}
