//! Tells a message that has been paid from a new one.
//!
//! A line under the message's keys that has its digest is its payment. Any other from one of the bank's accounts uses up the key,
//! unless another bank has had that account too, and the line's message names that one.

use std::time::Duration;

use switchyard_iso20022::message::{Form, Ids, Instruction};
use switchyard_types::limits::HOLD_LIFE_MAX;
use switchyard_types::{AccountId, Height, Operation};

use super::keys::{IdsKeys, SummaryKeys};
use crate::books::booked::Booked;
use crate::books::index::Index;
use crate::books::payment::Payment;
use crate::books::recall::{KeyLife, Traces};
use crate::books::resolver::Found;
use crate::caller::Caller;
use crate::config::HISTORY;
use crate::paying::mark;
use crate::problem::{Result, require};
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

const ANOTHER_DAYS: &str =
    "a payment with another date or other terms has this TxId, so this one was not made";

/// The member's payments under the keys of a message, one for each paying account.
#[derive(Default)]
pub struct Precedents {
    /// Those with the message's digest and form.
    same: Vec<Payment>,
    /// Those of other messages.
    others: Vec<Payment>,
}

impl Precedents {
    fn lines(&self) -> impl Iterator<Item = &Booked> {
        self.same.iter().chain(&self.others).map(|payment| &payment.first)
    }

    pub fn include(&self, other: &Self) -> bool {
        other.lines().all(|line| self.lines().any(|known| known == line))
    }
}

impl Adapter {
    /// If the outbox fails, the line counts as one whose salt is not known.
    fn is_line_of(&self, instruction: &Instruction, booked: &Booked) -> bool {
        let detail = &booked.line.detail;
        let is_under = |salt| instruction.digest_in(detail, &salt).is_some();
        (detail.operation == Operation::Pay) != (instruction.form == Form::Instant)
            && Tag::key_of(detail).is_some_and(|key| {
                is_under(self.iso.salt(key)) || self.iso.salt_of(booked).is_ok_and(is_under)
            })
    }

    /// The payment of a message with a UETR, however long ago that was.
    async fn old_payment(&self, instruction: &Instruction) -> Result<Option<Payment>> {
        let Some(uetr) = instruction.ids.uetr else { return Ok(None) };
        let (key, is_same) =
            (instruction.identity(uetr).key, |booked: &Booked| self.is_line_of(instruction, booked));
        match self.index.traces(key, KeyLife::ForGood, |_| true, is_same)? {
            Traces::Plain(Found::None) => Ok(None),
            _ => Ok(Box::pin(self.find_sent(key, KeyLife::ForGood, |_| true, is_same)).await?.any()),
        }
    }

    /// What each of the member's accounts has paid under `key` for any message, among the lines that the index has retired.
    pub(super) async fn retired_payments(&self, key: Tag) -> Result<Vec<Payment>> {
        let mut payments = Vec::new();
        for payer in self.index.retired_payers(key)? {
            let found = self.find_sent(key, KeyLife::ForGood, |it| it == payer, Booked::has_message);
            payments.extend(Box::pin(found).await?.any());
        }
        Ok(payments)
    }

    pub(super) fn precedents(&self, index: &Index, instruction: &Instruction) -> Result<Precedents> {
        let is_same = |booked: &Booked| self.is_line_of(instruction, booked);
        let mut all = Precedents::default();
        for identity in instruction.identities(&self.iso.directory()) {
            all.same.extend(index.sent_by_each(identity.key, is_same)?);
            all.others.extend(index.sent_by_each(identity.key, |it| it.has_message() && !is_same(it))?);
        }
        Ok(all)
    }

    /// Those of other messages, and under a UETR however old they are.
    pub(super) async fn other_payments(
        &self,
        instruction: &Instruction,
        known: &Precedents,
    ) -> Result<Vec<Payment>> {
        let mut others = known.others.clone();
        if let Some(uetr) = instruction.ids.uetr {
            others.extend(self.retired_payments(instruction.identity(uetr).key).await?);
            others.retain(|other| !self.is_line_of(instruction, &other.first));
        }
        Ok(others)
    }

    /// The payment that this very message has made, unless the caller has nothing to do with its bank.
    pub(super) async fn earlier_payment(
        &self,
        caller: &Caller,
        instruction: &Instruction,
        Precedents { same, .. }: &Precedents,
    ) -> Result<Option<Payment>> {
        let old = if same.is_empty() { self.old_payment(instruction).await? } else { None };
        let same = if old.is_some() { old.as_slice() } else { same };
        let present = self.iso.directory().account(&instruction.payer, &instruction.currency).ok();
        let (is_banks, mut own) = (self.any_own(caller, present.as_slice()).await?.is_some(), Vec::new());
        for payment in same {
            let from = payment.first.line.transfer.from;
            let is_listed = caller.lists(from);
            if is_listed && present.is_none()
                || (is_listed || is_banks) && self.iso.directory().may_have_used(&instruction.payer, from)
            {
                own.push(payment);
            }
        }
        let Some(payment) = own.into_iter().min_by_key(|payment| payment.is_rejected()) else {
            require!(
                same.iter().all(Payment::is_rejected) || present.is_some() && !is_banks,
                Unknown,
                "the message may have been paid from an account that the adapter does not know as yours. See your statements"
            );
            return Ok(None);
        };
        if instruction.ids.uetr.is_none() && !mark::is_whole(payment.first.id) {
            self.require_same_terms(instruction, payment).await?;
        }
        Ok(Some(payment.clone()))
    }

    /// A digest from before version 5 leaves the group header out, and a bank that numbers each day's transactions from 1 may have the date only
    /// there. Only the line's mark or a copy that is known to have paid shows that a message has not, since a payee would
    /// gain by a false copy. The lines of release 0.7.0 have no mark.
    async fn require_same_terms(&self, instruction: &Instruction, payment: &Payment) -> Result<()> {
        let (first, date) = (&payment.first, instruction.date);
        let mut copy = self.evidence(first.clone()).await?.message;
        let is_sure = copy.is_some()
            && !self.iso.outbox.may_be_stale(first.line.detail.digest.unwrap_or_default(), first.time)?;
        let mut is_silent = false;
        if !is_sure {
            if let Some(has_paid) = self.iso.has_paid_terms(instruction, first) {
                require!(has_paid, Conflict, "{ANOTHER_DAYS}");
                return Ok(());
            }
            let payees = self.payees_copy(first).await;
            is_silent = payees.is_err();
            // Its own copy may be that of a try which has not paid.
            copy = payees.ok().flatten().or(copy.filter(|_| payment.is_rejected()));
        }
        if copy.as_ref().is_some_and(|copy| copy.terms_hash == instruction.terms_hash) {
            return Ok(());
        }
        let is_unpaid = copy.is_some() && (is_sure || payment.is_rejected())
            || date.is_some_and(|date| first.time < date.earliest_start);
        require!(!is_unpaid, Conflict, "{ANOTHER_DAYS}");
        require!(
            !is_silent,
            Unknown,
            "an equal transaction has been paid, and the payee's adapter has not said yet under which date. Send the message again"
        );
        require!(
            payment.is_rejected(),
            Unknown,
            "this transaction has been paid once, but the adapter cannot tell under which of its dates or terms. See your statement"
        );
        Ok(())
    }

    /// Makes sure that the bank has paid no other message under the ids of this one.
    pub(super) async fn require_unused(
        &self,
        caller: &Caller,
        instruction: &Instruction,
        precedents: &Precedents,
    ) -> Result<()> {
        const TAKEN: &str = "another payment has this key or UETR, so this one was not made";
        let (directory, name, ids) = (&self.iso.directory(), &instruction.payer, &instruction.ids);
        let (bank, others) = (directory.bank(name)?, self.other_payments(instruction, precedents).await?);
        let is_surely_own = |payment: &Payment| {
            let (Booked { line, time, .. }, from) = (&payment.first, payment.payer());
            let is_banks = bank.history.had(from, *time) && directory.holders(from).count() == 1;
            is_banks && !payment.is_rejected()
                || caller.lists(from) && ids.has_own_tag(directory, instruction.first_payer(), line)
        };
        require!(!others.iter().any(is_surely_own), Conflict, "{TAKEN}");
        for other in others {
            let has_come = bank.has(other.first.line.transfer.to) && directory.knows(other.payer());
            if other.is_rejected() {
                continue;
            }
            // An adapter with a newer directory and another salt may have paid it. So may a customer who has forged a mark.
            let is_unlisted = mark::is_marked(&other.first.id.0) && !directory.knows(other.payer());
            let may_be_own = directory.may_have_used(name, other.payer())
                || self.iso.has_marked(&other.first) && !has_come
                || is_unlisted && self.has_key_of(other.payer()).await?;
            if !may_be_own {
                if is_unlisted {
                    self.require_other_message(instruction, &other.first).await?;
                }
                continue;
            }
            let message = self.evidence_of_sent(other.first.clone()).await?.message;
            let bearers = message.map(|its| directory.bearers(&its.payer)).unwrap_or_default();
            if let Some(todays) = bearers.first() {
                // The message's name may stand for another bank by now.
                let has_borne_it =
                    bearers.iter().any(|its| its.bic == bank.bic) && bank.history.has_had(other.payer());
                require!(todays.bic != bank.bic && !has_borne_it, Conflict, "{TAKEN}");
                continue;
            }
            self.require_other_message(instruction, &other.first).await?;
            require!(
                !self.still_counts(ids, other.last()),
                Unknown,
                "another message has been paid under this UETR or TxId, and the adapter cannot tell whether it was your bank's. \
                 If your statements lack it, take another id"
            );
        }
        Ok(())
    }

    async fn has_key_of(&self, account: AccountId) -> Result<bool> {
        match self.key_for(&Caller::of_all_accounts(), account).await {
            Err(problem) if !problem.kind.is_refusal() => Err(problem),
            key => Ok(key.is_ok()),
        }
    }

    /// Whether a line of unknown origin may still have used up these `ids`. A bank may use a `TxId` again, but never a UETR.
    pub(super) fn still_counts(&self, ids: &Ids, booked: &Booked) -> bool {
        ids.uetr.is_some() || booked.time >= time::ago(HISTORY, self.client.id_time())
    }

    /// Makes sure that the index has any payment that a message with this date can have made. It is not paid otherwise, since
    /// the adapter would have forgotten its key.
    pub(super) async fn require_days_of(&self, instruction: &Instruction) -> Result<()> {
        let mut known = self.require_five_days().await?;
        let Some(start) = instruction.date.or(instruction.created).map(|day| day.earliest_start) else {
            return Ok(());
        };
        let age = Duration::from_micros(self.client.id_time().0.saturating_sub(start.0));
        if known.unread >= start {
            known = self.reach_back_for(age.saturating_sub(HISTORY).min(HOLD_LIFE_MAX)).await;
        }
        let may_be_forgotten = known.unread >= start && age >= HISTORY || age >= self.config.keeping();
        require!(
            !may_be_forgotten || self.index.span()?.base == Height(0),
            HistoryMissing,
            "the message is dated before the payments that the adapter remembers, so it may have been paid. If your statements \
             lack it, send it with today's date"
        );
        Ok(())
    }
}
