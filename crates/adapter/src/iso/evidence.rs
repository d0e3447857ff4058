//! What the adapter knows of whose payment a line is. Accounts pass from bank to bank, so the line's message decides, and the
//! directory only where that is not to be had. `journal/decisions/what-identifies-an-iso-payment.md` has the whole rule.

use std::sync::Arc;

use futures_util::future::try_join_all;
use switchyard_client::{Cause, Proofs, now};
use switchyard_types::{AccountId, Transfer, ValidatorId};

use super::courier::Courier;
use super::directory::Directory;
use super::message::Instruction;
use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::problem::{Kind, Result};
use crate::service::Adapter;

pub struct Evidence {
    pub booked: Booked,
    /// It has the line's digest.
    pub message: Option<Instruction>,
    /// The payee's adapter may have the message, but has not answered.
    is_awaited: bool,
}

/// The payer or the payee of a line.
#[derive(Clone, Copy)]
pub struct Party<'a> {
    pub account: AccountId,
    /// The bank as the line's message names it.
    name: Option<&'a str>,
    /// The account that this bank has today.
    pub present: Option<AccountId>,
}

impl Party<'_> {
    /// The payer and the payee, as far as a line alone shows them.
    pub fn of(transfer: &Transfer) -> [Self; 2] {
        [transfer.from, transfer.to].map(|account| Self { account, name: None, present: None })
    }

    pub fn is(self, directory: &Directory, bank: &str) -> bool {
        self.name == Some(bank)
            || match self.present {
                Some(account) => directory.bank(bank).is_ok_and(|bank| bank.has(account)),
                None => directory.gave(bank, self.account, now()),
            }
    }

    pub fn is_named(self, directory: &Directory, bank: &Option<String>) -> bool {
        bank.as_ref().is_some_and(|bank| self.is(directory, bank))
    }
}

impl Evidence {
    /// The payer and the payee.
    pub fn parties(&self, directory: &Directory) -> [Party<'_>; 2] {
        let mut parties = Party::of(&self.booked.line.transfer);
        if let Some(Instruction { payer, payee, currency, .. }) = &self.message {
            for (party, name) in parties.iter_mut().zip([payer, payee]) {
                let present = directory.bank_at(name, party.account).and_then(|bank| bank.account(currency));
                (party.name, party.present) = (Some(name.as_str()), present.ok());
            }
        }
        parties
    }
}

impl Adapter {
    /// The text of a line's message, if this adapter has received it or has kept its copy.
    pub(super) fn text_of(&self, booked: &Booked) -> Result<Option<String>> {
        let Some(digest) = booked.line.detail.digest else { return Ok(None) };
        self.iso.inbox.message(booked)?.map_or_else(|| self.iso.outbox.message(digest), |text| Ok(Some(text)))
    }

    /// From the adapter's own databases. An earlier release may have kept a text that no adapter can read, which counts as none.
    pub(super) async fn evidence(&self, booked: Booked) -> Result<Evidence> {
        let Some(text) = self.text_of(&booked)? else {
            return Ok(Evidence { booked, message: None, is_awaited: false });
        };
        Ok(Evidence { booked, message: self.iso.for_callers.instruction(text).await.ok(), is_awaited: false })
    }

    /// Of a line that the member has sent, perhaps to the bank `payee`. An adapter without the copy asks for the payee's.
    pub(super) async fn evidence_of_sent(&self, booked: Booked, payee: Option<&str>) -> Result<Evidence> {
        let mut evidence = self.evidence(booked).await?;
        if evidence.message.is_none() {
            let copy = self.payees_copy(&evidence.booked, payee).await;
            (evidence.is_awaited, evidence.message) = (copy.is_err(), copy.ok().flatten());
        }
        Ok(evidence)
    }

    /// Whether the party's account is the member's, and the caller has either that or the same bank's present one.
    pub(super) async fn acts_for(&self, caller: &Caller, party: Party<'_>) -> Result<bool> {
        let accounts = [party.account, party.present.unwrap_or(party.account)];
        Ok(self.any_own(caller, &accounts).await?.is_some() && self.is_members(party.account).await?)
    }

    /// The way to a bank that a paid message names. If it is no longer listed, the line's `account` may show one.
    pub(super) async fn courier(&self, name: &str, account: AccountId) -> Result<&Arc<Courier>> {
        let directory = &self.iso.directory;
        let named = directory.bank_at(name, account);
        if let Ok(bank) = named
            && (directory.has_entry(name) || bank.has(account))
        {
            return Ok(&bank.courier);
        }
        // Another's adapter stands in only at the line's member. A head office elsewhere must not read a former branch's messages.
        let member = self.member_of(account).await?;
        for courier in named.map(|bank| &bank.courier).into_iter().chain(directory.couriers.get(&account)) {
            let behind = directory.banks().filter(|bank| Arc::ptr_eq(&bank.courier, courier));
            let accounts = Vec::from_iter(behind.flat_map(|bank| bank.accounts.values().copied()));
            if try_join_all(accounts.into_iter().map(|its| self.member_of(its))).await?.contains(&member) {
                return Ok(courier);
            }
        }
        Err(Kind::UnknownBank.because(format!("{name:.40} is no longer in the directory")))
    }

    /// With a proof, since an unproved read would take that member's own word. None if there is no such account.
    pub(super) async fn member_of(&self, account: AccountId) -> Result<Option<ValidatorId>> {
        match Box::pin(self.client.latest_account(account, Proofs::Checked)).await {
            Err(error) if error.is_refusal(Cause::NotFound) => Ok(None),
            read => Ok(Some(read?.1.member)),
        }
    }

    pub(super) async fn is_members(&self, account: AccountId) -> Result<bool> {
        Ok(self.find_own(&Caller::of_all_accounts(), account).await?.is_some())
    }

    /// Whether a line that the member has sent counts as a customer's, who can give any tag and digest. A bank's line has a mark or
    /// a message under the adapter's salt, or an account from a directory, or else one of the adapter's keys and a fence.
    pub(super) async fn is_no_banks(
        &self,
        Evidence { booked, message, is_awaited }: &Evidence,
    ) -> Result<bool> {
        let from = booked.line.transfer.from;
        if *is_awaited
            || self.iso.authors_mark(from).is_author_of(booked.id)
            || message.as_ref().is_some_and(|its| self.is_line_of(its, booked))
            || self.iso.directory.couriers.contains_key(&from)
        {
            return Ok(false);
        }
        if !self.sends_messages(from).await? {
            return Ok(true);
        }
        match Box::pin(self.is_by_hand(booked)).await {
            Err(problem) if problem.kind == Kind::HistoryMissing => Ok(false),
            verdict => verdict,
        }
    }

    /// Whether a line from this account of the member is a bank's or an adapter's. Anybody else may have copied its digest.
    pub(super) async fn sends_messages(&self, account: AccountId) -> Result<bool> {
        if self.iso.directory.couriers.contains_key(&account) {
            return Ok(true);
        }
        match self.key_for(&Caller::of_all_accounts(), account).await {
            Err(problem) if !problem.kind.is_refusal() => Err(problem),
            key => Ok(key.is_ok()),
        }
    }
}
