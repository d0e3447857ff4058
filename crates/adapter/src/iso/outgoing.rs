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
use super::directory::{Bank, Directory};
use super::incoming::Delivery;
use super::message::{Form, Ids, Instruction};
use super::outbox::Sent;
use super::status::Status;
use crate::books::booked::Booked;
use crate::books::payment::{Payment, State};
use crate::books::proof::Proof;
use crate::caller::Caller;
use crate::money::Unit;
use crate::problem::{Result, require};
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

/// No place on earth is further ahead of UTC.
const ZONE_AHEAD_MAX: Duration = Duration::from_secs(14 * 3600);
/// So long the report of a settled payment waits for the payee's adapter to take its message.
pub const DELIVERY_WAIT: Duration = Duration::from_secs(5);
const UNDELIVERED: &str =
    "undelivered: the payee's adapter has not taken the message yet. It can ask for it for five days.";

impl Ids {
    /// A payment without a UETR is known by its `TxId`, which is unique only at its `payer`.
    pub fn tag(&self, directory: &Directory, payer: &str) -> Result<Tag> {
        let derive = |bank: &Bank| {
            Tag::derive(
                "switchyard adapter 1 transaction",
                &[bank.bic.as_bytes(), self.transaction.as_bytes()],
            )
        };
        self.uetr.map_or_else(|| directory.bank(payer).map(derive), Ok)
    }
}

pub fn return_key(original: Tag, id: &str) -> Tag {
    Tag::derive("switchyard adapter 1 return", &[&original.0, id.as_bytes()])
}

impl Instruction {
    /// Its idempotency key, and the tag of the payment that it returns.
    fn identity(&self, directory: &Directory) -> Result<(Tag, Option<Tag>)> {
        let Form::Return(id) = &self.form else {
            return Ok((self.ids.tag(directory, &self.payer)?, None));
        };
        let original = self.ids.tag(directory, &self.payee)?;
        Ok((return_key(original, id), Some(original)))
    }

    /// It covers the banks, since they may stand in the header.
    pub fn digest(&self, salt: &[u8; 32]) -> Digest {
        Digest(blake3::keyed_hash(salt, &encode(&(&self.payer, &self.payee, &self.contents))).into())
    }

    /// The line that pays it. The payee's adapter works that out too, and compares it with the receipt's.
    pub fn line(&self, directory: &Directory, unit: Unit, salt: &[u8; 32], until: Timestamp) -> Result<Line> {
        let account = |bank| directory.bank(bank)?.account(&self.currency);
        let reference =
            self.ids.end_to_end[..self.ids.end_to_end.floor_char_boundary(REFERENCE_BYTES_MAX)].into();
        let (from, to, amount) =
            (account(&self.payer)?, account(&self.payee)?, unit.minor_units(self.amount)?);
        let (key, original) = self.identity(directory)?;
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
        let (key, _) = instruction.identity(&self.iso.directory)?;
        let salt = self.iso.salt(key);
        let refusal = match self.carry_out(caller, instruction, salt).await {
            Err(problem) if problem.kind.is_refusal() => problem,
            result => return result,
        };
        // The directory may have changed since this very message was paid.
        let is_its_own =
            |payment: &Payment| Tag::has_digest(&payment.first.line.detail, instruction.digest(&salt));
        let payment =
            self.read_fresh(|index| index.payment(caller, key)).await?.filter(is_its_own).ok_or(refusal)?;
        Ok(self.status_of(caller, &payment).await?.repeated(true))
    }

    async fn carry_out(
        self: &Arc<Self>,
        caller: &Caller,
        instruction: &Instruction,
        salt: [u8; 32],
    ) -> Result<Status> {
        let (directory, Instruction { payer, currency, date, .. }) = (&self.iso.directory, instruction);
        let is_due = date.is_none_or(|date| date.to_string() <= time::show(now() + ZONE_AHEAD_MAX));
        require!(is_due, BadDate, "IntrBkSttlmDt is still to come, and the adapter pays at once");
        let unit = self.unit_named(caller, directory.bank(payer)?.account(currency)?, currency).await?;
        // The hold's few seconds must not pass while the adapter is starting.
        self.tenure().await.ok();
        let line =
            instruction.line(directory, unit, &salt, self.client.id_time() + self.config.instant_life())?;
        if let (Operation::Pay, Some(digest)) = (&line.detail.operation, line.detail.digest) {
            self.iso
                .outbox
                .add(Sent { time: self.client.id_time(), digest, message: instruction.alone() })
                .await?;
        }
        let courier = &directory.bank(&instruction.payee)?.courier;
        let mut paid = self.pay(caller, &line, unit).await?;
        let deliver =
            || self.deliver(courier, &paid.payment.first, paid.receipt.as_deref(), instruction.alone());
        let mut is_undelivered = false;
        match (paid.payment.state(), paid.payment.first.placed_hold()) {
            (State::Held, Some((hold, _))) => {
                let end = tokio::select! {
                    end = self.await_end(hold) => end?,
                    never = deliver().then(|_| pending()) => never,
                };
                paid.payment.end = Some(end);
            }
            (State::Settled { .. }, None) => {
                is_undelivered = timeout(DELIVERY_WAIT, deliver()).await != Ok(Ok(true));
            }
            _ => {}
        }
        let mut status =
            Status::of(paid.payment.state(), line.transfer.amount, unit).decided_by(paid.payment.last());
        status.notes.extend(is_undelivered.then(|| UNDELIVERED.into()));
        Ok(status.repeated(paid.is_repeat))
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
