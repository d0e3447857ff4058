//! Holds: money that is reserved for a payee, who accepts or rejects it before a deadline.
//!
//! The ledger ends a hold only once, so an answer needs no name. A rerun learns from the hold's record whether it repeats.

use futures_util::TryFutureExt;
use switchyard_types::{
    AccountId, Action, Height, HoldId, HoldKind, HoldLabels, HoldRecord, HoldState, Line, LineDetail,
    LineRef, Operation, Outcome, Scope, Timestamp, Transfer, labels_id, limits,
};

use crate::witness::{Backing, unproved};
use crate::{Answered, Cause, Client, Error, Holder, Job, Keys, Movement, Payment, ProvedLine, records};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    pub id: HoldId,
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: u64,
    /// No block with a later time accepts it. A block from before may become final long after, so only the state says
    /// whether it has expired, and no clock does.
    pub until: Timestamp,
    pub state: HoldState,
    pub placed: Height,
    pub ended: Option<Height>,
}

impl Hold {
    /// None for the record of a deal or of a share.
    pub fn of(HoldRecord { id, until, placed, ended, kind, .. }: HoldRecord) -> Option<Self> {
        let HoldKind::Hold { payer, payee, amount, state } = kind else { return None };
        Some(Self { id, payer, payee, amount, until, state, placed, ended })
    }

    /// With the parties and the state that follow from the `line` which has ended it. None for a line that places a hold.
    fn ended_by(self, line: LineRef) -> Option<Self> {
        let &Transfer { from: payer, to: payee, amount, .. } = line.transfer;
        let (state, amount) = match line.detail.operation {
            Operation::Accept { held, .. } => (HoldState::Accepted { amount }, held),
            Operation::Reject { reason, .. } => (HoldState::Rejected { reason }, amount),
            Operation::Hold { .. } => return None,
            _ => (HoldState::Expired, amount),
        };
        Some(Self { payer, payee, amount, state, ..self })
    }
}

#[derive(Clone, Debug)]
#[must_use = "it may have been refused"]
pub struct Placed {
    pub payment: Payment,
    /// As it was placed, or for a repeat as it is now. None if the ledger has refused it.
    pub hold: Option<Hold>,
}

/// What a payee does with a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldAnswer {
    /// Takes this much and frees the rest, or else takes all.
    Accept(Option<u64>),
    /// With a reason code of four capitals or digits, such as `AC04`.
    Reject([u8; 4]),
}

impl HoldAnswer {
    /// The state in which it leaves a hold of the `held` amount.
    pub fn end(self, held: u64) -> HoldState {
        match self {
            Self::Accept(part) => HoldState::Accepted { amount: part.unwrap_or(held) },
            Self::Reject(reason) => HoldState::Rejected { reason },
        }
    }

    /// It keeps the reference, the tag and the digest of the line that has `placed` the hold.
    pub fn line(self, hold: HoldId, placed: Line) -> Line {
        let held = placed.transfer.amount;
        let (operation, amount) = match self {
            Self::Accept(part) => (Operation::Accept { hold, held }, part.unwrap_or(held)),
            Self::Reject(reason) => (Operation::Reject { hold, reason }, held),
        };
        let detail = LineDetail { operation, linked: false, ..placed.detail };
        Line { transfer: Transfer { amount, ..placed.transfer }, detail }
    }
}

impl Client {
    /// The hold's latest state. Fails with [`Error::UnknownHold`] if the ledger has no record of it.
    pub async fn hold(&self, id: HoldId) -> Result<Hold, Error> {
        Ok(self.labelled_hold(id, false).await?.0)
    }

    /// If it `wants_labels`, also those that the state keeps for an open hold.
    async fn labelled_hold(
        &self,
        id: HoldId,
        wants_labels: bool,
    ) -> Result<(Hold, Option<HoldLabels>), Error> {
        let (mut hold, is_proved, mut labels) = self.hold_record(id, wants_labels).await?;
        if let Some(word) = hold.filter(|_| self.only.is_some() && !is_proved)
            && !self
                .hasty()
                .hold_receipt(&Hold { id, ..word })
                .await
                .is_ok_and(|end| word.ended_by(end.line()) == Some(word))
        {
            (hold, _, labels) = self.unbound().hold_record(id, wants_labels).await.map_err(unproved)?;
        }
        Ok((hold.ok_or(Error::UnknownHold { id })?, labels))
    }

    /// Also says whether the answer has a proof.
    async fn hold_record(
        &self,
        id: HoldId,
        wants_labels: bool,
    ) -> Result<(Option<Hold>, bool, Option<HoldLabels>), Error> {
        let ask = |client: Self, link: std::sync::Arc<_>, floor| async move {
            let ids = &[id, labels_id(id)][..=usize::from(wants_labels)];
            let found = records::ask(&client, &link, (ids, None), floor).await?;
            Ok(if found.proved[0].is_some() && !client.is_institution() {
                Backing::Proof((found.proved[0].and_then(Hold::of), true, found.labels))
            } else {
                Backing::Word((found.proved[0].or(found.end).and_then(Hold::of), false, found.labels))
            })
        };
        self.latest_or_agreed(ask).await
    }

    /// Reserves the amount of `payment` exactly once under the name `label`, as [`Self::pay`] would pay it. A repeat may
    /// give another deadline, and the first one stands.
    pub async fn place_hold(
        &self,
        keys: &dyn Keys,
        label: &str,
        payment: impl Into<Line>,
        until: Timestamp,
    ) -> Result<Placed, Error> {
        let mut line = payment.into();
        line.detail.operation = Operation::Hold { until };
        let Transfer { from: payer, to: payee, amount, .. } = line.transfer;
        let payment = self.pay(keys, &Job::new(label, [line])).await?;
        let result = payment.results[0];
        let (id, placed) = (self.hold_placed_by(payer, &result), result.height);
        let hold = match (result.outcome, result.repeat) {
            (Outcome::Held, true) => Some(self.hold(id).await?),
            (Outcome::Held, false) => {
                Some(Hold { id, payer, payee, amount, until, state: HoldState::Open, placed, ended: None })
            }
            _ => None,
        };
        Ok(Placed { payment, hold })
    }

    /// Accepts or rejects a hold with its payee's key. Call it again after any error: if the hold has ended in just that
    /// way, the result is a repeat. Only [`Error::UnknownHold`] is final. The payee's feed then shows how the hold has ended.
    ///
    /// A payee that has the line which `placed` the hold, from its feed or from a receipt, saves a read by giving it. With
    /// that line, the call also finds the end of a hold that the ledger has forgotten, unless the blocks of its time are pruned.
    pub async fn answer_hold(
        &self,
        keys: &dyn Keys,
        id: HoldId,
        placed: Option<Line>,
        answer: HoldAnswer,
    ) -> Result<Answered, Error> {
        let placed = match placed {
            Some(placed) => placed,
            None => {
                let (hold @ Hold { payer: from, payee: to, amount, .. }, labels) =
                    self.labelled_hold(id, true).await?;
                if let Some(ended) = self.answered_before(&hold, answer).await {
                    return self.require_payee(keys, to, &ended).await.map(|()| ended);
                }
                let line = |labels: HoldLabels| {
                    labels.line(Operation::Hold { until: hold.until }, [from, to], amount)
                };
                match labels {
                    Some(labels) => line(labels),
                    None => {
                        Box::pin(self.placing_line(&hold)).await?.unwrap_or_else(|| line(HoldLabels::BLANK))
                    }
                }
            }
        };
        let Transfer { from, to, amount, .. } = placed.transfer;
        let placing = placed.detail.operation.clone();
        let action = Action::Lines(vec![answer.line(id, placed)]);
        let send = || self.pay_unnamed(keys, self.terms(), &action, &[], |_| Ok(())).map_ok(Answered::by);
        let sent = self.past_refused_tries(send).await?;
        if sent.outcome.is_success() {
            return Ok(sent);
        }
        // The ledger refuses a late answer as an unknown hold even if the book of names has its end.
        let hold = match (self.hold(id).await, placing) {
            (Err(unknown @ Error::UnknownHold { .. }), Operation::Hold { until }) => {
                let (state, placed) = (HoldState::Open, Height(0));
                let open = Hold { id, payer: from, payee: to, amount, until, state, placed, ended: None };
                let search = tokio::time::timeout(self.timeout, Box::pin(self.forgotten_end(open)));
                search.await.ok().and_then(Result::ok).flatten().ok_or(unknown)?
            }
            (hold, _) => hold.map_err(records::unread)?,
        };
        if (hold.payer, hold.payee, hold.amount) != (from, to, amount) {
            return Ok(sent);
        }
        Ok(self.answered_before(&hold, answer).await.unwrap_or(sent))
    }

    /// Searches the payee's movements outwards from the deadline, since an expiry comes just after it and most holds are short.
    async fn forgotten_end(&self, open: Hold) -> Result<Option<Hold>, Error> {
        let newest = self.latest_header().await?;
        let deadline = self.height_before(open.until, &newest).await?.0;
        let (mut reach, mut end) = (1, None);
        loop {
            let (first, last) = (deadline.saturating_sub(reach), newest.height.0.min(deadline + reach));
            let look = |one: Movement| {
                if one.hold == Some(open.id) && one.outcome.is_success() {
                    end = end.or(Hold { ended: Some(one.header.height), ..open }.ended_by(one.line));
                }
            };
            self.movements(Holder::Account(open.payee), Height(first)..=Height(last), look).await?;
            if end.is_some() || (first, last) == (0, newest.height.0) {
                return Ok(end);
            }
            reach *= 4;
        }
    }

    /// Only its block has the labels of a hold from before version 5.
    ///
    /// None if its block is pruned, or if a longer wait for a source that may hold it would risk the hold's deadline.
    async fn placing_line(&self, hold: &Hold) -> Result<Option<Line>, Error> {
        let read = |client: Self| async move { Ok(client.hold_placement(hold).await?.line().to_line()) };
        let patience =
            self.timeout.min((hold.until - self.id_time()).saturating_sub(limits::ID_LATE_MAX) / 2);
        if patience >= self.hasty().timeout {
            return self.with_timeout(patience).unless_pruned(patience / 2, read).await;
        }
        match read(self.hasty()).await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => Ok(None),
            line => line.map(Some),
        }
    }

    /// Another payee's answer must not pass for a repeat of the caller's own. A key that has been replaced since it gave the
    /// answer still counts.
    async fn require_payee(&self, keys: &dyn Keys, payee: AccountId, ended: &Answered) -> Result<(), Error> {
        let key = keys.key_of(Scope::Account(payee));
        let has_signed =
            ended.line.as_ref().is_some_and(|line| Some(line.receipt.entry().submission.key) == key);
        let is_any = key.is_none() && keys.has_key_of(Scope::Account(payee));
        if !ended.repeat || has_signed || is_any || Some(self.account(payee, None).await?.1.key) == key {
            return Ok(());
        }
        let detail = format!("the hold was for account {payee}, and this key is not that account's");
        Err(Error::Refused { cause: Cause::Unauthorised, detail })
    }

    /// What `answer` comes to, if the hold has ended.
    async fn answered_before(&self, hold: &Hold, answer: HoldAnswer) -> Option<Answered> {
        let (success, refusal) = match hold.state {
            HoldState::Open => return None,
            HoldState::Expired => return Some(Answered::refused(Outcome::DeadlinePassed)),
            HoldState::Accepted { .. } => (Outcome::Settled, Outcome::AlreadyAccepted),
            HoldState::Rejected { .. } => (Outcome::Released, Outcome::AlreadyRejected),
        };
        Some(match hold.state == answer.end(hold.amount) {
            true => Answered::before(success, self.hasty().hold_receipt(hold).await.map(Some)),
            false => Answered::refused(refusal),
        })
    }

    /// The line that has placed `hold`.
    pub async fn hold_placement(&self, hold: &Hold) -> Result<ProvedLine, Error> {
        self.hold_receipt(&Hold { ended: None, ..*hold }).await
    }

    /// The line that has ended `hold`, or that has placed it if it is open.
    pub async fn hold_receipt(&self, hold: &Hold) -> Result<ProvedLine, Error> {
        let (height, is_open) = (hold.ended.unwrap_or(hold.placed), hold.ended.is_none());
        let line =
            self.line_in(height, hold.id, move |_, outcome| (outcome == Outcome::Held) == is_open).await?;
        line.ok_or(Error::UnknownHold { id: hold.id })
    }
}
