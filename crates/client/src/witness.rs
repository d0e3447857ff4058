//! Asking a validator for its signed word. An address or a TLS certificate does not show who answers, so
//! nothing else counts towards the witnesses that an answer without a proof needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use prost::Message;
use switchyard_api::question::Call;
use switchyard_api::{Cause, HandoffsRequest, Question, Refusal, Testimony};
use switchyard_types::{EpochNumber, Height, ValidatorId};
use tokio::time::Instant;

use crate::link::Link;
use crate::members::Witnesses;
use crate::observers::Route;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::{Setback, decode};
use crate::{Client, Error};

/// Honest words about the latest state differ if it changes between them, and with validators down there may be too few of
/// either kind. All are then asked again. The word on a record changes only as it ends and as it is forgotten.
const SPLITS_MAX: usize = 2;

impl Client {
    /// The first answer to `ask` that is proved, or else the same word from more validators than can lie. Each answer must
    /// have passed a [challenge](crate::latest::Challenge), against the height that `ask` is given.
    pub(crate) async fn latest_or_agreed<T: Clone + PartialEq + Send + 'static, F>(
        &self,
        ask: impl Fn(Self, Arc<Link>, Height) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<Backing<T>, Setback>> + Send + 'static,
    {
        let (began, mut splits) = (Instant::now(), 0);
        loop {
            let heard = &AtomicUsize::new(0);
            let (asking, floor, mut words) =
                (self.asking(), self.height_seen(), Words::new(self.live_witnesses()));
            let judge = move |answer| match answer {
                Backing::Proof(proved) => Verdict::Done(proved),
                Backing::Word(word) => {
                    heard.fetch_add(1, Ordering::Relaxed);
                    words.hear(word)
                }
            };
            let plan = Plan { kind: Kind::Read, prefer: None, width: 1 };
            let ask = |source| {
                let link = self.link(source);
                let (seated, answer) = (link.require_validator(), ask(self.clone(), link.clone(), floor));
                async move {
                    match answer.await? {
                        word @ Backing::Word(_) => seated.map(|()| word),
                        proof => Ok(proof),
                    }
                }
            };
            let answer = self.race(plan, ask, judge).await;
            let is_split = answer.is_err() && heard.load(Ordering::Relaxed) >= self.witnesses();
            if is_split && splits < SPLITS_MAX && began.elapsed() < self.timeout {
                splits += 1;
            } else if !self.has_news(asking) {
                return answer;
            }
        }
    }

    /// A clone that asks every validator, for a payment's result that the only one cannot prove.
    pub(crate) fn unbound(&self) -> Self {
        Self { only: None, ..self.clone() }
    }

    /// Whether `validator` signs that it knows the last recovery. This client then knows any later one that it does.
    pub async fn knows_last_recovery(&self, validator: ValidatorId) -> Result<bool, Error> {
        self.checked_link(validator)?;
        let ask = |link: Arc<Link>| async move {
            let call = Call::GetHandoffs(HandoffsRequest { known_epoch: u64::MAX, ..Default::default() });
            match link.require_generation_of(&link.testimony(call).await?).await {
                Err(setback) if setback.cause() == Some(Cause::Behind) => Ok(false),
                known => known.map(|()| true),
            }
        };
        self.surveying(validator).read(None, ask).await
    }
}

/// The error for a result that neither the only validator nor [the others](Client::unbound) have borne out.
pub(crate) fn unproved(why: impl std::fmt::Display) -> Error {
    let detail =
        format!("the chosen validator cannot prove this result, and the others have not confirmed it: {why}");
    Error::Unknown { last: None, detail }
}

/// What one validator's answer rests on.
pub(crate) enum Backing<T> {
    Proof(T),
    Word(T),
}

/// The reply in `testimony`, or its refusal.
pub(crate) fn answer_in<Reply: Message + Default>(testimony: Testimony) -> Result<Reply, Setback> {
    if testimony.refused {
        let refusal = Refusal::decode(testimony.answer).map_err(Setback::lie)?;
        return Err(Setback::refused(refusal.cause(), refusal.detail));
    }
    Reply::decode(testimony.answer).map_err(Setback::lie)
}

impl Link {
    /// The reply to `call`, or its refusal, as this link's validator signs it in the newest generation that the client knows.
    /// The caller must see to it that this generation is [canonical](crate::canonical).
    pub async fn witness<Reply: Message + Default>(&self, call: Call) -> Result<Reply, Setback> {
        let testimony = self.testimony(call).await?;
        self.require_generation_of(&testimony).await?;
        answer_in(testimony)
    }

    pub async fn require_generation_of(&self, testimony: &Testimony) -> Result<(), Setback> {
        self.chain
            .require_generation(decode(&testimony.generation)?, EpochNumber(testimony.epoch), &self.api)
            .await
    }

    /// An answer from any generation, signed under the newest key that the chain shows for this link's validator.
    pub async fn testimony(&self, call: Call) -> Result<Testimony, Setback> {
        self.require_validator()?;
        let challenge = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
        let submits = matches!(call, Call::Submit(_));
        let call = match &self.chain.institution {
            Some(bic) => call.for_institution(bic),
            None => call,
        };
        let question = Bytes::from(Question { challenge, call: Some(call) }.encode_to_vec());
        let (testimony, ref way) = self.put(question.clone(), submits).await?;
        self.check_identity(testimony.validator)?;
        self.chain.learn_epoch(EpochNumber(testimony.epoch), way).await?;
        let is_signed = || {
            let key = self.chain.key_of(self.validator);
            key.is_some_and(|(network, key)| testimony.is_signed_by(&key, &network, &question))
        };
        // A recovery may have brought back its earlier key.
        if !(is_signed() || self.chain.take_recovery(way).await.is_ok() && is_signed()) {
            return Err(Setback::unreachable("its answer is not signed with that validator's current key"));
        }
        Ok(testimony)
    }

    /// The `plain` reply to `call`. A refusal that counts only when it is signed is asked for again.
    pub async fn or_signed<Reply: Message + Default>(
        &self,
        plain: impl Future<Output = tonic::Result<tonic::Response<Reply>>>,
        call: Call,
    ) -> Result<Reply, Setback> {
        if let Route::Through(_) = self.route {
            return self.witness(call).await;
        }
        match plain.await.map_err(Setback::from) {
            Err(Setback::Hearsay { .. }) => self.witness(call).await,
            reply => reply.map(tonic::Response::into_inner),
        }
    }

    /// As [`Self::or_signed`], for history, which the validators within reach may have pruned. One of them then carries it.
    pub async fn or_carried<Reply: Message + Default>(
        &self,
        plain: impl Future<Output = tonic::Result<tonic::Response<Reply>>>,
        call: Call,
    ) -> Result<Reply, Setback> {
        match (self.or_signed(plain, call.clone()).await, &self.route) {
            (Err(Setback::Unreachable { .. }), Route::Validator(carriers)) if carriers.are_needed().await => {
                Box::pin(self.witness(call)).await
            }
            (reply, _) => reply,
        }
    }

    /// A validator's signed reply to `call`, or an observer's `plain` one. Unless the reply proves itself, the caller must
    /// [require a validator](Self::require_validator).
    pub async fn signed_if_possible<Reply: Message + Default>(
        &self,
        plain: impl Future<Output = tonic::Result<tonic::Response<Reply>>>,
        call: Call,
    ) -> Result<Reply, Setback> {
        match self.route {
            Route::Observer => Ok(plain.await?.into_inner()),
            Route::Validator(_) | Route::Through(_) => self.witness(call).await,
        }
    }

    /// `claimed` is who the other end says that it is.
    pub fn check_identity(&self, claimed: u32) -> Result<(), Setback> {
        let mistaken = || match claimed == u32::from(ValidatorId::OBSERVER.0) {
            true => Setback::unreachable("its address in network.toml is that of an observer"),
            false => {
                Setback::unreachable(format!("its address in network.toml is that of validator {claimed}"))
            }
        };
        let is_itself = claimed == u32::from(self.validator.0);
        if !is_itself && matches!(self.route, Route::Validator(_)) {
            self.connection.hang_up();
        }
        is_itself.then_some(()).ok_or_else(mistaken)
    }
}

/// The signed answers to one question so far, each from another validator.
#[derive(Clone)]
pub(crate) struct Words<T> {
    witnesses: Witnesses,
    heard: Vec<T>,
}

impl<T: PartialEq> Words<T> {
    pub fn new(witnesses: Witnesses) -> Self {
        Self { witnesses, heard: Vec::new() }
    }

    /// An answer stands once all the witnesses needed have given it.
    pub fn hear(&mut self, answer: T) -> Verdict<T> {
        let needed = self.witnesses.needed();
        if self.giving(&answer) + 1 >= needed {
            return Verdict::Done(answer);
        }
        self.heard.push(answer);
        let most = self.heard.iter().map(|word| self.giving(word)).max().unwrap_or(0);
        Verdict::Needs(needed.saturating_sub(most).max(1))
    }

    fn giving(&self, answer: &T) -> usize {
        self.heard.iter().filter(|word| *word == answer).count()
    }
}
