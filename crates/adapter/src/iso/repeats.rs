//! Tells a message that has been paid from a new one.
//!
//! All of the member's lines under the message's keys count, from whatever account. One with the message's digest is its
//! payment. Any other that has moved money uses up the key, unless [evidence](super::evidence) shows that another bank sent it.

use std::time::Duration;

use switchyard_types::limits::HOLD_LIFE_MAX;
use switchyard_types::{Height, Operation};

use super::message::{Form, Ids, Instruction};
use crate::books::booked::Booked;
use crate::books::index::Index;
use crate::books::payment::Payment;
use crate::books::recall::{KeyLife, Traces};
use crate::books::resolver::Found;
use crate::caller::Caller;
use crate::config::HISTORY;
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
    pub(super) fn is_line_of(&self, instruction: &Instruction, Booked { line, .. }: &Booked) -> bool {
        (line.detail.operation == Operation::Pay) != (instruction.form == Form::Instant)
            && Tag::key_of(&line.detail)
                .is_some_and(|key| Tag::has_digest(&line.detail, instruction.digest(&self.iso.salt(key))))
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

    /// With the message's `amount`, it also finds a return or a clearing id's payment under a BIC that the adapter has never heard of.
    pub(super) fn precedents(
        &self,
        index: &Index,
        instruction: &Instruction,
        amount: Option<u64>,
    ) -> Result<Precedents> {
        let (directory, ids) = (&self.iso.directory, &instruction.ids);
        let is_same = |booked: &Booked| self.is_line_of(instruction, booked);
        let mut identities = instruction.identities(directory);
        let is_return = matches!(instruction.form, Form::Return(_));
        if let Some(amount) = amount
            && ids.uetr.is_none()
            && (is_return || directory.is_clearing_id(instruction.first_payer()))
        {
            for Booked { line, .. } in index.sent_like(amount, ids.reference(), is_return, is_same)? {
                let identity = instruction.identity(Tag(line.detail.tag.unwrap_or_default()));
                if identity.is_of(&line) && !identities.contains(&identity) {
                    identities.push(identity);
                }
            }
        }
        let mut all = Precedents::default();
        for identity in identities {
            all.same.extend(index.sent_by_each(identity.key, is_same)?);
            all.others.extend(index.sent_by_each(identity.key, |it| it.has_message() && !is_same(it))?);
        }
        Ok(all)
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
        let present = self.iso.directory.account(&instruction.payer, &instruction.currency).ok();
        let (is_banks, mut own) = (self.any_own(caller, present.as_slice()).await?.is_some(), Vec::new());
        for payment in same {
            let from = payment.first.line.transfer.from;
            let is_listed = caller.lists(from);
            if is_listed && present.is_none() || (is_listed || is_banks) && self.sends_messages(from).await? {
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
        if instruction.ids.uetr.is_none() {
            self.require_same_terms(instruction, payment).await?;
        }
        Ok(Some(payment.clone()))
    }

    /// The digest leaves the group header out, and a bank that numbers each day's transactions from 1 may have the date only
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
            let payees = self.payees_copy(first, Some(&instruction.payee)).await;
            is_silent = payees.is_err();
            copy = payees.ok().flatten().or(copy);
        }
        if copy.as_ref().is_some_and(|copy| copy.frame.terms == instruction.frame.terms) {
            return Ok(());
        }
        let is_unpaid = copy.is_some() && (is_sure || payment.is_rejected())
            || date.is_some_and(|date| first.time < date.earliest_start);
        require!(!is_unpaid, Conflict, "{ANOTHER_DAYS}");
        require!(
            payment.is_rejected() || copy.is_none() && date.is_none_or(|date| date.start <= first.time),
            Unknown,
            "this transaction has been paid once, but the adapter cannot tell under which of its dates or terms. See your statement"
        );
        require!(
            payment.is_rejected() || !instruction.frame.has_date() || !is_silent,
            Unknown,
            "an equal transaction has been paid, and the payee's adapter has not said yet under which date. Send the message again"
        );
        Ok(())
    }

    /// Makes sure that the bank has paid no other message under the ids of this one.
    pub(super) async fn require_unused(
        &self,
        caller: &Caller,
        instruction: &Instruction,
        Precedents { others, .. }: &Precedents,
    ) -> Result<()> {
        const TAKEN: &str = "another payment has this key or UETR, so this one was not made";
        let (directory, bank) = (&self.iso.directory, &instruction.payer);
        let todays = instruction.identities(directory)[0];
        let mut others = others.clone();
        if instruction.ids.uetr.is_some() {
            others.extend(self.retired_payments(todays.key).await?);
            others.retain(|other| !self.is_line_of(instruction, &other.first));
        }
        let is_callers = |Payment { first, .. }: &Payment| {
            todays.is_of(&first.line) && caller.lists(first.line.transfer.from)
        };
        require!(!others.iter().any(is_callers), Conflict, "{TAKEN}");
        for other in others {
            if other.is_rejected() {
                continue;
            }
            let evidence = self.evidence_of_sent(other.first.clone(), Some(&instruction.payee)).await?;
            if self.is_no_banks(&evidence).await? {
                continue;
            }
            let [payer, payee] = evidence.parties(directory);
            let is_own = evidence.message.as_ref().is_some_and(|its| directory.is_one_bank(bank, &its.payer));
            require!(!is_own, Conflict, "{TAKEN}");
            let has_come =
                payee.is(directory, bank) && !payer.is(directory, bank) && directory.lists(payer.account);
            // It is from the bank's account, under a BIC of which only other adapters tell.
            let may_be_own = evidence.message.is_some() && payer.is(directory, bank);
            require!(
                payer.present.is_some()
                    || has_come
                    || !may_be_own && !self.still_counts(&instruction.ids, other.last()),
                Unknown,
                "another message has been paid under this UETR or TxId, and the adapter cannot tell whether it was your bank's. \
                 If your statements lack it, take another id"
            );
        }
        Ok(())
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
        // The index knows every key of the last five days, but for those of a gap that its operator has accepted.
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
