//! ISO 20022. The ledger carries a payment's amount, its UETR and the salted digest of its message. The message itself goes
//! from the payer's adapter to the payee's, with the receipt of that line.

mod agreement;
mod answers;
mod camt;
mod canonical;
mod conditions;
mod courier;
mod decoder;
mod directory;
mod enquiries;
mod inbox;
mod inbox_routes;
mod incoming;
mod interrupted;
mod keys;
mod mirror;
mod namesakes;
mod notices;
mod old_peers;
mod outbox;
mod outgoing;
mod parties;
mod peer_trust;
mod recall;
mod records;
mod reminders;
mod repeats;
mod returns;
mod routes;
mod salts;
mod search;
mod status;
mod turns;

use std::path::Path;

use borsh::BorshSerialize;
use switchyard_client::{FileError, key_file};
use switchyard_iso20022::message::{Form, Instruction};
use switchyard_types::{AccountId, encode};

pub use self::courier::check_posted_address;
pub use self::directory::{enrolment_orders, export_directory};
pub use self::routes::routes;
use crate::books::booked::Booked;
use crate::config::Config;
use crate::paying::mark::{self, Mark};

pub struct Iso {
    records: records::Records,
    inbox: inbox::Inbox,
    outbox: outbox::Outbox,
    notices: notices::Notices,
    pub mirror: mirror::Progress,
    pub remembered: directory::Remembered,
    for_callers: decoder::Decoder,
    /// Anybody may bring a delivery, so those have threads of their own.
    for_peers: decoder::Decoder,
    /// A refused message is read again without the limits that keep that quick.
    for_refused: decoder::Decoder,
    recalls: recall::Recalls,
    turns: turns::Turns,
    certified: incoming::Certified,
    /// Each payment's salt follows from it, so a repeat has the same digest even if the database has been lost.
    secret: [u8; 32],
}

impl Iso {
    pub fn open(config: &Config, data: &Path, is_test_network: bool) -> Result<Self, FileError> {
        let directory = directory::Directory::load(config, data, |line| tracing::warn!("{line}"))?;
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
            remembered: directory::Remembered::open(data, &directory)?,
            inbox: inbox::Inbox::open(data, config.keeping(), &directory.accounts())?,
            outbox: outbox::Outbox::open(data, config.keeping())?,
            notices: notices::Notices::open(data, config.keeping())?,
            records: records::Records::new(directory, config.salt_file.is_some() || is_test_network),
            mirror: Default::default(),
            for_callers: Default::default(),
            for_peers: Default::default(),
            for_refused: decoder::Decoder::with_threads(1),
            recalls: Default::default(),
            turns: Default::default(),
            certified: Default::default(),
            secret,
        })
    }

    /// The banks of the file and of the chain's records, as far as the adapter has followed those.
    fn directory(&self) -> std::sync::Arc<directory::Directory> {
        self.records.directory.borrow().clone()
    }

    pub fn has_banks(&self) -> bool {
        !self.directory().is_empty()
    }

    pub fn bic_of(&self, account: AccountId) -> Option<[u8; 11]> {
        self.directory()
            .holders(account)
            .max_by_key(|bank| bank.has(account))
            .and_then(|bank| bank.bic.as_bytes().try_into().ok())
    }

    /// For each bank that has an adapter.
    pub fn failed_calls(&self) -> impl Iterator<Item = (String, u64)> + use<> {
        let count = |bank: &directory::Bank| Some((bank.bic.clone(), bank.courier.as_ref()?.failed_calls()));
        Vec::from_iter(self.directory().banks().filter_map(count)).into_iter()
    }

    /// The present BIC of the bank with this `name`, if the directory has one.
    fn bic_or_name(&self, name: &str) -> String {
        self.directory().bank(name).map_or(name, |bank| &bank.bic).into()
    }

    pub fn check_custody(&self) -> crate::problem::Result<()> {
        self.inbox.check_custody().and(self.outbox.check_custody()).and(self.notices.store.check_custody())
    }

    pub fn bank_count(&self) -> usize {
        self.directory().banks().count()
    }

    /// That of a message which `from` pays. It has the account, since anybody can copy an id into a submission of their own.
    fn mark(&self, instruction: &Instruction, from: AccountId, is_whole: bool) -> Mark {
        let lacks_uetr = instruction.ids.uetr.is_none();
        // Where nothing asks the mark for the terms, any two lines may share a submission.
        let needs_terms = if lacks_uetr { !is_whole } else { instruction.form != Form::Instant };
        let terms = if needs_terms { &instruction.frame.terms } else { "" };
        Mark { author: self.key(&("author", from)), terms: self.key(&("terms", terms)), lacks_uetr, is_whole }
    }

    /// Whether an adapter with this salt has signed the line. It is then a bank's, even if the directory is too old to say so.
    fn has_marked(&self, booked: &Booked) -> bool {
        let author = self.key(&("author", booked.line.transfer.from));
        Mark { author, terms: [0; 32], lacks_uetr: false, is_whole: false }.has_terms_of(booked.id).is_some()
    }

    /// Whether a line that the member has sent may be a bank's. A customer can give any tag and digest, but no program of ours
    /// marks those. A mark counts under any salt, since the adapter that has made it may have had another.
    fn may_be_banks(&self, booked: &Booked) -> bool {
        self.directory().knows(booked.line.transfer.from) || mark::is_marked(&booked.id.0)
    }

    /// Whether the line's mark fits the group header of `instruction`. None if it has no mark under the adapter's salt.
    fn has_paid_terms(&self, instruction: &Instruction, booked: &Booked) -> Option<bool> {
        self.mark(instruction, booked.line.transfer.from, mark::is_whole(booked.id)).has_terms_of(booked.id)
    }

    /// Whether the outbox's `copy` may have another group header than the message which this line has paid. Under a UETR, a
    /// repeat with another header counts as that message.
    fn is_unpaid_try(&self, copy: &Instruction, booked: &Booked) -> crate::problem::Result<bool> {
        let digest = booked.line.detail.digest.unwrap_or_default();
        Ok(match (self.has_paid_terms(copy, booked), copy.ids.uetr) {
            (Some(true), _) | (None, Some(_)) => false,
            (Some(false), Some(_)) => self.outbox.is_before(digest, booked.time)?,
            (_, None) if mark::is_whole(booked.id) => false,
            (Some(false), None) => true,
            (None, None) => self.outbox.may_be_stale(digest, booked.time)?,
        })
    }

    fn key(&self, purpose: &impl BorshSerialize) -> [u8; 32] {
        blake3::keyed_hash(&blake3::derive_key("switchyard adapter 1 mark", &self.secret), &encode(purpose))
            .into()
    }
}
