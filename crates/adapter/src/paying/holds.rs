//! Holds by their ids, and a payee's answers. The ledger ends a hold only once, so an answer needs neither key nor tenure.

use switchyard_client::{Error, Hold, HoldAnswer};
use switchyard_types::{Height, HoldId, HoldState, Line, Operation, Outcome, Timestamp, Transfer};

use crate::books::booked::Booked;
use crate::books::index::Index;
use crate::books::payment::EXPIRED;
use crate::caller::Caller;
use crate::money::Unit;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

#[derive(Clone)]
pub struct KnownHold {
    pub hold: Hold,
    /// The line that has placed it, unless that is older than the index.
    pub line: Option<Line>,
}

impl KnownHold {
    /// The hold as `booked` has placed it.
    pub fn placed_by(booked: &Booked) -> Option<Self> {
        let ((id, until), Transfer { from: payer, to: payee, amount, .. }) =
            (booked.placed_hold()?, booked.line.transfer.clone());
        let hold = Hold {
            id,
            payer,
            payee,
            amount,
            until,
            state: HoldState::Open,
            placed: booked.height,
            ended: None,
        };
        Some(Self { hold, line: Some(booked.line.clone()) })
    }

    /// What its `end` alone says of a hold, which is neither when it was placed nor its deadline.
    fn ended_by(end: &Booked) -> Option<Self> {
        let Transfer { from: payer, to: payee, amount, .. } = end.line.transfer;
        let amount =
            if let Operation::Accept { held, .. } = end.line.detail.operation { held } else { amount };
        let (id, state, ended) = (end.hold?, end.hold_end()?, Some(end.height));
        Some(Self {
            hold: Hold { id, payer, payee, amount, until: Timestamp(0), state, placed: Height(0), ended },
            line: None,
        })
    }

    pub fn deadline(&self) -> Option<Timestamp> {
        Some(self.hold.until).filter(|until| *until > Timestamp(0))
    }
}

impl Index {
    fn hold(&self, id: HoldId) -> Result<Option<KnownHold>> {
        let lines = self.of_hold(id)?;
        let mut known = lines.iter().find_map(KnownHold::placed_by);
        if let Some((known, end)) = known.as_mut().zip(lines.last())
            && let Some(state) = end.hold_end()
        {
            (known.hold.state, known.hold.ended) = (state, Some(end.height));
        }
        Ok(known)
    }
}

impl Adapter {
    /// The latest state of a hold to which the caller is a party.
    pub async fn hold(&self, caller: &Caller, id: HoldId) -> Result<(KnownHold, Unit)> {
        let known = match self.read_fresh(|index| index.hold(id)).await? {
            Some(known) => known,
            None => match Box::pin(self.client.hold(id)).await {
                // The ledger forgets a hold soon after its deadline.
                Err(unknown @ Error::UnknownHold { .. }) => {
                    let end = self.read_fresh(|index| index.end_of(id)).await?;
                    end.as_ref().and_then(KnownHold::ended_by).ok_or(unknown)?
                }
                hold => KnownHold { hold: hold?, line: None },
            },
        };
        self.as_party(caller, known).await
    }

    /// As [`Self::hold`], but its state may be out of date. That spares an answer a round trip.
    pub async fn hold_to_answer(&self, caller: &Caller, id: HoldId) -> Result<(KnownHold, Unit)> {
        match self.index.hold(id)? {
            Some(known) => self.as_party(caller, known).await,
            None => self.hold(caller, id).await,
        }
    }

    async fn as_party(&self, caller: &Caller, known: KnownHold) -> Result<(KnownHold, Unit)> {
        let own = self.any_own(caller, &[known.hold.payee, known.hold.payer]).await?;
        let own =
            own.ok_or_else(|| Kind::Forbidden.because("none of your accounts is a party to this hold"))?;
        Ok((known, self.unit(own.currency).await?))
    }

    /// Gives the hold as it has ended, which need not be as `answer` says, and whether this call has ended it.
    pub async fn answer(
        &self,
        caller: &Caller,
        known: &KnownHold,
        answer: HoldAnswer,
    ) -> Result<(Hold, bool)> {
        let Hold { id, payee, amount, state, .. } = known.hold;
        caller.require_payer()?;
        self.own(caller, payee).await?;
        let fits = !matches!(answer, HoldAnswer::Accept(Some(part)) if part > amount);
        require!(fits, ExceedsOriginal, "no more than the held amount can be accepted");
        let latest = || async { Box::pin(self.hold(caller, id)).await.map(|(known, _)| known.hold) };
        if state != HoldState::Open
            && let ended = latest().await?
            && ended.state != HoldState::Open
        {
            return Ok((ended, false));
        }
        // A rollback may have opened the hold again, after its payer had been told that it paid nothing.
        let answer = match self.index.unpaid_end(id)? {
            Some(HoldState::Rejected { reason }) => HoldAnswer::Reject(reason),
            Some(_) => HoldAnswer::Reject(EXPIRED),
            None => answer,
        };
        let answered = self.send_answer(caller, known, answer).await;
        if let Ok((outcome, is_new)) = answered
            && outcome.is_success()
        {
            return Ok((Hold { state: answer.end(amount), ..known.hold }, is_new));
        }
        self.accounts.forget_key(payee);
        let hold = latest().await?;
        match answered.map(|(outcome, _)| outcome) {
            _ if hold.state != HoldState::Open => Ok((hold, false)),
            Ok(Outcome::DeadlinePassed) => {
                let end = self.await_end(id).await?;
                Ok((Hold { state: end.hold_end().expect("it is an end"), ..hold }, false))
            }
            Ok(Outcome::Frozen) => Err(Kind::Frozen.because("the payer or the payee is frozen")),
            Ok(Outcome::Paused) => Err(Kind::Paused.because(
                "since a rollback, it waits until the payer's and the payee's members and the currency's issuer have resumed",
            )),
            Ok(outcome) => Err(Kind::Unknown.because(format!("the ledger says {}", outcome.name()))),
            // Another adapter may have the key, and this very answer on its way.
            Err(problem) if problem.kind == Kind::Forbidden => Err(Kind::WrongKey.because(problem)),
            Err(problem) if problem.kind.is_refusal() => Err(Kind::Unknown.because(problem)),
            Err(problem) => Err(problem),
        }
    }

    /// Also says whether this call has had the line included.
    async fn send_answer(
        &self,
        caller: &Caller,
        known: &KnownHold,
        answer: HoldAnswer,
    ) -> Result<(Outcome, bool)> {
        let Hold { id, payee, .. } = known.hold;
        let (key, _) = self.key_for(caller, payee).await?;
        if let Some(placed) = known.line.clone()
            && let Some(outcome) = self.answer_with_others(key, answer.line(id, placed)).await
        {
            return Ok((outcome, true));
        }
        self.accounts.forget_key(payee);
        let (key, _) = self.key_for(caller, payee).await?;
        let alone =
            Box::pin(self.client.answer_hold(&*self.keys.get(key).signer, id, known.line.clone(), answer))
                .await?;
        Ok((alone.outcome, !alone.repeat))
    }
}

pub fn rejection(reason: &str) -> Result<HoldAnswer> {
    let is_code = |code: &[u8; 4]| code.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
    let code = reason.as_bytes().try_into().ok().filter(is_code);
    code.map(HoldAnswer::Reject)
        .ok_or_else(|| Kind::Malformed.because("a reason code is four capital letters or digits"))
}
