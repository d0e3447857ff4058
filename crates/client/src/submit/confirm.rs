//! Sees one submission to its end by a [race](crate::race), with the witnesses and the proofs that its answer needs.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join;
use switchyard_api::Cause::{Behind, Expired, HistoryUnknown, Overtaken};
use switchyard_api::SubmitRequest;
use switchyard_api::question::Call;
use switchyard_types::{
    AccountId, Content, GenerationMark, GenerationPlace, Scope, Submission, SubmissionId, ValidatorId, limits,
};
use tokio::time::{sleep, timeout};

use super::{Start, is_proved};
use crate::canonical::Asking;
use crate::confirmation::judge_receipts;
use crate::history::check_receipt;
use crate::link::Link;
use crate::names::HISTORY_UNKNOWN;
use crate::race::Plan;
use crate::setback::Setback;
use crate::streams::Ticket;
use crate::{Client, Confirmation, Error, IN_FLIGHT_MAX, PaymentStatus, now};

const GENERATION_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// After this, a submission that has outlived its generation asks the validators by itself as well.
const WITNESSES_WAIT_MAX: Duration = Duration::from_secs(5);
/// Such submissions ask only on this beat, so their requests are full however quick the uplink is.
const QUESTION_BEAT: Duration = Duration::from_millis(100);
const OUTLIVED: &str = "it was signed before a recovery or an upgrade, and no block holds it";

/// What has happened to a submission before it is confirmed.
#[derive(Default)]
pub(super) struct Round {
    /// A copy may have left this process.
    pub has_left: bool,
    /// What the streams have come to, in place of a first race, and when they began.
    pub answer: Option<(Asking, Result<Confirmation, Error>)>,
}

/// A submission within the limits, ready to go to any validator.
pub(super) struct Outgoing {
    pub content: Content,
    pub bytes: Bytes,
    start: Start,
    /// Somebody has given an answer that counts only if it is signed, so later attempts ask for signed ones.
    is_disputed: AtomicBool,
}

impl Outgoing {
    pub fn new(content: &Content, bytes: Bytes, start: Start) -> Arc<Self> {
        Arc::new(Self { content: content.clone(), bytes, start, is_disputed: AtomicBool::new(false) })
    }

    pub fn dispute(&self) {
        self.is_disputed.store(true, Ordering::Relaxed);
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
            Some(Ok(old)) if !is_proved(&link.chain, &old) => Box::pin(self.signed_answer(&link)).await?,
            Some(answer) => answer?,
        };
        confirmation.if_for(&self.content)
    }

    async fn signed_answer(&self, link: &Link) -> Result<Confirmation, Setback> {
        self.dispute();
        let _turn = link.disputes.acquire().await;
        let call = Call::Submit(SubmitRequest { submission: self.bytes.clone(), known_epoch: u64::MAX });
        check_receipt(link, link.witness(call).await?).await
    }
}

impl Client {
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

    /// Refuses a submission whose generation the canonical chain has never had. Validators cannot tell such a one from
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
    pub(super) async fn confirm(
        &self,
        outgoing: &Arc<Outgoing>,
        plan: Plan,
        round: Round,
        mut send: impl FnMut(ValidatorId) -> Ticket,
    ) -> Result<Confirmation, Error> {
        match self.await_receipt(outgoing, plan, round, &mut send).await {
            Err(word @ Error::Unknown { last: Some(Expired), .. }) if self.only.is_some() => {
                let round = Round { has_left: true, answer: None };
                match Box::pin(self.unbound().await_receipt(outgoing, plan, round, send)).await {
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
        round: Round,
        mut send: impl FnMut(ValidatorId) -> Ticket,
    ) -> Result<Confirmation, Error> {
        let Round { mut has_left, answer: mut streamed } = round;
        let unknown = |error: Error| Error::Unknown { last: None, detail: error.to_string() };
        // One for another network is left to the validators, whose `bad_signature` invites no new signing.
        if let Some(mark) = outgoing.content.terms.generation.filter(|mark| *mark != self.generation().mark())
            && streamed.is_none()
            && Submission::read(&mut &outgoing.bytes[..])
                .is_ok_and(|read| read.is_signed_for(self.network_id()))
        {
            Box::pin(self.require_known_generation(mark)).await.map_err(|error| match error {
                Error::Refused { .. } | Error::Unknown { .. } => error,
                error if has_left => unknown(error),
                error => error,
            })?;
        }
        let (mut has_closed, mut has_news, mut outlived_actor) = (false, false, None);
        let is_in_no_block = |actor| Box::pin(self.is_in_no_block(actor, &outgoing.content));
        let expired = || Error::Refused { cause: Expired, detail: OUTLIVED.into() };
        loop {
            let has_sent = std::mem::replace(&mut has_left, true);
            let ask = |validator| {
                let ticket = (!outgoing.is_disputed.load(Ordering::Relaxed)).then(|| send(validator));
                outgoing.clone().answer(self.link(validator).clone(), ticket)
            };
            let (asking, streamed) = streamed.take().unzip();
            let asking = asking.unwrap_or_else(|| self.asking_since(outgoing.start.at));
            self.look_ahead();
            let answer = tokio::select! {
                biased;
                Some(answer) = ready(streamed) => answer,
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
                answer = async { Box::pin(self.race(plan, ask, judge_receipts(self.live_witnesses()))).await } => answer,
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
            self.await_look(outgoing.start.at).await.map_err(unknown)?;
            has_news |= self.has_news(asking);
            if !self.has_news(asking) && self.shared.chain.rules_out(receipt.header(), receipt.id()) {
                let detail = "its receipt is by keys that had been replaced before it was signed".into();
                return Err(Error::Unknown { last: None, detail });
            }
            if !has_news && outgoing.start.is_new(&outgoing.content, &receipt) {
                return Ok(receipt);
            }
            match self.is_canonical(asking).await {
                Ok(true) => return Ok(receipt),
                Ok(false) => {}
                Err(error) => return Err(unknown(error)),
            }
        }
    }
}
