//! Finds a table's cells by the 32 bytes with which they start. It is each validator's own, and no part of the state.

use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::quality::RandomState;
use hashbrown::HashTable;

/// Each grows and shrinks alone, so one rehash covers about a thousandth of an index.
pub const SHARDS: usize = 1024;

/// Takes bits that the shard's own table does not use. The first shard gets twice the share of the last:
/// equal shards would all outgrow their tables at about the same moment.
pub fn shard_of(hash: u64) -> usize {
    const ONE: u64 = 1 << 24;
    let even = (hash >> 32) % ONE;
    let skewed = (2 * even + even * even / ONE) / 3;
    (skewed * SHARDS as u64 / ONE) as usize
}

/// It keeps a part of the hash, so that a shard can grow without reading any cell.
#[derive(Clone, Copy, PartialEq)]
struct Entry {
    mark: u32,
    cell: u32,
}

fn spread(mark: u32) -> u64 {
    u64::from(mark) << 32 | u64::from(mark)
}

pub struct Index {
    shards: Vec<HashTable<Entry>>,
    hasher: RandomState,
}

impl Default for Index {
    fn default() -> Self {
        Self { shards: vec![HashTable::new(); SHARDS], hasher: RandomState::default() }
    }
}

impl Index {
    #[inline]
    fn place(&self, start: &[u8; 32]) -> (usize, u32) {
        let halves = start.as_chunks().0;
        let hash = self.hasher.hash_one((u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1])));
        (shard_of(hash), hash as u32)
    }

    /// The cells that may start with these bytes. Nearly always that is the right one or none.
    #[inline]
    pub fn candidates(&self, start: &[u8; 32]) -> impl Iterator<Item = u32> {
        let (shard, mark) = self.place(start);
        self.shards[shard]
            .iter_hash(spread(mark))
            .filter(move |entry| entry.mark == mark)
            .map(|entry| entry.cell)
    }

    /// Pulls their places into the cache, with loads that overlap.
    pub fn warm<'a>(&self, starts: impl Iterator<Item = &'a [u8; 32]>) {
        let places: Vec<_> = starts.map(|start| self.place(start)).collect();
        let found =
            places.iter().filter_map(|&(shard, mark)| self.shards[shard].find(spread(mark), |_| true));
        black_box(found.fold(0, |sum, entry| sum ^ entry.cell));
    }

    pub fn insert(&mut self, start: &[u8; 32], cell: u32) {
        let (shard, mark) = self.place(start);
        self.shards[shard].insert_unique(spread(mark), Entry { mark, cell }, |entry| spread(entry.mark));
    }

    pub fn remove(&mut self, start: &[u8; 32], cell: u32) {
        let (shard, mark) = self.place(start);
        let entry = self.shards[shard].find_entry(spread(mark), |entry| *entry == Entry { mark, cell });
        entry.ok().expect("every cell in use is indexed").remove();
    }
}
