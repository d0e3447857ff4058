//! Signing and submitting.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use switchyard_api::Cause::{Conflict, Expired};
use switchyard_api::SubmitRequest;
use switchyard_api::question::Call;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout};

use crate::confirmation::judge_receipts;
use crate::history::check_receipt;
use crate::link::{Link, Ticket};
use crate::old_names::Past;
use crate::parts::{Sending, may_overlap};
use crate::race::{Kind, Plan};
use crate::setback::Setback;
use crate::{Client, Confirmation, Error, now};

/// More than this only wait. Without a limit, a process that is offered more than it can check falls so far
/// behind that every validator looks slow, and its copies then crowd out all useful work.
pub const IN_FLIGHT_MAX: usize = 200_000;
/// A submission that has waited this long for its turn is not sent.
const ADMISSION_WAIT_MAX: Duration = Duration::from_secs(5);
/// How much of a series travels ahead of its first unconfirmed part.
const SERIES_BYTES_AHEAD: usize = 2 << 20;
/// A submission of this size travels as a series does.
const BULK_BYTES_MIN: usize = 16 << 10;
/// A call that has taken longer asks the witnesses even about a new submission, as a recovery may have come meanwhile.
const RECEIPT_DELAY_MAX: Duration = Duration::from_secs(5);

/// A series can do without knowing which of its parts the chain holds.
const TAKEN_WAIT_MAX: Duration = Duration::from_secs(5);

/// Many tied ids have one time, and too few bits to be drawn singly.
static SERIAL: LazyLock<AtomicU32> = LazyLock::new(|| AtomicU32::new(rand::random()));

/// A submission within the limits, ready to go to any validator.
struct Outgoing {
    content: Content,
    bytes: Bytes,
    /// When the call began.
    began: Instant,
    /// No validator had it before this call.
    is_new: bool,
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
        let is_new = client.shared.unsent.take(content.id);
        Ok(Arc::new(Self { content, bytes, began, is_new, is_disputed: AtomicBool::new(false) }))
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

    /// Fails for a rerun that may well be meant as a new payment.
    fn require_fresh(&self, first: &Confirmation) -> Result<(), Error> {
        match first.id() != self.content.id && first.had_lapsed() {
            true => Err(Error::UsedBeforeUpgrade { first: first.clone() }),
            false => Ok(()),
        }
    }

    async fn signed_answer(&self, link: &Link) -> Result<Confirmation, Setback> {
        self.is_disputed.store(true, Ordering::Relaxed);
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

impl Client {
    /// The time for a new id: this machine's, or that of the newest block which this client has proved if that is later.
    pub fn id_time(&self) -> Timestamp {
        let chain = &self.shared.chain;
        chain.header(chain.highest()).map_or_else(now, |newest| newest.time.max(now()))
    }

    /// The terms of a submission for the newest generation that this client has proved.
    pub fn terms(&self) -> Terms {
        self.shared.chain.terms()
    }

    /// Signs `action` under a new id, which can be ordered for the next 60 seconds. While block time is ahead of this
    /// machine's clock, the id of a payment without a name also ends with its era.
    pub fn sign(&self, key: &SecretKey, name: Option<Name>, action: Action) -> Submission {
        let time = self.id_time();
        let id = match self
            .era_to_tie(time)
            .filter(|_| name.is_none() && matches!(action, Action::Transfers(_)))
        {
            Some(era) => SubmissionId::tied(time, Some(era), SERIAL.fetch_add(1, Ordering::Relaxed)),
            None => SubmissionId::new(time, &rand::random()),
        };
        let submission =
            Submission::sign(self.network_id(), key, Content { id, terms: self.terms(), name, action });
        self.declare_unsent(id);
        submission
    }

    /// An accepted loss outdates ids by the clocks. One that is dated ahead of them must end with its era instead.
    fn era_to_tie(&self, time: Timestamp) -> Option<Era> {
        (time - now() > limits::ID_EARLY_MAX).then(|| self.shared.chain.era())?
    }

    /// For a submission that was not made by [`Self::sign`], and that nobody has ever sent. It spares the receipt a
    /// question to the witnesses, if the submission is sent within a second. Never call it for stored bytes.
    pub fn declare_unsent(&self, id: SubmissionId) {
        self.shared.unsent.note(id);
    }

    /// Sends `submission`, to other validators too if need be, until it has a checked receipt. It starts
    /// at `prefer`, or else at the validator of the payer's member. Calls may run in any number at once.
    /// A part of a name waits until the chain holds the parts before, and is not sent if those may have paid its lines.
    pub async fn submit(
        &self,
        submission: &Submission,
        prefer: Option<ValidatorId>,
    ) -> Result<Confirmation, Error> {
        let _place = self.admit().await?;
        let outgoing = Outgoing::new(self, submission)?;
        let prefer = self.first_choice(&outgoing.content, prefer)?;
        let plan = Plan { kind: Kind::Submit, prefer, width: 1, queues: true };
        let client = if outgoing.bytes.len() >= BULK_BYTES_MIN { &self.for_bulk() } else { self };
        let send = |validator| client.link(validator).send(outgoing.bytes.clone());
        let sending = Sending::begin(self, &outgoing.content);
        let answer = client.confirm(&outgoing, plan, false, send).await;
        sending.into_iter().for_each(|sending| sending.end(&answer));
        match answer {
            Ok(receipt) => outgoing.require_fresh(&receipt).map(|()| receipt),
            Err(error) => Err(Box::pin(self.unless_paid_by_payer(&outgoing.content, error)).await),
        }
    }

    /// Submits consecutive parts of one name, and passes on their receipts in order. It stops at the first part that fails.
    /// Full parts of one payer go many at a time, so later ones may have been sent, but cannot settle before its place is
    /// taken. Others go one by one, since another sender may have cut the list otherwise.
    /// [`Error::UsedBeforeUpgrade`] alone comes at the end, after every receipt.
    pub async fn submit_in_order(
        &self,
        parts: &[Submission],
        prefer: Option<ValidatorId>,
        mut confirmed: impl FnMut(Confirmation),
    ) -> Result<(), Error> {
        let _place = self.admit().await?;
        let parts: Vec<_> = parts.iter().map(|part| Outgoing::new(self, part)).collect::<Result<_, _>>()?;
        let Some(first) = parts.first() else { return Ok(()) };
        let mut prefer = self.first_choice(&first.content, prefer)?;
        let (client, mut pipeline) = (&self.for_bulk(), Pipeline::default());
        let (mut verdict, mut is_in_front) = (Ok(()), false);
        let (mut sent, mut taken, mut counted) = (0, 0, self.asking());
        for (place, part) in parts.iter().enumerate() {
            let sending = Sending::begin(self, &part.content);
            if self.has_news(counted) {
                taken = 0;
            }
            let mut may_go_ahead =
                place < taken || is_in_front && self.has_only_own_parts_before(&part.content);
            let send = |validator| {
                if std::mem::take(&mut may_go_ahead) {
                    let ticket =
                        pipeline.advance(client, validator, &parts[place..], taken.saturating_sub(place));
                    if place >= taken {
                        sent = sent.max(place + 1 + pipeline.tickets.len());
                    }
                    return ticket;
                }
                // Parts that went ahead of a failed one are refused as out of order.
                pipeline = Pipeline::default();
                client.link(validator).send(part.bytes.clone())
            };
            // A series would queue anew for each part, even one that has gone ahead.
            let plan = Plan { kind: Kind::Submit, prefer, width: 1, queues: false };
            let answer = client.confirm(part, plan, place > 0, send).await;
            sending.into_iter().for_each(|sending| sending.end(&answer));
            let confirmation = match answer {
                Ok(confirmation) => confirmation,
                Err(error) if error.is_refusal(Conflict) && sent > place + 1 => {
                    let detail = format!("{error}. Later parts had been sent, and may have settled");
                    return Err(Error::Unknown { last: Some(Conflict), detail });
                }
                // A copy may have gone ahead.
                Err(Error::Unavailable { detail }) if place > 0 => {
                    return Err(Error::Unknown { last: None, detail });
                }
                Err(error) => return Err(Box::pin(self.unless_paid_by_payer(&part.content, error)).await),
            };
            (prefer, is_in_front) = (Some(confirmation.validator), confirmation.id() == part.content.id);
            verdict = verdict.and_then(|()| part.require_fresh(&confirmation));
            confirmed(confirmation);
            if place == 0 && parts.len() > 2 && !(self.has_known_cuts || part.is_new && is_in_front) {
                counted = self.asking();
                taken = Box::pin(self.count_taken(&parts)).await;
            }
        }
        verdict
    }

    /// How many of the first `parts` have their places taken, as far as is known. The ledger only answers those, so they
    /// can go at once. One by one, a rerun of a long series would spend the life of its ids on them.
    async fn count_taken(&self, parts: &[Arc<Outgoing>]) -> usize {
        let Some(Name { label, .. }) = &parts[0].content.name else { return 0 };
        let place = |Outgoing { content, .. }: &Outgoing| {
            content
                .name
                .as_ref()
                .filter(|name| name.label == *label)
                .map(|name| (content.scope(), name.part()))
        };
        let places: Vec<_> = parts.iter().map_while(|part| place(part)).collect();
        let found = self.with_timeout(TAKEN_WAIT_MAX.min(self.timeout)).first_uses(label, &places).await;
        let found = found.unwrap_or_default();
        // Version 1 let a name lapse.
        found.uses.iter().take_while(|first| first.as_ref().is_some_and(|first| !found.is_old(first))).count()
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

    /// The validator of the member behind `scope`, if the genesis says.
    pub fn validator_for(&self, scope: Scope) -> Option<ValidatorId> {
        match scope {
            Scope::Account(account) => self.network().member_of(account),
            Scope::Member(member) => Some(member),
        }
        .filter(|validator| validator.index() < self.shared.links.len())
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

    /// A part that `follows_receipt` was signed before the call which has just had the receipt of the one before.
    async fn confirm(
        &self,
        outgoing: &Arc<Outgoing>,
        plan: Plan,
        follows_receipt: bool,
        mut send: impl FnMut(ValidatorId) -> Ticket,
    ) -> Result<Confirmation, Error> {
        let client = match self.past_of(&outgoing.content).await? {
            Past::Paid(first) => return Ok(first),
            Past::New if self.may_meet_old_names() => &self.for_new_names(),
            Past::New | Past::Unknown => self,
        };
        let client = match (&outgoing.content.name, outgoing.content.scope()) {
            (Some(name @ Name { cut: Cut::Part(1..), .. }), Scope::Account(payer))
                if !self.has_known_cuts =>
            {
                let unsure_at = (!follows_receipt).then_some(outgoing.began);
                let left =
                    Box::pin(self.require_no_repeat(&outgoing.content, name, payer, unsure_at)).await?;
                &client.with_timeout(left)
            }
            _ => client,
        };
        let mut has_closed = false;
        loop {
            let ask = |validator| {
                let ticket = (!outgoing.is_disputed.load(Ordering::Relaxed)).then(|| send(validator));
                outgoing.clone().answer(self.link(validator).clone(), ticket)
            };
            let asking = self.asking_since(outgoing.began);
            let answer = client.race(plan, ask, judge_receipts(self.witnesses())).await;
            if matches!(
                answer,
                Err(Error::Refused { cause: Expired, .. } | Error::Unknown { last: Some(Expired), .. })
            ) && self.id_time() - outgoing.content.id.time() < limits::ID_LATE_MAX
            {
                // Block time is ahead of this machine's clock, and the next id must be dated by it.
                self.latest_header().await.ok();
            }
            let expiry = outgoing.content.id.time() + limits::ID_LATE_MAX + Duration::from_micros(1);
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
            let is_new = outgoing.is_new && outgoing.began.elapsed() <= RECEIPT_DELAY_MAX;
            if is_new && receipt.id() == outgoing.content.id {
                return Ok(receipt);
            }
            match self.stands(asking).await {
                Ok(true) => return Ok(receipt),
                Ok(false) => {}
                Err(error) => return Err(Error::Unknown { last: None, detail: error.to_string() }),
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
    /// Has the front of `parts` on its way to `validator`, and returns the ticket of the first. While some have their
    /// places `taken`, only those go.
    fn advance(
        &mut self,
        client: &Client,
        validator: ValidatorId,
        parts: &[Arc<Outgoing>],
        taken: usize,
    ) -> Ticket {
        if self.validator.replace(validator) != Some(validator) {
            self.tickets.clear();
        }
        let (mut bytes, mut before) = (0, None);
        let parts = if taken > 0 { &parts[..taken] } else { parts };
        let window = parts.iter().take_while(|&part| {
            bytes += part.bytes.len();
            bytes <= SERIES_BYTES_AHEAD
                && before
                    .replace(&part.content)
                    .is_none_or(|before| taken > 0 || may_overlap(before, &part.content))
        });
        let unsent = window.skip(self.tickets.len());
        self.tickets.extend(unsent.map(|part| client.link(validator).send(part.bytes.clone())));
        self.tickets.pop_front().expect("the window holds the largest submission")
    }
}
