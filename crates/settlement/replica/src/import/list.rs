//! The file of old names that each validator writes, and that members unite and compare.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Digest, HistoryGap, ImportedName, encode};

const MAGIC: &[u8] = b"switchyard old names 1\n";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OldNameList {
    /// The hash of the block that upgraded the chain to version 3.
    pub upgrade: Digest,
    /// The names of these blocks come only from the copies that earlier releases kept, so some may be missing.
    pub gap: Option<HistoryGap>,
    /// They ascend strictly.
    names: Vec<ImportedName>,
}

impl OldNameList {
    /// Its name in a validator's data folder.
    pub const FILE: &str = "old-names.list";

    pub fn new(upgrade: Digest, gap: Option<HistoryGap>, mut names: Vec<ImportedName>) -> Self {
        names.sort_unstable();
        names.dedup();
        Self { upgrade, gap, names }
    }

    pub fn names(&self) -> &[ImportedName] {
        &self.names
    }

    /// The names of both, with the blocks that neither has read. None if they are of different chains.
    pub fn unite(mut self, other: Self) -> Option<Self> {
        let overlap = |(one, other): (HistoryGap, HistoryGap)| HistoryGap {
            first: one.first.max(other.first),
            last: one.last.min(other.last),
        };
        let gap = self.gap.zip(other.gap).map(overlap).filter(|gap| gap.first <= gap.last);
        self.names.extend(other.names);
        (self.upgrade == other.upgrade).then(|| Self::new(self.upgrade, gap, self.names))
    }

    /// How many of its names `other` lacks.
    pub fn count_beyond(&self, other: &Self) -> usize {
        self.names.iter().filter(|name| other.names.binary_search(name).is_err()).count()
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = encode(self);
        [MAGIC, &crc32fast::hash(&body).to_le_bytes(), &body].concat()
    }

    /// None if the bytes are damaged, or are no such list.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (checksum, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let list: Self =
            borsh::from_slice(body).ok().filter(|_| *checksum == crc32fast::hash(body).to_le_bytes())?;
        list.names.is_sorted_by(|one, next| one < next).then_some(list)
    }
}
