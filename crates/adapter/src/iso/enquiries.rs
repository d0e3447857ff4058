//! The messages that mention an earlier payment: a pacs.028 of either party, and the payee's pacs.002.

use switchyard_client::HoldAnswer;

use super::message::Mention;
use super::outgoing::return_key;
use super::status::Status;
use crate::books::booked::Booked;
use crate::books::payment::Payment;
use crate::caller::Caller;
use crate::paying::holds::{KnownHold, rejection};
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

/// ISO's code for a reason that the bank does not give.
const UNSPECIFIED: &str = "MS03";

impl Adapter {
    pub(super) async fn enquire(&self, caller: &Caller, mention: &Mention) -> Result<Status> {
        self.status_of(caller, &self.mentioned_payment(caller, mention).await?).await
    }

    pub(super) async fn status_of(&self, caller: &Caller, payment: &Payment) -> Result<Status> {
        let transfer = &payment.first.line.transfer;
        let own = self.any_own(caller, &[transfer.from, transfer.to]).await?;
        let unit =
            self.unit(own.ok_or_else(|| Kind::Unavailable.because("its account is gone"))?.currency).await?;
        Ok(Status::of(payment.state(), transfer.amount, unit).decided_by(payment.last()))
    }

    pub(super) async fn take_answer(&self, caller: &Caller, mention: &Mention) -> Result<Status> {
        let answer = match &*mention.status {
            "ACCP" | "ACTC" | "ACSP" | "ACSC" | "ACCC" | "ACWP" => HoldAnswer::Accept(None),
            "RJCT" => rejection(if mention.reason.is_empty() { UNSPECIFIED } else { &mention.reason })?,
            _ => return Err(Kind::Malformed.because("an answer has the TxSts ACCP or RJCT")),
        };
        let (tag, is_hold) = (self.tag_in(mention)?, |booked: &Booked| booked.placed_hold().is_some());
        let mut found = self.received(caller, mention, self.iso.inbox.with_tag(tag)?, is_hold).await?;
        if found.is_none() {
            // The inbox may have been lost since the bank read it.
            found = self
                .received(caller, mention, self.read_fresh(|index| index.with_tag(tag)).await?, is_hold)
                .await?;
        }
        let missing = || Kind::NotFound.because("no hold in your favour has this UETR or TxId");
        let known = found.as_ref().and_then(KnownHold::placed_by).ok_or_else(missing)?;
        let unit = self.unit(self.own(caller, known.hold.payee).await?.currency).await?;
        let (state, is_new) = self.answer(caller, &known, answer).await?;
        let is_repeat = !is_new && state == answer.end(known.hold.amount);
        Ok(Status::of(state.into(), known.hold.amount, unit).repeated(is_repeat))
    }

    fn tag_in(&self, Mention { ids, payer, .. }: &Mention) -> Result<Tag> {
        match (ids.uetr, payer) {
            (Some(uetr), _) => Ok(uetr),
            (None, Some(payer)) => ids.tag(&self.iso.directory, payer),
            (None, None) => Err(Kind::Incomplete.because("without OrgnlUETR, give OrgnlTxRef/DbtrAgt")),
        }
    }

    async fn mentioned_payment(&self, caller: &Caller, mention: &Mention) -> Result<Payment> {
        let tag = self.tag_in(mention)?;
        if mention.origin.name.starts_with("pacs.004") {
            let id = if mention.ids.transaction.is_empty() {
                &mention.origin.id
            } else {
                &mention.ids.transaction
            };
            return self.payment(caller, return_key(tag, id)).await;
        }
        // A bank in the middle of a chain gets and sends the same UETR, and must not take the one for the other.
        let payer = mention.payer.as_ref().and_then(|name| self.iso.directory.bank(name).ok());
        let accounts = payer.map(|bank| Vec::from_iter(bank.accounts.values().copied())).unwrap_or_default();
        if accounts.is_empty() || self.any_own(caller, &accounts).await?.is_some() {
            return self.payment(caller, tag).await;
        }
        let lines = self.read_fresh(|index| index.with_tag(tag)).await?;
        let first = self
            .received(caller, mention, lines, |booked| accounts.contains(&booked.line.transfer.from))
            .await?;
        self.index.complete(
            first.ok_or_else(|| Kind::NotFound.because("no payment with this UETR or TxId has come"))?,
        )
    }

    /// The one among `lines` that has paid the caller, or has held money for it.
    async fn received(
        &self,
        caller: &Caller,
        mention: &Mention,
        lines: Vec<Booked>,
        is_wanted: impl Fn(&Booked) -> bool,
    ) -> Result<Option<Booked>> {
        let mut found = Vec::new();
        for booked in lines {
            let is_payment = booked.outcome.is_success() && !booked.line.detail.is_return;
            if is_payment
                && is_wanted(&booked)
                && self.find_own(caller, booked.line.transfer.to).await?.is_some()
            {
                found.push(booked);
            }
        }
        if found.len() > 1 {
            let standing = self.read_fresh(|index| index.with_tag(self.tag_in(mention)?)).await?;
            let payee = mention.payee.as_ref().and_then(|name| self.iso.directory.bank(name).ok());
            let is_payee =
                |account| payee.is_none_or(|bank| bank.accounts.values().any(|its| *its == account));
            found.retain(|booked| standing.contains(booked) && is_payee(booked.line.transfer.to));
        }
        require!(
            found.len() <= 1,
            Conflict,
            "several payments to you have this UETR. /v1/tags lists them with their holds"
        );
        Ok(found.pop())
    }
}
