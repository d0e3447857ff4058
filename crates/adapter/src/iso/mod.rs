//! ISO 20022. The ledger carries a payment's amount, its UETR and the salted digest of its message. The message itself goes
//! from the payer's adapter to the payee's, with the receipt of that line.

mod acceptance;
mod agreement;
mod answers;
mod camt;
mod conditions;
mod copy;
mod courier;
mod date;
mod decoder;
mod directory;
mod elements;
mod enquiries;
mod evidence;
mod former;
mod frame;
mod hearsay;
mod inbox;
mod incoming;
mod interrupted;
mod keys;
mod letters;
mod mention;
mod message;
mod outbox;
mod outgoing;
mod peer_trust;
mod recall;
mod reminders;
mod repeats;
mod returns;
mod routes;
mod search;
mod standing;
mod status;
mod terms;
#[cfg(test)]
mod terms_tests;
#[cfg(test)]
mod tests;
mod turns;
mod witnesses;
mod xml;

use std::path::Path;

use borsh::BorshSerialize;
use switchyard_client::{FileError, key_file};
use switchyard_types::{AccountId, encode};

use self::message::{Form, Instruction};
pub use self::routes::routes;
use crate::books::booked::Booked;
use crate::config::Config;
use crate::paying::mark::Mark;
use crate::tag::Tag;

pub struct Iso {
    directory: directory::Directory,
    inbox: inbox::Inbox,
    outbox: outbox::Outbox,
    for_callers: decoder::Decoder,
    /// Anybody may bring a delivery, so those have threads of their own.
    for_peers: decoder::Decoder,
    /// A refused message is read again without the limits that keep that quick.
    for_refused: decoder::Decoder,
    recalls: recall::Recalls,
    turns: turns::Turns,
    witnesses_turns: witnesses::Turns,
    certified: incoming::Certified,
    /// Each payment's salt follows from it, so a repeat has the same digest even if the database has been lost.
    secret: [u8; 32],
}

impl Iso {
    pub fn open(
        config: &Config,
        data: &Path,
        is_test_network: bool,
        log: fn(&str),
    ) -> Result<Self, FileError> {
        let directory = directory::Directory::load(config, data, log)?;
        let secret = match &config.salt_file {
            Some(file) => key_file::read_seed(&config.path(file))?,
            None if is_test_network || directory.is_empty() => [0; 32],
            None => {
                return Err(
                    config.error("ISO 20022 needs a salt_file, which `switchyard keygen --out FILE` makes")
                );
            }
        };
        Ok(Self {
            inbox: inbox::Inbox::open(data, config.keeping(), &directory.couriers.keys().copied().collect())?,
            outbox: outbox::Outbox::open(data)?,
            directory,
            for_callers: Default::default(),
            for_peers: Default::default(),
            for_refused: decoder::Decoder::with_threads(1),
            recalls: Default::default(),
            turns: Default::default(),
            witnesses_turns: Default::default(),
            certified: Default::default(),
            secret,
        })
    }

    pub fn has_banks(&self) -> bool {
        !self.directory.is_empty()
    }

    /// Whether it looks for payments by their amounts and references.
    pub fn needs_likenesses(&self) -> bool {
        self.directory.has_clearing_ids()
    }

    /// That of a message which `from` pays.
    fn mark(&self, instruction: &Instruction, from: AccountId) -> Mark {
        let lacks_uetr = instruction.ids.uetr.is_none();
        // Nothing asks for the terms of such a hold, so any two may share a submission.
        let terms =
            if instruction.form == Form::Instant && !lacks_uetr { "" } else { &instruction.frame.terms };
        Mark { terms: self.key(&("terms", terms)), lacks_uetr, ..self.authors_mark(from) }
    }

    /// It has the account, since anybody can copy an id into a submission of their own.
    fn authors_mark(&self, from: AccountId) -> Mark {
        Mark { author: self.key(&("author", from)), terms: [0; 32], lacks_uetr: false }
    }

    /// Whether the line with the digest of `instruction` was paid under that one's group header. None if its id does not say.
    fn has_paid_terms(&self, instruction: &Instruction, booked: &Booked) -> Option<bool> {
        self.mark(instruction, booked.line.transfer.from).has_terms_of(booked.id)
    }

    /// Whether the outbox's `copy` is not the message of this line. Under a UETR, a repeat with another header counts as that.
    fn is_unpaid_try(&self, copy: &Instruction, booked: &Booked) -> crate::problem::Result<bool> {
        Ok(self.has_paid_terms(copy, booked) == Some(false)
            && (copy.ids.uetr.is_none()
                || self.outbox.is_before(booked.line.detail.digest.unwrap_or_default(), booked.time)?))
    }

    fn key(&self, purpose: &impl BorshSerialize) -> [u8; 32] {
        blake3::keyed_hash(&blake3::derive_key("switchyard adapter 1 mark", &self.secret), &encode(purpose))
            .into()
    }

    fn salt(&self, key: Tag) -> [u8; 32] {
        blake3::keyed_hash(&self.secret, &key.0).into()
    }
}
