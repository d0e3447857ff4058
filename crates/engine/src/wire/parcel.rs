//! A proposal or batches for everybody, signed so that relays can pass them on.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use switchyard_crypto::{Context, HashDomain, Purpose};
use switchyard_types::*;

use super::{Lane, Message};

const CONTENTS: HashDomain = HashDomain::new("switchyard 2 parcel");

/// A batch up to this size goes to the leader alone, which carries it on with its proposal. Larger ones fill
/// packets by themselves, and would only load the leader's uplink.
pub const CARRIED_BYTES_MAX: u32 = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub author: ValidatorId,
    /// The nonce in the author's [`Message::Hello`].
    pub start: u128,
    /// Counts that process's parcels.
    pub serial: u64,
    /// The key that signs it. Validators learn of a new key at different times, and none must blame a relay for that.
    pub signer: PublicKey,
    /// The author's certified height, by which a late copy of a batch is told from a new one.
    pub height: Height,
    /// That of the proposal that it holds, or whose batches it holds.
    pub sequence: Option<Sequence>,
    /// A leader that has been sent the batches directly, and must take them in that order.
    pub has_them: Option<ValidatorId>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    pub label: Label,
    pub signature: Signature,
    /// Encoded messages, end to end: perhaps one [`Message::Note`], and then any [`Message::Batch`]es.
    pub contents: Bytes,
}

/// A parcel's note, with its encoded size.
pub type EnclosedNote = Option<(Message, usize)>;

impl Label {
    /// Picks the relays, among those that serve its author.
    pub fn turn(&self) -> u64 {
        self.sequence.map_or(self.serial, |sequence| sequence.0)
    }

    pub fn lane(&self) -> Lane {
        if self.sequence.is_some() { Lane::Votes } else { Lane::Bulk }
    }
}

impl Parcel {
    pub fn sign(network: &NetworkId, key: &SecretKey, label: Label, contents: Bytes) -> Self {
        let signature = key.sign(&Context::new(Purpose::Parcel, network), &signed_bytes(&label, &contents));
        Self { label, signature, contents }
    }

    #[must_use]
    pub fn is_signed(&self, network: &NetworkId) -> bool {
        let signed = signed_bytes(&self.label, &self.contents);
        self.label.signer.verifies(&Context::new(Purpose::Parcel, network), &signed, &self.signature)
    }

    /// What a well-formed parcel holds, batches first.
    pub fn messages(&self) -> impl Iterator<Item = Message> + use<> {
        let (note, batches) = self.open().unwrap_or_default();
        batches.into_iter().map(Message::Batch).chain(note.map(|(note, _)| note))
    }

    pub fn open(&self) -> io::Result<(EnclosedNote, Vec<Batch>)> {
        let (mut rest, mut note, mut batches) = (&self.contents[..], None, Vec::new());
        while !rest.is_empty() {
            match Message::deserialize(&mut rest)? {
                Message::Batch(batch) => batches.push(batch),
                message @ Message::Note { .. } if note.is_none() && batches.is_empty() => {
                    note = Some((message, self.contents.len() - rest.len()));
                }
                _ => return Err(io::Error::other("a parcel holds one note at most, and then only batches")),
            }
        }
        Ok((note, batches))
    }
}

fn signed_bytes(label: &Label, contents: &[u8]) -> Vec<u8> {
    encode(&(label, CONTENTS.hash(contents)))
}
