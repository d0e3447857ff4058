//! The payer's side of a pacs.008, a pacs.009 or a pacs.004.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use switchyard_client::{Confirmation, now};
use switchyard_types::limits::REFERENCE_BYTES_MAX;
use switchyard_types::*;
use tokio::time::timeout;

use super::courier::Courier;
use super::directory::Directory;
use super::incoming::{Delivery, Redelivery};
use super::keys::Identity;
use super::message::{Form, Ids, Instruction};
use super::outbox::Sent;
use super::status::Status;
use crate::books::booked::Booked;
use crate::books::payment::State;
use crate::books::proof::Proof;
use crate::books::recall::KeyLife;
use crate::caller::Caller;
use crate::money::Unit;
use crate::paying::claims::Subject;
use crate::paying::payments::Paid;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

/// So long the report of a settled payment waits for the payee's adapter to take its message.
pub const DELIVERY_WAIT: Duration = Duration::from_secs(5);
const UNDELIVERED: &str =
    "undelivered: the payee's adapter has not taken the message yet. It can ask for it for five days.";

impl Ids {
    /// Whether a longer `EndToEndId` gives this `reference`. The id has up to 35 characters, and the reference as many bytes.
    pub fn may_be_cut(reference: &str) -> bool {
        reference.chars().count() < REFERENCE_BYTES_MAX
            && reference.len() + char::MAX.len_utf8() > REFERENCE_BYTES_MAX
    }

    /// As much of the `EndToEndId` as a line has room for.
    pub fn reference(&self) -> &str {
        &self.end_to_end[..self.end_to_end.floor_char_boundary(REFERENCE_BYTES_MAX)]
    }
}

impl Instruction {
    /// It covers the banks, since they may stand in the header.
    pub fn digest(&self, salt: &[u8; 32]) -> Digest {
        Digest(blake3::keyed_hash(salt, &encode(&(&self.payer, &self.payee, &self.essence))).into())
    }

    /// Those of its payer and of its payee.
    pub fn accounts(&self, directory: &Directory) -> Result<[AccountId; 2]> {
        let account = |bank| directory.bank(bank)?.account(&self.currency);
        Ok([account(&self.payer)?, account(&self.payee)?])
    }

    /// The line that pays it. The payee's adapter works that out too, and compares it with the receipt's.
    pub fn line(
        &self,
        [from, to]: [AccountId; 2],
        Identity { key, original }: Identity,
        unit: Unit,
        salt: &[u8; 32],
        until: Timestamp,
    ) -> Result<Line> {
        let (amount, reference) = (unit.minor_units(self.amount)?, self.ids.reference().into());
        let operation = if self.form == Form::Instant { Operation::Hold { until } } else { Operation::Pay };
        let detail = key.stamp(original, Some(self.digest(salt)), operation);
        Ok(Line { transfer: Transfer { from, to, amount, reference }, detail })
    }
}

impl Adapter {
    /// Pays, has the message delivered, and waits for any hold to end. A repeat does what is left of that.
    pub(super) async fn instruct(
        self: &Arc<Self>,
        caller: &Caller,
        instruction: &Instruction,
    ) -> Result<Status> {
        match self.carry_out(caller, instruction).await {
            Err(problem) if problem.kind.is_refusal() => self.refuse(caller, instruction, problem).await,
            result => result,
        }
    }

    /// Gives the `refusal`, unless this very message has been paid, as it may have been under an earlier directory.
    pub(super) async fn refuse(
        &self,
        caller: &Caller,
        instruction: &Instruction,
        refusal: Problem,
    ) -> Result<Status> {
        let caller = &self.with_former_accounts(caller, instruction);
        let covered = self.require_days_of(instruction).await;
        let Some((_, payment)) = self.earlier_payment(caller, instruction).await? else {
            return covered.and(Err(refusal));
        };
        let mut status = self.status_of(caller, &payment).await?;
        if payment.first.outcome == Outcome::Settled {
            status.notes.extend(self.deliver_settled(instruction, &payment.first, None).await);
        }
        Ok(status.repeated(true))
    }

    async fn carry_out(self: &Arc<Self>, caller: &Caller, instruction: &Instruction) -> Result<Status> {
        let (directory, Instruction { payer, currency, date, .. }) = (&self.iso.directory, instruction);
        let is_due = date.is_none_or(|date| date.start <= now());
        require!(is_due, BadDate, "IntrBkSttlmDt is still to come, and the adapter pays at once");
        let unit = self.unit_named(caller, directory.bank(payer)?.account(currency)?, currency).await?;
        let courier = &directory.bank(&instruction.payee)?.courier;
        self.iso.for_callers.require_faithful(instruction).await?;
        let mut paid = self.pay_for(caller, instruction, unit).await?;
        let deliver =
            || self.deliver(courier, &paid.payment.first, paid.receipt.as_deref(), instruction.envelope());
        let mut note = None;
        match (paid.payment.state(), paid.payment.first.placed_hold()) {
            (State::Held, Some((hold, _))) => {
                let end = tokio::select! {
                    end = self.await_end(hold) => end?,
                    never = deliver().then(|_| pending()) => never,
                };
                paid.payment.end = Some(end);
            }
            (State::Settled { .. }, None) => {
                note = self.deliver_settled(instruction, &paid.payment.first, paid.receipt.as_deref()).await;
            }
            _ => {}
        }
        let mut status = Status::of(paid.payment.state(), paid.payment.first.line.transfer.amount, unit)
            .decided_by(paid.payment.last());
        status.notes.extend(note);
        Ok(status.repeated(paid.is_repeat))
    }

    /// Pays unless the message has been paid under any of its keys. The outbox has its copy first.
    async fn pay_for(
        self: &Arc<Self>,
        caller: &Caller,
        instruction: &Instruction,
        unit: Unit,
    ) -> Result<Paid> {
        let (directory, identities) = (&self.iso.directory, instruction.identities(&self.iso.directory));
        let line = |identity: Identity| {
            let until = self.client.id_time() + self.config.instant_life();
            instruction.line(
                instruction.accounts(directory)?,
                identity,
                unit,
                &self.iso.salt(identity.key),
                until,
            )
        };
        // The hold's few seconds must not pass while the adapter is starting.
        let tenure = async {
            self.tenure().await?;
            self.require_days_of(instruction).await?;
            self.tenure().await
        };
        let tenure = tenure.await;
        let _claim = self.claims.take(Subject::Message(identities[0].key)).await?;
        for identity in &identities {
            drop(self.claims.take(Subject::Key(identity.key)).await?);
        }
        let bank = &self.with_former_accounts(caller, instruction);
        // During a tenure, the index lacks no payment whose key is unclaimed.
        let earlier = match tenure.is_ok() && self.paid_for(&self.index, bank, instruction)?.is_none() {
            true => None,
            false => self.earlier_payment(bank, instruction).await?,
        };
        let is_listed = earlier.as_ref().is_none_or(|(_, paid)| caller.lists(paid.first.line.transfer.from));
        require!(is_listed, Conflict, "the message was sent from a former account");
        let (tenure, line) = match earlier {
            Some((identity, _)) => (None, line(identity)?),
            None => (Some(tenure?), line(self.new_identity(instruction).await?)?),
        };
        let (digest, is_new) = (line.detail.digest.expect("a message has one"), tenure.is_some());
        let keep = |time| self.iso.outbox.add(Sent { time, digest, message: instruction.envelope(), is_new });
        keep(self.client.id_time()).await?;
        let life = instruction.ids.uetr.map_or(KeyLife::WhileIndexed, |_| KeyLife::ForGood);
        let paying = self.pay(caller, &line, unit, life);
        let paid = match tenure.filter(|_| identities.len() > 1) {
            None => paying.await,
            // Before the next tenure, another adapter may pay under another of the keys.
            Some(tenure) => tokio::select! {
                biased;
                _ = tenure.ended() => Err(Kind::Unknown.because("the adapter was interrupted. Send the message again")),
                paid = paying => paid,
            },
        }?;
        if instruction.ids.uetr.is_none() && !paid.is_repeat {
            // If this fails, the copy only counts for less.
            keep(paid.payment.first.time).await.ok();
        }
        Ok(paid)
    }

    /// Gives a note for the payer unless the payee's adapter soon takes the message.
    async fn deliver_settled(
        &self,
        instruction: &Instruction,
        first: &Booked,
        receipt: Option<&Confirmation>,
    ) -> Option<String> {
        // The payee's inbox may have dropped so old a letter, and would take it for a new one.
        if self.index.span().is_ok_and(|span| first.height <= span.base) {
            return None;
        }
        let deliver = async {
            let courier = &self.iso.directory.bank(&instruction.payee)?.courier;
            self.deliver(courier, first, receipt, instruction.envelope()).await
        };
        (timeout(DELIVERY_WAIT, deliver).await != Ok(Ok(true))).then(|| UNDELIVERED.into())
    }

    /// False if the payee's adapter refuses the message.
    pub(super) async fn deliver(
        &self,
        courier: &Courier,
        first: &Booked,
        receipt: Option<&Confirmation>,
        message: String,
    ) -> Result<bool> {
        let salt = self.iso.salt(Tag::key_of(&first.line.detail).expect("the line has been stamped"));
        // The validators may have pruned the block by now. Only an adapter of release 0.7.0 needs a receipt in any case.
        if receipt.is_none() {
            let again =
                Redelivery { height: first.height, index: first.index, salt, message: message.clone() };
            if courier.redeliver(encode(&again).into()).await {
                return Ok(true);
            }
        }
        let proved = match receipt {
            Some(receipt) => Some(Proof::of(&self.client, receipt, first.index - receipt.index())),
            None => Box::pin(self.client.line_at(first.height, first.index))
                .await?
                .map(|line| Proof::of(&self.client, &line.receipt, line.position)),
        };
        let Some(proof) = proved else { return Ok(false) };
        let delivery = encode(&Delivery { proof: proof.without_handoffs(), salt, message });
        Ok(courier.deliver(delivery.into()).await)
    }
}
