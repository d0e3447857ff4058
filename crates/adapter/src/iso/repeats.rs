//! Tells a message that has been paid from a new one, and gives each its key.

use std::time::Duration;

use switchyard_types::Height;
use switchyard_types::limits::HOLD_LIFE_MAX;

use super::keys::Identity;
use super::message::Instruction;
use crate::books::booked::Booked;
use crate::books::index::{Among, Index};
use crate::books::payment::Payment;
use crate::caller::Caller;
use crate::config::HISTORY;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

const ANOTHER_DAYS: &str =
    "a payment with another date or other terms has this TxId, so this one was not made";

impl Adapter {
    /// A bank's keys still count once it has another account, even if its caller lists only that.
    pub(super) fn with_former_accounts(
        &self,
        caller: &Caller,
        Instruction { payer, currency, .. }: &Instruction,
    ) -> Caller {
        let directory = &self.iso.directory;
        match directory.bank(payer).and_then(|bank| bank.account(currency)) {
            Ok(account) if caller.lists(account) => caller.with_accounts(directory.former_accounts(payer)),
            _ => caller.clone(),
        }
    }

    /// The caller's payment that has the digest of `instruction`, under any of its keys.
    pub(super) fn paid_for(
        &self,
        index: &Index,
        caller: &Caller,
        instruction: &Instruction,
    ) -> Result<Option<(Identity, Payment)>> {
        for identity in instruction.identities(&self.iso.directory) {
            let is_its_own = |booked: &Booked| {
                caller.lists(booked.line.transfer.from)
                    && Tag::has_digest(&booked.line.detail, instruction.digest(&self.iso.salt(identity.key)))
            };
            if let Some(payment) = index.resolve(Among::Sent(identity.key), is_its_own)?.any() {
                return Ok(Some((identity, payment)));
            }
        }
        Ok(None)
    }

    /// The payment that this very message has made. The digest leaves the group header out, and a bank that numbers each
    /// day's transactions from 1 may have the date only there. So a message without a UETR is compared with the copy too.
    pub(super) async fn earlier_payment(
        &self,
        caller: &Caller,
        instruction: &Instruction,
    ) -> Result<Option<(Identity, Payment)>> {
        let found = self.read_fresh(|index| self.paid_for(index, caller, instruction)).await?;
        let Some((_, payment @ Payment { first, .. })) =
            found.as_ref().filter(|_| instruction.ids.uetr.is_none())
        else {
            return Ok(found);
        };
        if let Some(copy) = self.message_of(first).await? {
            if copy.frame.terms != instruction.frame.terms {
                let may_have_paid = !payment.is_rejected()
                    && instruction.date.is_none_or(|date| date.earliest_start <= first.time)
                    && self
                        .iso
                        .outbox
                        .may_be_stale(first.line.detail.digest.unwrap_or_default(), first.time)?;
                require!(may_have_paid, Conflict, "{ANOTHER_DAYS}");
                return Err(Kind::Unknown.because(
                    "this transaction has been paid once, but the adapter cannot tell under which of its dates or terms. See your statement",
                ));
            }
        } else if let Some(date) = instruction.date {
            require!(date.earliest_start <= first.time, Conflict, "{ANOTHER_DAYS}");
            require!(
                date.start <= first.time,
                Unknown,
                "the same transaction was paid on the day before, and the adapter lacks its message. See your statement"
            );
        }
        Ok(found)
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
        let may_be_forgotten = known.unread >= start || age >= self.config.keeping();
        require!(
            !may_be_forgotten || self.index.span()?.base == Height(0),
            HistoryMissing,
            "the message is dated before the payments that the adapter remembers, so it may have been paid. If your statements \
             lack it, send it with today's date"
        );
        Ok(())
    }

    /// That of a message which has not been paid. A return takes the tag under which its original has come.
    pub(super) async fn new_identity(&self, instruction: &Instruction) -> Result<Identity> {
        let (directory, Instruction { ids, payee, .. }) = (&self.iso.directory, instruction);
        let [from, to] = instruction.accounts(directory)?;
        let identities = instruction.identities(directory);
        if ids.uetr.is_some() || identities[0].original.is_none() {
            return Ok(identities[0]);
        }
        let is_original = |Booked { line, outcome, .. }: &Booked| {
            outcome.is_success()
                && !line.detail.is_return
                && (line.transfer.from, line.transfer.to) == (to, from)
        };
        for identity in identities {
            let tag = identity.original.expect("it is a return");
            for original in self.read_fresh(|index| index.candidates(tag, is_original)).await? {
                if ids.fit(directory, payee, &original.line, self.message_of(&original).await?.as_ref()) {
                    return Ok(identity);
                }
            }
        }
        Err(Kind::NotFound
            .because("no payment without a UETR has come with these ids. If it has one, give OrgnlUETR"))
    }
}
