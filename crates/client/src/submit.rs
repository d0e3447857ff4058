//! Submitting what has been signed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join;
use switchyard_api::Cause::{Behind, Expired, HistoryUnknown, Overtaken};
use switchyard_api::SubmitRequest;
use switchyard_api::question::Call;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout};

use crate::confirmation::judge_receipts;
use crate::history::check_receipt;
use crate::link::{Link, Ticket};
use crate::names::HISTORY_UNKNOWN;
use crate::race::{Kind, Plan};
use crate::setback::Setback;
use crate::{Client, Confirmation, Error, PaymentStatus, Stopwatch, now};

/// More than this only wait. Without a limit, a process that is offered more than it can check falls so far
/// behind that every validator looks slow, and its copies then crowd out all useful work.
pub const IN_FLIGHT_MAX: usize = 200_000;
/// A submission that has waited this long for its turn is not sent.
const ADMISSION_WAIT_MAX: Duration = Duration::from_secs(5);
/// How much of a series travels ahead of its first unconfirmed part.
const SERIES_BYTES_AHEAD: usize = 2 << 20;
/// A submission of this size travels as a series does.
const BULK_BYTES_MIN: usize = 16 << 10;
/// A call that has taken longer takes a proof of freshness even for a new submission, as a recovery may have come meanwhile.
const RECEIPT_DELAY_MAX: Duration = Duration::from_secs(5);
const GENERATION_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// After this, a submission that has outlived its generation asks the validators by itself as well.
const WITNESSES_WAIT_MAX: Duration = Duration::from_secs(5);
/// Such submissions ask only on this beat, so their requests are full however quick the line is.
const QUESTION_BEAT: Duration = Duration::from_millis(100);
const OUTLIVED: &str = "it was signed before a recovery or an upgrade, and no block holds it";

/// A submission within the limits, ready to go to any validator.
struct Outgoing {
    content: Content,
    bytes: Bytes,
    /// When the call began.
    began: Instant,
    /// Started with the call, if no validator had it before.
    new_since: Option<Stopwatch>,
    /// Somebody has given an answer that counts only if it is signed, so later attempts ask for signed ones.
    is_disputed: AtomicBool,
}

impl Outgoing {
    fn new(client: &Client, submission: &Submission) -> Result<Arc<Self>, SubmissionError> {
        submission.content.check_limits()?;
        let bytes = Bytes::from(encode(submission));
        if bytes.len() > BATCH_BYTES_MAX {
            return Err(SubmissionError::Size { bytes: bytes.len() });
        }
        let (content, began) = (submission.content.clone(), Instant::now());
        let new_since = client.shared.unsent.take(content.id).then(Stopwatch::start);
        Ok(Arc::new(Self { content, bytes, began, new_since, is_disputed: AtomicBool::new(false) }))
    }

    /// One validator's answer: from its stream if there is a `ticket`, and otherwise signed.
    async fn answer(
        self: Arc<Self>,
        link: Arc<Link>,
        ticket: Option<Ticket>,
    ) -> Result<Confirmation, Setback> {
        let streamed = match ticket {
            Some(ticket) => Some(ticket.answer().await),
            None => None,
        };
        let confirmation = match streamed {
            None | Some(Err(Setback::Hearsay { .. })) => Box::pin(self.signed_answer(&link)).await?,
            Some(Ok(old)) if !is_proved(&link, &old) => Box::pin(self.signed_answer(&link)).await?,
            Some(answer) => answer?,
        };
        let confirmation = Some(confirmation).filter(|receipt| receipt.is_for(&self.content));
        confirmation.ok_or_else(|| Setback::lie("the receipt is that of another submission"))
    }

    async fn signed_answer(&self, link: &Link) -> Result<Confirmation, Setback> {
        self.is_disputed.store(true, Ordering::Relaxed);
        let _turn = link.disputes.acquire().await;
        let call = Call::Submit(SubmitRequest { submission: self.bytes.clone(), known_epoch: u64::MAX });
        check_receipt(link, link.witness(call).await?).await
    }
}

/// A stream keeps the certificates that it has proved, and answers may lie unread, while a recovery gives their blocks
/// up. The chain forgets its headers then.
fn is_proved(link: &Link, streamed: &Confirmation) -> bool {
    let is_kept = || link.chain.header(streamed.height()).as_ref() == Some(streamed.header());
    !streamed.sealed.is_before_checkpoint && (link.chain.newest_recovery().is_none() || is_kept())
}

/// Fails for a rerun that may well be meant as a new payment.
fn require_fresh(content: &Content, first: &Confirmation) -> Result<(), Error> {
    match first.id() != content.id && first.had_lapsed() {
        true => Err(Error::UsedBeforeUpgrade { first: first.clone() }),
        false => Ok(()),
    }
}

/// Whether `next` has signed that no block may include it before `first`: by its id, or by a later offset in the same job.
fn follows(first: &Content, next: &Content) -> bool {
    let offset = |content: &Content| {
        let name = content.name.as_ref()?;
        let Cut::Offsets(offsets) = &name.cut else { return None };
        Some(((content.scope(), name.label.clone(), name.job), offsets.first()?.first))
    };
    next.terms.after == Some(After { scope: first.scope(), id: first.id })
        || offset(first).zip(offset(next)).is_some_and(|(first, next)| first.0 == next.0 && first.1 < next.1)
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
        match require_fresh(&submission.content, &receipt) {
            Ok(()) => Ok(receipt),
            Err(_) => Err(Box::pin(self.lapsed(receipt)).await),
        }
    }

    /// As [`Self::submit`], but it takes the receipt of a name that had lapsed too.
    pub(crate) async fn first_receipt(
        &self,
        submission: &Submission,
        prefer: Option<ValidatorId>,
    ) -> Result<Confirmation, Error> {
        let _place = self.admit().await?;
        let outgoing = Outgoing::new(self, submission)?;
        let prefer = self.first_choice(&outgoing.content, prefer)?;
        let plan = Plan { kind: Kind::Submit, prefer, width: 1, queues: true };
        let client = if outgoing.bytes.len() >= BULK_BYTES_MIN { &self.for_bulk() } else { self };
        client.confirm(&outgoing, plan, |validator| client.link(validator).send(outgoing.bytes.clone())).await
    }

    /// Has `parts` included in this order, and passes on their receipts. It stops at the first part that fails.
    ///
    /// Parts that have signed their order go many at a time. Those are the ones from [`Self::sign_in_order`], and
    /// consecutive [cuts](crate::Job::cut) of one payer. Any other is sent only once the part before it has its receipt.
    /// [`Error::UsedBeforeUpgrade`] alone comes at the end, after every receipt.
    pub async fn submit_in_order(
        &self,
        parts: &[Submission],
        prefer: Option<ValidatorId>,
        confirmed: impl FnMut(Confirmation),
    ) -> Result<(), Error> {
        for part in parts {
            self.require_own_name(&part.content).await?;
        }
        self.send_in_order(parts, prefer, confirmed).await
    }

    /// As [`Self::submit_in_order`], under any name.
    pub(crate) async fn send_in_order(
        &self,
        parts: &[Submission],
        prefer: Option<ValidatorId>,
        mut confirmed: impl FnMut(Confirmation),
    ) -> Result<(), Error> {
        let _place = self.admit().await?;
        let parts: Vec<_> = parts.iter().map(|part| Outgoing::new(self, part)).collect::<Result<_, _>>()?;
        let Some(first) = parts.first() else { return Ok(()) };
        let mut prefer = self.first_choice(&first.content, prefer)?;
        let (client, mut pipeline, mut verdict) = (&self.for_bulk(), Pipeline::default(), Ok(()));
        for (place, part) in parts.iter().enumerate() {
            let mut is_first_attempt = true;
            let send = |validator| {
                if std::mem::take(&mut is_first_attempt) {
                    return pipeline.advance(client, validator, &parts[place..]);
                }
                // Parts that went ahead of a failed one are refused as out of order.
                pipeline = Pipeline::default();
                client.link(validator).send(part.bytes.clone())
            };
            // A series would queue anew for each part, even one that has gone ahead.
            let plan = Plan { kind: Kind::Submit, prefer, width: 1, queues: false };
            // A copy may have gone ahead.
            let confirmation =
                client.confirm(part, plan, send).await.map_err(|error| error.after_sending(place > 0))?;
            prefer = Some(confirmation.validator);
            verdict = verdict.and_then(|()| require_fresh(&part.content, &confirmation));
            confirmed(confirmation);
        }
        verdict
    }

    async fn admit(&self) -> Result<SemaphorePermit<'_>, Error> {
        let admitted = timeout(ADMISSION_WAIT_MAX.min(self.timeout), self.shared.in_flight.acquire()).await;
        admitted.ok().and_then(Result::ok).ok_or_else(|| Error::Unavailable {
            detail: format!("busy: this client has {IN_FLIGHT_MAX} submissions in flight"),
        })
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

    /// A refusal for now is final once its submission has expired. A caller that only signed anew would never end.
    fn with_first_cause(&self, id: SubmissionId, error: Error) -> Error {
        let refused = &mut *self.shared.refused_for_now.lock();
        refused.extend(error.refusal_for_now().map(|cause| (id.0, cause)));
        if refused.len() > IN_FLIGHT_MAX {
            refused.pop_first();
        }
        match error.is_refusal(Expired).then(|| refused.remove(&id.0)).flatten() {
            Some(cause) => {
                Error::Refused { cause, detail: "its minute has passed, so it can no longer settle".into() }
            }
            None => error,
        }
    }

    /// Learns what the next signing needs from the `error` of this one.
    async fn examine(&self, content: &Content, error: Error) -> Error {
        match error {
            Error::Unknown { last: last @ Some(HistoryUnknown), .. } => {
                Error::Unknown { last, detail: HISTORY_UNKNOWN.into() }
            }
            // Its id is young. So it has met a recovery, its deadline or its fence, or block time is ahead of this clock.
            Error::Refused { cause: Expired, .. } | Error::Unknown { last: Some(Expired), .. }
                if self.id_time() - content.id.time() < limits::ID_LATE_MAX =>
            {
                self.latest_header().await.ok();
                error
            }
            Error::Refused { cause: Overtaken, .. } | Error::Unknown { last: Some(Overtaken), .. } => {
                self.explain_overtaken(content, error).await
            }
            // Validators say so of a generation that they do not know, which may be one that has been given up.
            Error::Unknown { last: Some(Behind), .. } => {
                self.look_for_recovery();
                error
            }
            error => error,
        }
    }

    /// It runs in the background, since the call that has prompted it has used up its timeout.
    fn look_for_recovery(&self) {
        if let Ok(turn) = self.shared.recovery_look.clone().try_lock_owned() {
            let client = self.clone();
            tokio::spawn(async move { drop((client.latest_header().await, turn)) });
        }
    }

    /// Refuses a submission whose generation the chain that stands has never had. Validators cannot tell such a one from
    /// a generation that they have yet to hear of, but a fresh proof can.
    async fn require_known_generation(&self, mark: GenerationMark) -> Result<(), Error> {
        let is_unknown = || matches!(self.epochs().place_of(mark), GenerationPlace::Unknown);
        if is_unknown() {
            self.latest_header().await?;
        }
        let detail = "it is signed for a generation that this chain has never had".into();
        match is_unknown() {
            false => Ok(()),
            true if self.only.is_some() => Err(Error::Unknown { last: Some(Expired), detail }),
            true => Err(Error::Refused { cause: Expired, detail }),
        }
    }

    /// Ends once this client knows that the generation of `content` has ended, and gives the actor by which to look it up.
    async fn outlived(&self, content: &Content) -> AccountId {
        let (Scope::Account(actor), Some(mark), None) =
            (content.scope(), content.terms.generation, self.only)
        else {
            return std::future::pending().await;
        };
        while mark == self.generation().mark()
            || matches!(self.epochs().place_of(mark), GenerationPlace::Current | GenerationPlace::Unknown)
        {
            sleep(GENERATION_LOOK_INTERVAL).await;
        }
        actor
    }

    /// Whether the witnesses say so of its id, and of its name, which another id may have paid. Just after a recovery they
    /// may not know yet, and of an old id they never do.
    async fn is_in_no_block(&self, actor: AccountId, content: &Content) -> bool {
        while now() < content.id.time() + limits::ID_LATE_MAX {
            let since_beat = self.shared.made.elapsed().as_nanos() % QUESTION_BEAT.as_nanos();
            sleep(QUESTION_BEAT - Duration::from_nanos(since_beat as u64)).await;
            match try_join(self.witnessed_status((actor, content.id)), self.is_name_open(content)).await {
                Ok((Some(status), is_open)) => return status == PaymentStatus::Pending && is_open,
                Ok((None, _)) | Err(_) => sleep(GENERATION_LOOK_INTERVAL).await,
            }
        }
        false
    }

    /// `expired` invites a new signing, so a client that is bound to one validator has the others confirm it.
    async fn confirm(
        &self,
        outgoing: &Arc<Outgoing>,
        plan: Plan,
        mut send: impl FnMut(ValidatorId) -> Ticket,
    ) -> Result<Confirmation, Error> {
        match self.await_receipt(outgoing, plan, &mut send).await {
            Err(word @ Error::Unknown { last: Some(Expired), .. }) if self.only.is_some() => {
                match Box::pin(self.unbound().await_receipt(outgoing, plan, send)).await {
                    Err(error) if !matches!(error, Error::Refused { .. }) => Err(word),
                    answer => answer,
                }
            }
            answer => answer,
        }
    }

    async fn await_receipt(
        &self,
        outgoing: &Arc<Outgoing>,
        plan: Plan,
        mut send: impl FnMut(ValidatorId) -> Ticket,
    ) -> Result<Confirmation, Error> {
        // One for another network is left to the validators, whose `bad_signature` invites no new signing.
        if let Some(mark) = outgoing.content.terms.generation.filter(|mark| *mark != self.generation().mark())
            && Submission::read(&mut &outgoing.bytes[..])
                .is_ok_and(|read| read.is_signed_for(self.network_id()))
        {
            Box::pin(self.require_known_generation(mark)).await?;
        }
        let (mut has_closed, mut has_raced, mut has_news, mut outlived_actor) = (false, false, false, None);
        let is_in_no_block = |actor| Box::pin(self.is_in_no_block(actor, &outgoing.content));
        let expired = || Error::Refused { cause: Expired, detail: OUTLIVED.into() };
        loop {
            let has_sent = std::mem::replace(&mut has_raced, true);
            let ask = |validator| {
                let ticket = (!outgoing.is_disputed.load(Ordering::Relaxed)).then(|| send(validator));
                outgoing.clone().answer(self.link(validator).clone(), ticket)
            };
            let asking = self.asking_since(outgoing.began);
            self.look_ahead();
            let answer = tokio::select! {
                biased;
                // A recovery ends all that are in flight at once. They stop trying, and share their questions.
                actor = self.outlived(&outgoing.content), if outlived_actor.is_none() => {
                    outlived_actor = Some(actor);
                    if timeout(self.timeout.min(WITNESSES_WAIT_MAX), is_in_no_block(actor)).await != Ok(true) {
                        continue;
                    }
                    Err(expired())
                }
                // Calls of their own are slow, so they go on sharing in case the witnesses can tell later.
                Some(true) = async move { Some(is_in_no_block(outlived_actor?).await) } => Err(expired()),
                answer = self.race(plan, ask, judge_receipts(self.live_witnesses())) => answer,
            };
            let answer = match answer {
                Err(error) => {
                    Err(Box::pin(self.examine(&outgoing.content, error.after_sending(has_sent))).await)
                }
                receipt => receipt,
            };
            let expiry = outgoing.content.last_time().next();
            if answer.as_ref().is_err_and(|error| error.refusal_for_now().is_some())
                && expiry < now()
                && !has_closed
            {
                // Only a later block makes the refusal final, and an idle network makes one only if asked.
                has_closed = Box::pin(self.close_period(expiry)).await.is_ok();
                if has_closed {
                    answer.map_err(|error| self.with_first_cause(outgoing.content.id, error)).ok();
                    continue;
                }
            }
            let receipt = answer.map_err(|error| self.with_first_cause(outgoing.content.id, error))?;
            let unknown = |error: Error| Error::Unknown { last: None, detail: error.to_string() };
            self.await_look(outgoing.began).await.map_err(unknown)?;
            has_news |= self.has_news(asking);
            let is_new = outgoing.new_since.is_some_and(|since| since.elapsed() <= RECEIPT_DELAY_MAX);
            if is_new && !has_news && receipt.id() == outgoing.content.id {
                return Ok(receipt);
            }
            match self.stands(asking).await {
                Ok(true) => return Ok(receipt),
                Ok(false) => {}
                Err(error) => return Err(unknown(error)),
            }
        }
    }
}

/// The parts that have gone ahead to one validator, starting with the next to be confirmed.
#[derive(Default)]
struct Pipeline {
    validator: Option<ValidatorId>,
    tickets: VecDeque<Ticket>,
}

impl Pipeline {
    /// Has the front of `parts` on its way to `validator`, and returns the ticket of the first.
    fn advance(&mut self, client: &Client, validator: ValidatorId, parts: &[Arc<Outgoing>]) -> Ticket {
        if self.validator.replace(validator) != Some(validator) {
            self.tickets.clear();
        }
        let (mut bytes, mut before) = (0, None);
        let window = parts.iter().take_while(|&part| {
            bytes += part.bytes.len();
            bytes <= SERIES_BYTES_AHEAD
                && before.replace(&part.content).is_none_or(|before| follows(before, &part.content))
        });
        let unsent = window.skip(self.tickets.len());
        self.tickets.extend(unsent.map(|part| client.link(validator).send(part.bytes.clone())));
        self.tickets.pop_front().expect("the window holds the largest submission")
    }
}
