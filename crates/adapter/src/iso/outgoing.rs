//! The payer's side of a pacs.008, a pacs.009 or a pacs.004.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use switchyard_client::Confirmation;
use switchyard_iso20022::message::{Form, Instruction};
use switchyard_iso20022::summary::Summary;
use switchyard_types::{AccountId, Digest, Line, Operation, Timestamp, Transfer, encode};
use tokio::time::{Instant, timeout};

use super::courier::Courier;
use super::incoming::{Delivery, Redelivery};
use super::keys::{Identity, IdsKeys, SummaryKeys};
use super::outbox::Sent;
use super::repeats::Precedents;
use super::status::Status;
use crate::books::booked::Booked;
use crate::books::payment::State;
use crate::books::proof::Proof;
use crate::books::recall::KeyLife;
use crate::caller::Caller;
use crate::money::Unit;
use crate::monitor::Stage;
use crate::paying::claims::Subject;
use crate::paying::payments::{Conditions, Paid};
use crate::paying::requests::OpenRequest;
use crate::paying::unpaid::{Age, Failure, Question, Sought};
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;

/// So long the report of a settled payment waits for the payee's adapter to take its message.
pub const DELIVERY_WAIT: Duration = Duration::from_secs(5);
const UNDELIVERED: &str =
    "undelivered: the payee's adapter has not taken the message yet. It can ask for it for five days.";

#[easy_ext::ext(InstructionLine)]
pub impl Instruction {
    /// Whether a block of this `time` is late enough to pay it.
    fn has_begun(&self, time: Timestamp) -> bool {
        self.date.is_none_or(|date| date.start <= time)
            && self.terms.as_ref().is_ok_and(|terms| terms.has_begun(time))
    }

    /// The line that pays it. The payee's adapter works that out too, and compares it with the receipt's.
    fn line(
        &self,
        [from, to]: [AccountId; 2],
        Identity { key, original }: Identity,
        unit: Unit,
        digest: Digest,
        until: Timestamp,
    ) -> Result<Line> {
        let (amount, reference) = (unit.minor_units(self.amount)?, self.ids.reference().into());
        let operation = if self.form == Form::Instant { Operation::Hold { until } } else { Operation::Pay };
        let detail = key.stamp(original, Some(digest), operation);
        Ok(Line { transfer: Transfer { from, to, amount, reference }, detail })
    }
}

impl Adapter {
    /// Pays, has the message delivered, and waits for any hold to end. A repeat does what is left of that.
    pub(super) async fn instruct(
        self: &Arc<Self>,
        (caller, open): (&Caller, OpenRequest),
        instruction: &Instruction,
    ) -> Result<Status, Failure> {
        self.await_records().await?;
        let directory = self.iso.directory();
        let mut paid = self.pay_for(caller, instruction).await;
        if let Err(refusal) = &paid
            && refusal.kind.is_refusal()
        {
            // A refusal must rest on neither this machine's clock nor old records.
            let is_timed = matches!(refusal.kind, Kind::BadDate | Kind::TooLate);
            let clock = if is_timed { self.clock.check().await } else { Ok(()) };
            if let Err(problem) = clock {
                paid = self.paid_or_unused(caller, instruction).await?.ok_or(problem);
            } else if self.has_newer_directory(&directory).await? || is_timed {
                paid = Box::pin(self.pay_for(caller, instruction)).await;
            }
        }
        drop(open);
        match paid {
            Err(problem) if problem.kind.is_refusal() => {
                Box::pin(self.refuse(caller, instruction, problem)).await
            }
            paid => Ok(self.see_through(instruction, paid?).await?),
        }
    }

    /// Gives the `refusal`, unless this very message has been paid, as it may have been under an earlier directory or release,
    /// or by another adapter.
    pub(super) async fn refuse(
        &self,
        caller: &Caller,
        instruction: &Instruction,
        refusal: Problem,
    ) -> Result<Status, Failure> {
        self.await_records().await?;
        let (directory, mut payers) = (self.iso.directory(), Vec::new());
        if let Ok(payer) = directory.account(&instruction.payer, &instruction.currency) {
            payers.extend(self.find_own(caller, payer).await?.map(|_| payer));
        }
        let identities = instruction.identities(&directory);
        let keys = identities.iter().map(|its| its.key).chain([instruction.ids.of_request()]).collect();
        let look = || async {
            let is_known = self.require_days_of(instruction).await;
            match self.paid_or_unused(caller, instruction).await {
                Ok(Some(paid)) => Ok(Sought::Found(paid)),
                Err(problem) if !problem.kind.is_refusal() => is_known.and(Err(problem)),
                lack => {
                    let is_same = instruction.identities(&self.iso.directory()) == identities;
                    require!(is_same, Unknown, "the directory has changed. Send the message again");
                    is_known.map(|()| Sought::Lacking(lack.err().unwrap_or_else(|| refusal.clone())))
                }
            }
        };
        let question = Question { caller, keys, payers: &payers, age: Age::FiveDays };
        let paid = self.find_or_rule_out(Some(question), look).await?;
        Ok(self.see_through(instruction, paid).await?)
    }

    /// None only if no line that the index has can be this message's.
    async fn paid_or_unused(&self, caller: &Caller, instruction: &Instruction) -> Result<Option<Paid>> {
        let precedents = self.read_fresh(|index| self.precedents(index, instruction)).await?;
        if let Some(payment) = self.earlier_payment(caller, instruction, &precedents).await? {
            return Ok(Some(Paid { payment, is_repeat: true, receipt: None }));
        }
        require!(
            instruction.ids.uetr.is_some() || !self.iso.directory().is_empty(),
            Unknown,
            "the adapter has no directory.toml and knows no institution, so it cannot look a TxId up"
        );
        for other in self.other_payments(instruction, &precedents).await? {
            if !other.is_rejected() {
                self.require_other_message(instruction, &other.first).await?;
            }
        }
        Ok(None)
    }

    /// Waits until the index has every payment that the message can have made, at this adapter or any other.
    async fn await_precedents(&self, instruction: &Instruction) -> Result<()> {
        self.tenure().await?;
        self.require_days_of(instruction).await?;
        for identity in instruction.identities(&self.iso.directory()) {
            let _claim = self.claims.take(Subject::Key(identity.key)).await?;
            self.outlast_strays(identity.key).await?;
        }
        self.tenure().await.map(drop)
    }

    /// Pays unless the message has been paid.
    async fn pay_for(self: &Arc<Self>, caller: &Caller, instruction: &Instruction) -> Result<Paid> {
        let (directory, Summary { payer, currency, .. }) = (&self.iso.directory(), &instruction.summary);
        let is_due = instruction.date.is_none_or(|date| date.start <= self.clock.now());
        require!(is_due, BadDate, "IntrBkSttlmDt is still to come, and the adapter pays at once");
        self.require_payable(instruction)?;
        let unit = self.unit_named(caller, directory.account(payer, currency)?, currency).await?;
        directory.bank(&instruction.payee)?;
        self.iso.for_callers.require_faithful(instruction).await?;
        unit.minor_units(instruction.amount)?;
        let look = |index: &_| self.precedents(index, instruction);
        let _claim = self.claims.take(Subject::Message(instruction.identities(directory)[0].key)).await?;
        loop {
            let (is_known, mut precedents) =
                (self.await_precedents(instruction).await, Precedents::default());
            if is_known.is_err() || !precedents.include(&look(&self.index)?) {
                precedents = self.read_fresh(look).await?;
            }
            if let Some(payment) = self.earlier_payment(caller, instruction, &precedents).await? {
                return Ok(Paid { payment, is_repeat: true, receipt: None });
            }
            is_known?;
            self.require_unused(caller, instruction, &precedents).await?;
            caller.require_may_pay(instruction.amount, unit)?;
            let is_judged = || Ok(precedents.include(&look(&self.index)?));
            let paid = self.pay_new(caller, instruction, unit, &is_judged).await;
            if paid.as_ref().is_ok_and(|paid| !paid.is_repeat) || is_judged()? {
                return paid;
            }
        }
    }

    /// The outbox has its copy first. Nothing is signed unless each of its precedents `is_judged`.
    async fn pay_new(
        self: &Arc<Self>,
        caller: &Caller,
        instruction: &Instruction,
        unit: Unit,
        is_judged: &(dyn Fn() -> Result<bool> + Sync),
    ) -> Result<Paid> {
        let (directory, is_version_5) = (&self.iso.directory(), self.has_left_0_8_behind().await?);
        let accounts = instruction.accounts(directory)?;
        let [payer, payee] = [directory.bank(&instruction.payer)?, directory.bank(&instruction.payee)?];
        if let Some(dispute) = payer.dispute.as_ref().or(payee.dispute.as_ref()) {
            return Err(Kind::Unavailable.because(dispute));
        }
        let is_unheard = instruction.form == Form::Instant && payee.is_signed_off;
        require!(!is_unheard, SignedOff, "{} is signed off, and takes no instant payments", payee.bic);
        let (identity, original) = match instruction.form {
            Form::Return(_) => {
                self.original_of_new(instruction).await.map(|(identity, its)| (identity, Some(its)))?
            }
            _ => (instruction.new_identity(directory, is_version_5)?, None),
        };
        let not_after = self.deadline_of(instruction)?;
        self.clock.await_block(|time| instruction.has_begun(time)).await?;
        let hold_life = self.config.instant_life();
        let until = self.clock.now() + hold_life;
        if let Some((tag, accounts)) = identity.original.zip(original) {
            self.require_original_amount(instruction, tag, accounts, unit)?;
        }
        let salt = self.iso.salt(identity.key);
        let digest = if is_version_5 { instruction.digest(&salt) } else { instruction.earlier_digest(&salt) };
        let line = instruction.line(accounts, identity, unit, digest, until)?;
        self.keep_copy(instruction, &line, salt, self.client.id_time(), true).await?;
        let life = instruction.ids.uetr.map_or(KeyLife::WhileIndexed, |_| KeyLife::ForGood);
        let mark = Some(self.iso.mark(instruction, line.transfer.from, is_version_5));
        let conditions =
            Conditions { original, mark, not_after, hold_life: Some(hold_life), is_unused: is_judged };
        let paid = self.pay_if(caller, &line, unit, life, conditions).await?;
        if instruction.ids.uetr.is_none() && !is_version_5 && !paid.is_repeat {
            // If this fails, the copy only counts for less.
            self.keep_copy(instruction, &line, salt, paid.payment.first.time, true).await.ok();
        }
        Ok(paid)
    }

    async fn keep_copy(
        &self,
        instruction: &Instruction,
        line: &Line,
        salt: [u8; 32],
        time: Timestamp,
        is_new: bool,
    ) -> Result<()> {
        let digest = line.detail.digest.expect("a message has one");
        let (message, summary) = match instruction.form {
            Form::Instant => (String::new(), Some(instruction.summary.clone())),
            _ => (instruction.envelope(), None),
        };
        self.iso.outbox.add(Sent { time, digest, salt, message, summary, is_new }).await
    }

    /// Whether the outbox has a try that has not paid, in place of the repeat in `instruction`.
    async fn has_stale_copy(&self, instruction: &Instruction, first: &Booked) -> Result<bool> {
        let Some(text) = self.iso.outbox.message(first.line.detail.digest.unwrap_or_default())? else {
            let has_other_terms = |copy: Summary| copy.terms_hash != instruction.terms_hash;
            return Ok(instruction.ids.uetr.is_none()
                && self.iso.outbox.summary(first)?.is_some_and(has_other_terms));
        };
        if text == instruction.envelope() {
            return Ok(false);
        }
        self.iso
            .for_callers
            .instruction(text)
            .await
            .map_or(Ok(false), |copy| self.iso.is_unpaid_try(&copy, first))
    }

    /// Has the message of a payment delivered, and waits for any hold to end.
    async fn see_through(&self, instruction: &Instruction, paid: Paid) -> Result<Status> {
        // Whatever fails from here on, it must not read as a rejection.
        self.finish(instruction, paid).await.map_err(|problem| match problem.kind.is_refusal() {
            true => Kind::Unknown.because(problem),
            false => problem,
        })
    }

    async fn finish(&self, instruction: &Instruction, paid: Paid) -> Result<Status> {
        let Paid { mut payment, is_repeat, receipt } = paid;
        let (first, mut is_undelivered) = (&payment.first, false);
        if is_repeat {
            let is_stale = self.has_stale_copy(instruction, first).await?;
            self.keep_copy(
                instruction,
                &first.line,
                self.iso.salt_of(first)?,
                self.client.id_time(),
                is_stale,
            )
            .await?;
        }
        let began = Instant::now();
        let deliver = async {
            let courier = self.iso.directory().courier(&instruction.payee, first.line.transfer.to)?;
            let is_taken = self.deliver(&courier, first, receipt.as_deref(), instruction.envelope()).await;
            is_taken.inspect(|_| _ = self.monitor.end(Stage::Delivery, began))
        };
        match (payment.state(), first.placed_hold()) {
            (State::Held, Some((hold, _))) => {
                payment.end = Some(tokio::select! {
                    end = self.await_end(hold) => end?,
                    never = deliver.then(|_| pending()) => never,
                });
                self.monitor.end(Stage::Answer, began);
            }
            // The payee's inbox may have dropped an older message, and would take it for a new one.
            (State::Settled { .. }, None) if first.height > self.index.span()?.base => {
                is_undelivered = timeout(DELIVERY_WAIT, deliver).await != Ok(Ok(true))
            }
            _ => {}
        }
        let mut status = self.status_of(&payment).await?;
        status.notes.extend(is_undelivered.then(|| UNDELIVERED.into()));
        Ok(status.repeated(is_repeat))
    }

    /// False if the payee's adapter refuses the message.
    pub(super) async fn deliver(
        &self,
        courier: &Courier,
        first: &Booked,
        receipt: Option<&Confirmation>,
        message: String,
    ) -> Result<bool> {
        let salt = self.iso.salt_of(first)?;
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
            None => Box::pin(self.client.line_proof(first.height, first.index))
                .await?
                .map(|line| Proof::of_line(&self.client, line)),
        };
        let Some(proof) = proved else { return Ok(false) };
        let delivery = encode(&Delivery { proof: proof.without_handoffs(), salt, message });
        Ok(courier.deliver(delivery.into()).await)
    }
}
