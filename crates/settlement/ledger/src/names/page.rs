//! A page of the book of names: records end to end, chained by a hash to all the pages before.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::{Digest, encode};

use super::BookRecord;
use crate::register::{KEY_BYTES, Key};

const PAGE: HashDomain = HashDomain::new("switchyard 2 name page");

/// The most that an encoded page takes. It leaves room in 64 KiB for a frame around it.
pub const NAME_PAGE_BYTES_MAX: usize = (64 << 10) - 16;
const RECORDS_BYTES_MAX: usize = NAME_PAGE_BYTES_MAX - size_of::<Digest>() - size_of::<u32>();
/// A record starts with its key and the length of the rest.
const HEAD_BYTES: usize = KEY_BYTES + size_of::<u16>();

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamePage {
    /// The digest of the page before, or zero.
    pub before: Digest,
    records: Vec<u8>,
}

impl NamePage {
    pub fn after(before: Digest) -> Self {
        Self { before, records: Vec::new() }
    }

    pub fn digest(&self) -> Digest {
        PAGE.hash_value(&(self.before, PAGE.hash(&self.records)))
    }

    pub(super) fn bytes(&self) -> usize {
        self.records.len()
    }

    /// False if the page has no room for it.
    pub fn add(&mut self, key: &Key, record: &BookRecord) -> bool {
        let body = encode(record);
        if self.bytes() + HEAD_BYTES + body.len() > RECORDS_BYTES_MAX {
            return false;
        }
        self.records.extend_from_slice(key);
        self.records.extend((body.len() as u16).to_le_bytes());
        self.records.extend(body);
        true
    }

    pub(super) fn truncate(&mut self, bytes: usize) {
        self.records.truncate(bytes);
    }

    /// The key and the offset of each record from the one at `offset` on.
    pub(super) fn records_from(&self, mut offset: usize) -> impl Iterator<Item = (&Key, usize)> {
        std::iter::from_fn(move || {
            let (key, rest) = self.records.get(offset..)?.split_first_chunk()?;
            let next = offset + HEAD_BYTES + usize::from(u16::from_le_bytes(*rest.first_chunk()?));
            Some((key, std::mem::replace(&mut offset, next)))
        })
    }

    pub(super) fn record_at(&self, offset: usize) -> BookRecord {
        let body = &mut &self.records[offset + HEAD_BYTES..];
        BookRecord::deserialize(body).expect("the ledger wrote this record")
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.records_from(0).map(|(key, _)| key)
    }

    pub fn records(&self) -> impl Iterator<Item = (Key, BookRecord)> {
        self.records_from(0).map(|(key, offset)| (*key, self.record_at(offset)))
    }

    /// The ledger's own book has at most one record under a key.
    pub fn find(&self, key: &Key) -> impl Iterator<Item = BookRecord> {
        self.records_from(0).filter(move |(its, _)| *its == key).map(|(_, offset)| self.record_at(offset))
    }

    /// Whether a page that no digest proves can be stored and read.
    pub fn is_well_formed(&self) -> bool {
        let mut rest = &self.records[..];
        let mut record = || {
            <(Key, u16)>::deserialize(&mut rest).ok().and_then(|(_, length)| {
                borsh::from_slice::<BookRecord>(rest.split_off(..usize::from(length))?).ok()?;
                Some(rest.is_empty())
            })
        };
        self.bytes() <= RECORDS_BYTES_MAX
            && (self.bytes() == 0 || std::iter::from_fn(&mut record).any(|is_last| is_last))
    }
}
