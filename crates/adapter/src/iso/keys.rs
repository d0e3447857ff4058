//! The idempotency keys of messages.
//!
//! A `TxId` is unique only at its payer, so the key of a payment without a UETR includes the BIC of the payer's entry in the
//! directory. A new directory can give the same payer another entry. So the adapter pays under today's key, but looks under
//! every key that the message may have had.

use std::collections::HashMap;

use switchyard_types::Line;

use super::directory::Directory;
use super::message::{Form, Ids, Instruction};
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

impl Ids {
    /// The tags that a payment from `payer` may have. The first is today's, if the payer is listed.
    pub fn tags(&self, directory: &Directory, payer: &str) -> Vec<Tag> {
        let derive = |bic: String| {
            Tag::derive("switchyard adapter 1 transaction", &[bic.as_bytes(), self.transaction.as_bytes()])
        };
        let bics = || directory.known_bics(payer).into_iter().chain(directory.heard_bics(payer));
        self.uetr.map_or_else(|| bics().map(derive).collect(), |uetr| vec![uetr])
    }
}

pub fn return_key(original: Tag, id: &str) -> Tag {
    Tag::derive("switchyard adapter 1 return", &[&original.0, id.as_bytes()])
}

impl Instruction {
    /// In the order of [`Ids::tags`].
    pub fn identities(&self, directory: &Directory) -> Vec<Identity> {
        self.ids.tags(directory, self.first_payer()).into_iter().map(|tag| self.identity(tag)).collect()
    }

    pub fn identity(&self, tag: Tag) -> Identity {
        match &self.form {
            Form::Return(id) => Identity { key: return_key(tag, id), original: Some(tag) },
            _ => Identity { key: tag, original: None },
        }
    }

    /// The bank that has chosen its ids.
    pub fn first_payer(&self) -> &str {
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
