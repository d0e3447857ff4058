//! The idempotency keys of messages.
//!
//! A `TxId` is unique only at its payer, so the key of a payment without a UETR includes a BIC. That is the bank's first one from
//! version 5 of the ledger on, and was the one of the day before that. So the adapter looks under all that the bank has had.

use std::collections::HashMap;

use switchyard_iso20022::message::{Form, Ids, Instruction};
use switchyard_iso20022::summary::Summary;
use switchyard_types::{AccountId, Line};

use super::directory::{Bank, Directory};
use crate::problem::Result;
use crate::tag::Tag;

#[derive(Clone, Copy, PartialEq)]
pub struct Identity {
    pub key: Tag,
    /// The tag of the payment that it returns.
    pub original: Option<Tag>,
}

impl Identity {
    pub fn is_of(self, line: &Line) -> bool {
        Tag::key_of(&line.detail) == Some(self.key) && line.detail.is_return == self.original.is_some()
    }
}

#[easy_ext::ext(IdsKeys)]
pub impl Ids {
    fn tag_under(&self, bic: &str) -> Tag {
        let parts = [bic.as_bytes(), self.transaction.as_bytes()];
        self.uetr.unwrap_or_else(|| Tag::derive("switchyard adapter 1 transaction", &parts))
    }

    /// What [open requests](crate::paying::requests) with these ids share, whichever bank a directory takes for their payer.
    fn of_request(&self) -> Tag {
        self.tag_under("")
    }

    /// The tags that a payment from `payer` may have. The first is that of its permanent id, if it is listed.
    fn tags(&self, directory: &Directory, payer: &str) -> Vec<Tag> {
        let bics = || directory.bearers(payer).into_iter().flat_map(|bank| &bank.history.bics);
        self.uetr.map_or_else(|| bics().map(|bic| self.tag_under(bic)).collect(), |uetr| vec![uetr])
    }

    /// Whether the line has a tag of the very bank that `payer` stands for today.
    fn has_own_tag(&self, directory: &Directory, payer: &str, line: &Line) -> bool {
        let is_its = |tag: Tag| line.detail.tag == Some(tag.0);
        let has_it = |bank: &Bank| bank.history.bics.iter().any(|bic| is_its(self.tag_under(bic)));
        self.uetr.map_or_else(|| directory.bank(payer).is_ok_and(has_it), is_its)
    }
}

pub fn return_key(original: Tag, id: &str) -> Tag {
    Tag::derive("switchyard adapter 1 return", &[&original.0, id.as_bytes()])
}

#[easy_ext::ext(SummaryKeys)]
pub impl Summary {
    /// That of a new pacs.008 or pacs.009. Before version 5, an adapter of release 0.8.0 may know only today's BIC.
    fn new_identity(&self, directory: &Directory, is_version_5: bool) -> Result<Identity> {
        let bank = directory.bank(&self.payer)?;
        Ok(self.identity(self.ids.tag_under(if is_version_5 { bank.history.id() } else { &bank.bic })))
    }

    /// Those of its payer and of its payee.
    fn accounts(&self, directory: &Directory) -> Result<[AccountId; 2]> {
        let account = |bank| directory.account(bank, &self.currency);
        Ok([account(&self.payer)?, account(&self.payee)?])
    }

    /// In the order of [`IdsKeys::tags`].
    fn identities(&self, directory: &Directory) -> Vec<Identity> {
        self.ids.tags(directory, self.first_payer()).into_iter().map(|tag| self.identity(tag)).collect()
    }

    fn identity(&self, tag: Tag) -> Identity {
        match &self.form {
            Form::Return(id) => Identity { key: return_key(tag, id), original: Some(tag) },
            _ => Identity { key: tag, original: None },
        }
    }

    /// The bank that has chosen its ids.
    fn first_payer(&self) -> &str {
        if matches!(self.form, Form::Return(_)) { &self.payee } else { &self.payer }
    }
}

/// How a transaction compares with an earlier one of its message that has the same key.
pub enum Twin {
    Identical,
    Different,
}

pub fn twins(all: &[Instruction], directory: &Directory) -> Vec<Option<Twin>> {
    let mut seen = HashMap::<Tag, Vec<_>>::new();
    let twin = |one: &Instruction| {
        let earlier = seen.entry(one.identities(directory).first()?.key).or_default();
        let digest = one.digest(&[0; 32]);
        let twin = if earlier.contains(&digest) { Twin::Identical } else { Twin::Different };
        earlier.push(digest);
        (earlier.len() > 1).then_some(twin)
    };
    all.iter().map(twin).collect()
}
