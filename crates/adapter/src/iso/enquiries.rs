//! The messages that mention an earlier payment: a pacs.028 of either party, and the payee's pacs.002.

use futures_util::future::try_join_all;
use switchyard_client::HoldAnswer;
use switchyard_types::{AccountId, Transfer};

use super::message::Mention;
use super::outgoing::return_key;
use super::status::Status;
use crate::books::booked::Booked;
use crate::books::payment::Payment;
use crate::caller::Caller;
use crate::paying::holds::{KnownHold, rejection};
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

/// ISO's code for a reason that the bank does not give.
const UNSPECIFIED: &str = "MS03";

impl Mention {
    /// The chain lacks the `TxId` of a payment that has a UETR, so to find nothing by a `TxId` does not show that it is `missing`.
    fn unknown(&self, missing: Problem) -> Problem {
        match self.ids.uetr {
            Some(_) => missing,
            None => Kind::Incomplete
                .because("no payment without a UETR has this TxId. If it has one, give OrgnlUETR"),
        }
    }
}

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
        let tag = self.tag_in(mention)?;
        self.hear_of_recoveries().await?;
        let is_hold = |booked: &Booked| booked.placed_hold().is_some() && !booked.line.detail.is_return;
        let (standing, undone): (Vec<_>, _) =
            self.iso.inbox.with_tag(tag)?.into_iter().partition(|filed| filed.stands(&self.client));
        let standing = standing.into_iter().map(|filed| filed.booked).collect();
        let mut found = self.received(caller, mention, standing, is_hold).await?;
        if found.is_none() && undone.is_empty() {
            // The inbox may have been lost since the bank read it.
            found = self
                .received(caller, mention, self.read_fresh(|index| index.with_tag(tag)).await?, is_hold)
                .await?;
        }
        let missing = || mention.unknown(Kind::NotFound.because("no hold in your favour has this UETR"));
        let known = found.as_ref().and_then(KnownHold::placed_by).ok_or_else(missing)?;
        let unit = self.unit(self.own(caller, known.hold.payee).await?.currency).await?;
        require!(
            mention.amount.is_none_or(|amount| unit.minor_units(amount) == Ok(known.hold.amount)),
            Mismatch,
            "the hold is for {} {}, and your answer names another amount",
            unit.show(known.hold.amount),
            unit.code()
        );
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
        let Mention { origin, ids, .. } = mention;
        let (tag, is_return) = (self.tag_in(mention)?, origin.name.starts_with("pacs.004"));
        let id = if ids.transaction.is_empty() { &origin.id } else { &ids.transaction };
        let key = if is_return { return_key(tag, id) } else { tag };
        let [payers, payees] = [&mention.payer, &mention.payee].map(|bank| self.accounts_of(bank));
        // A bank in the middle of a chain gets and sends the same UETR, and must not take the one for the other.
        let may_be_sent = is_return || payers.is_empty() || self.any_own(caller, &payers).await?.is_some();
        let missing = match may_be_sent {
            true => match self
                .payment(caller, key, &self.possible_payers(caller, &payers, is_return).await?)
                .await
            {
                Err(problem) if problem.kind == Kind::NotFound => problem,
                sent => return sent,
            },
            false => Kind::NotFound.because("no payment with this UETR has come"),
        };
        let is_wanted = |Booked { line, .. }: &Booked| {
            Tag::key_of(&line.detail) == Some(key) && (may_be_sent || payers.contains(&line.transfer.from))
        };
        let lines = self.read_fresh(|index| index.with_tag(tag)).await?;
        let came = self
            .received(caller, mention, lines, is_wanted)
            .await?
            .ok_or_else(|| mention.unknown(missing))?;
        // A payee that sends its enquiry in its own name addresses it to the payer, or is the creditor's agent.
        let Transfer { from, to, .. } = &came.line.transfer;
        require!(
            payers.contains(from) || !is_return && (payees.contains(from) || payees.contains(to)),
            Incomplete,
            "you have sent no such payment, but one has come to you. To ask about that, name its payer in InstgAgt"
        );
        self.index.complete(came)
    }

    /// The caller's accounts from which a message may have paid. An enquiry about a return may have `named` either bank.
    async fn possible_payers(
        &self,
        caller: &Caller,
        named: &[AccountId],
        is_return: bool,
    ) -> Result<Vec<AccountId>> {
        let mut listed = self.iso.directory.accounts();
        listed.retain(|account| is_return || named.is_empty() || named.contains(account));
        let found = try_join_all(listed.iter().map(|account| self.find_own(caller, *account))).await?;
        Ok(listed.into_iter().zip(found).filter_map(|(account, own)| own.map(|_| account)).collect())
    }

    /// None unless the directory has such a `bank`.
    fn accounts_of(&self, bank: &Option<String>) -> Vec<AccountId> {
        let bank = bank.as_ref().and_then(|name| self.iso.directory.bank(name).ok());
        bank.into_iter().flat_map(|bank| bank.accounts.values().copied()).collect()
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
            if booked.outcome.is_success()
                && is_wanted(&booked)
                && self.find_own(caller, booked.line.transfer.to).await?.is_some()
            {
                found.push(booked);
            }
        }
        if found.len() > 1 {
            let standing = self.read_fresh(|index| index.with_tag(self.tag_in(mention)?)).await?;
            let payees = self.accounts_of(&mention.payee);
            let is_named = |booked: &Booked| payees.contains(&booked.line.transfer.to);
            found.retain(|booked| standing.contains(booked));
            if found.iter().any(is_named) {
                found.retain(is_named);
            }
        }
        require!(
            found.len() <= 1,
            Conflict,
            "several payments to you have this UETR. /v1/tags lists them with their holds"
        );
        Ok(found.pop())
    }
}
