//! Holds a message's [`Terms`] against the clock, the directory and the books.

use switchyard_iso20022::fault::Fault;
use switchyard_iso20022::message::{Form, Instruction};
use switchyard_iso20022::terms::{Network, Terms};
use switchyard_types::{AccountId, FormatVersion, Timestamp};

use crate::books::booked::Booked;
use crate::books::payment::State;
use crate::money::Unit;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

impl Adapter {
    pub(super) fn require_met<'a>(&self, terms: &'a Result<Terms, Fault>) -> Result<&'a Terms> {
        let terms = terms.as_ref().map_err(Clone::clone)?;
        let genesis = &self.client.network().genesis;
        terms.require_met(
            self.clock.now(),
            Network { name: &genesis.name, is_test: genesis.test.is_some() },
        )?;
        Ok(terms)
    }

    /// Release 0.9.0 rejects the whole of a message that has an incomplete transaction, even as a repeat. So no other of its
    /// transactions is paid anew while an adapter can step back.
    pub(super) async fn spread_incompleteness(&self, all: &mut [Instruction]) -> Result<()> {
        let fault = all.iter().find_map(|one| one.require_complete().err());
        let Some(Fault { kind, message }) = fault.filter(|_| all.len() > 1) else { return Ok(()) };
        Box::pin(self.client.latest_header()).await?;
        if !self.client.has_reached(FormatVersion::V6) {
            let fault = kind.because(format!("in another transaction of the message, {message}"));
            all.iter_mut().filter(|one| one.terms.is_ok()).for_each(|one| one.terms = Err(fault.clone()));
        }
        Ok(())
    }

    /// No block that is dated later may pay it.
    pub(super) fn deadline_of(&self, instruction: &Instruction) -> Result<Option<Timestamp>> {
        let terms = self.require_met(&instruction.terms)?;
        if instruction.form != Form::Instant || !self.config.instant_from_acceptance {
            return Ok(terms.deadline());
        }
        let lack = || Kind::Incomplete.because("AccptncDtTm is missing, or is no time");
        let end = terms.accepted.ok_or_else(lack)? + self.config.instant_life();
        require!(self.clock.now() <= end, TooLate, "the time that counts from AccptncDtTm has passed");
        Ok(Some(terms.deadline().map_or(end, |deadline| deadline.min(end))))
    }

    /// Requires that the message asks for a payment now, and leaves no doubt between which banks.
    pub(super) fn require_payable(&self, instruction: &Instruction) -> Result<()> {
        let terms = self.require_met(&instruction.terms)?;
        let directory = self.iso.directory();
        let listed = |name: &str| directory.bank(name).ok().map(|bank| &bank.bic);
        for (bank, names) in [&instruction.payer, &instruction.payee].into_iter().zip(&terms.names) {
            // A name that is not listed may be that of a clearing house, or another of the same bank.
            for other in names.iter().filter(|other| *other != bank) {
                let agree = listed(other).zip(listed(bank)).is_none_or(|(a, b)| a == b);
                require!(agree, UnknownBank, "the message names both {bank} and {other} in one role");
            }
        }
        Ok(())
    }

    /// Requires that a return's original, which has `tag` and went between these accounts, is for the amount that the return says.
    pub(super) fn require_original_amount(
        &self,
        instruction: &Instruction,
        tag: Tag,
        between: [AccountId; 2],
        unit: Unit,
    ) -> Result<()> {
        let is_original = |Booked { line, .. }: &Booked| {
            !line.detail.is_return && [line.transfer.from, line.transfer.to] == between
        };
        for (amount, code) in &self.require_met(&instruction.terms)?.original_amounts {
            let mut amounts = Vec::new();
            for booked in self.index.candidates(tag, |it| it.is_payment() && is_original(it))? {
                let asked = booked.line.transfer.amount;
                if let State::Settled { amount } = self.index.complete(booked)?.state() {
                    amounts.extend([asked, amount]);
                }
            }
            let agrees = code.as_ref().is_none_or(|code| code == unit.code())
                && unit.minor_units(*amount).is_ok_and(|named| amounts.contains(&named));
            require!(
                agrees,
                Mismatch,
                "the payment with these ids is for another amount than you give as the original's"
            );
        }
        Ok(())
    }
}
