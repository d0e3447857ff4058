//! The banks of a line. Its accounts show them, unless banks have shared one. Its message then tells those apart.

use switchyard_client::now;
use switchyard_iso20022::summary::Summary;
use switchyard_types::{AccountId, Transfer};

use super::directory::Directory;
use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::problem::Result;
use crate::service::Adapter;

pub struct Evidence {
    pub booked: Booked,
    /// It has the line's digest.
    pub message: Option<Summary>,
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
        if let Some(Summary { payer, payee, currency, .. }) = &self.message {
            for (party, name) in parties.iter_mut().zip([payer, payee]) {
                // Anybody can copy a digest into a line of their own.
                if directory.may_have_used(name, party.account) {
                    (party.name, party.present) =
                        (Some(name.as_str()), directory.account(name, currency).ok());
                }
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
        let message = match self.text_of(&booked)? {
            Some(text) => self.iso.for_callers.instruction(text).await.ok().map(|its| its.summary),
            None => self.iso.outbox.summary(&booked)?,
        };
        Ok(Evidence { booked, message })
    }

    /// Of a line that the member has sent. An adapter without the copy asks for the payee's.
    pub(super) async fn evidence_of_sent(&self, booked: Booked) -> Result<Evidence> {
        let mut evidence = self.evidence(booked).await?;
        if evidence.message.is_none() {
            evidence.message = self.payees_copy(&evidence.booked).await.ok().flatten();
        }
        Ok(evidence)
    }

    /// Whether the party's account is the member's, and the caller has either that or the same bank's present one.
    pub(super) async fn acts_for(&self, caller: &Caller, party: Party<'_>) -> Result<bool> {
        let accounts = [party.account, party.present.unwrap_or(party.account)];
        Ok(self.any_own(caller, &accounts).await?.is_some() && self.is_members(party.account).await?)
    }

    pub(super) async fn is_members(&self, account: AccountId) -> Result<bool> {
        Ok(self.find_own(&Caller::of_all_accounts(), account).await?.is_some())
    }
}
