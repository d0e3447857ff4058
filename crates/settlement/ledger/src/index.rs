//! Finds cells and memos by the bytes with which they start. It is each validator's own, and no part of the state.
//!
//! Millions of entries come and go every minute, and each is far from the cache. So the tables consist of buckets
//! of one line of memory. Most operations take one bucket, and search it without a branch.

use std::hash::BuildHasher;
use std::num::NonZero;

use foldhash::quality::RandomState;
use switchyard_crypto::prefetch;
use switchyard_parallel as parallel;

/// Each grows and shrinks alone, so one resizing covers about a thousandth of an index.
const SHARDS: usize = 1024;
/// So many places stay in the nearest cache until they are used.
pub const WARMED_MAX: usize = 128;
/// So many cells or memos make a part for [`Index::of`].
pub const PART_ENTRIES: usize = 1 << 17;

/// Takes bits that the shard's own table does not use. The first shard gets twice the share of the last:
/// equal shards would all outgrow their tables at about the same moment.
fn shard_of(hash: u64) -> usize {
    const ONE: u64 = 1 << 24;
    let even = (hash >> 32) % ONE;
    let skewed = (2 * even + even * even / ONE) / 3;
    (skewed * SHARDS as u64 / ONE) as usize
}

/// It keeps a part of the hash, so that a shard can grow without reading any cell. A free place has the mark 0.
#[derive(Clone, Copy)]
struct Entry {
    mark: u32,
    cell: u32,
}

const PLACES: usize = 7;
/// On average. With more, a search for what is absent would often go on to a second bucket.
const HOME_ENTRIES_MAX: u32 = 4;

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    marks: [u32; PLACES],
    /// How many entries found it full, and lie in a later one.
    passed: u32,
    cells: [u32; PLACES],
}

impl Bucket {
    /// The places that have this `mark`, as bits.
    #[inline(always)]
    fn marked(&self, mark: u32) -> u32 {
        (0..PLACES).fold(0, |bits, place| bits | u32::from(self.marks[place] == mark) << place)
    }
}

#[inline(always)]
fn take_lowest(bits: &mut u32) -> Option<usize> {
    let lowest = NonZero::new(*bits)?.trailing_zeros();
    *bits &= *bits - 1;
    Some(lowest as usize)
}

/// Each entry lies in the first bucket from its home on that had room.
#[derive(Clone, Default)]
struct Shard {
    /// The homes, and then as many more as have been needed. None has passed the last.
    buckets: Vec<Bucket>,
    homes: u32,
    entries: u32,
}

impl Shard {
    #[inline]
    fn home(&self, mark: u32) -> usize {
        ((u64::from(mark) * u64::from(self.homes)) >> 32) as usize
    }

    /// The bucket and the place of each entry with this `mark`.
    #[inline(always)]
    fn marked(&self, mark: u32) -> impl Iterator<Item = (usize, usize)> {
        let mut at = self.home(mark);
        let mut bits = self.buckets.get(at).map_or(0, |home| home.marked(mark));
        std::iter::from_fn(
            #[inline(always)]
            move || {
                while bits == 0 && self.buckets.get(at)?.passed > 0 {
                    crate::work::count(1);
                    at += 1;
                    bits = self.buckets[at].marked(mark);
                }
                Some((at, take_lowest(&mut bits)?))
            },
        )
    }

    #[inline]
    fn put(&mut self, Entry { mark, cell }: Entry) {
        for at in self.home(mark).. {
            if at == self.buckets.len() {
                self.buckets.reserve_exact(1);
                self.buckets.push(Bucket::default());
            }
            let bucket = &mut self.buckets[at];
            if let Some(free) = take_lowest(&mut bucket.marked(0)) {
                (bucket.marks[free], bucket.cells[free]) = (mark, cell);
                return;
            }
            crate::work::count(1);
            bucket.passed += 1;
        }
    }

    #[inline]
    fn insert(&mut self, entry: Entry) {
        self.entries += 1;
        if self.entries > HOME_ENTRIES_MAX * self.homes {
            self.resize();
        }
        self.put(entry);
    }

    /// Gives the `entry` the place of one whose cell `is_same`, and returns that cell. Without one, nothing changes.
    #[inline(always)]
    fn replace(&mut self, Entry { mark, cell }: Entry, is_same: impl Fn(u32) -> bool) -> Option<u32> {
        let (at, place) = self.marked(mark).find(|&(at, place)| is_same(self.buckets[at].cells[place]))?;
        Some(std::mem::replace(&mut self.buckets[at].cells[place], cell))
    }

    /// False if it has no such entry.
    #[inline]
    fn remove(&mut self, Entry { mark, cell }: Entry) -> bool {
        let found = self.marked(mark).find(|&(at, place)| self.buckets[at].cells[place] == cell);
        let (home, Some((at, place))) = (self.home(mark), found) else { return false };
        self.buckets[at].marks[place] = 0;
        self.buckets[home..at].iter_mut().for_each(|bucket| bucket.passed -= 1);
        self.entries -= 1;
        if self.homes > self.entries + 8 {
            self.resize();
        }
        true
    }

    #[cold]
    fn resize(&mut self) {
        self.homes = self.entries * 7 / 4 / HOME_ENTRIES_MAX + 1;
        for old in std::mem::replace(&mut self.buckets, vec![Bucket::default(); self.homes as usize]) {
            let entries = old.marks.into_iter().zip(old.cells).filter(|(mark, _)| *mark != 0);
            entries.for_each(|(mark, cell)| self.put(Entry { mark, cell }));
        }
    }
}

pub struct Index {
    shards: Vec<Shard>,
    hasher: RandomState,
}

impl Default for Index {
    fn default() -> Self {
        Self { shards: vec![Shard::default(); SHARDS], hasher: RandomState::default() }
    }
}

/// Entries that one core has sorted by their shards, for [`Index::of`].
pub struct Lot<'a> {
    index: &'a Index,
    by_shard: Vec<Vec<Entry>>,
}

impl Lot<'_> {
    #[inline]
    pub fn add<const BYTES: usize>(&mut self, start: &[u8; BYTES], cell: u32) {
        let (shard, mark) = self.index.place(start);
        self.by_shard[shard].push(Entry { mark, cell });
    }
}

impl Index {
    /// Builds an index on all cores. `add` gives the entries of one of the `parts`, and its results come back in their order.
    pub fn of<Part: Send, Done: Send>(
        parts: impl IntoIterator<Item = Part>,
        add: impl Fn(Part, &mut Lot) -> Done + Sync,
    ) -> (Self, Vec<Done>) {
        let (index, results, _) = Self::of_newest(parts, add, |_, _| false);
        (index, results)
    }

    /// The same, but of cells that `are_same` it keeps only the last. It also returns the others, the same ones in their order.
    pub fn of_newest<Part: Send, Done: Send>(
        parts: impl IntoIterator<Item = Part>,
        add: impl Fn(Part, &mut Lot) -> Done + Sync,
        are_same: impl Fn(u32, u32) -> bool + Sync,
    ) -> (Self, Vec<Done>, Vec<u32>) {
        let mut index = Self::default();
        let sort = |part| {
            let mut lot = Lot { index: &index, by_shard: vec![Vec::new(); SHARDS] };
            let done = add(part, &mut lot);
            (lot.by_shard, done)
        };
        let (lots, results): (Vec<_>, _) = parallel::map(parts, sort).into_iter().unzip();
        let replaced = parallel::map(index.shards.iter_mut().enumerate(), |(number, shard)| {
            shard.entries = lots.iter().map(|lot| lot[number].len() as u32).sum();
            if shard.entries > 0 {
                shard.resize();
            }
            let mut replaced = Vec::new();
            for &entry in lots.iter().flat_map(|lot| &lot[number]) {
                match shard.replace(entry, |cell| are_same(cell, entry.cell)) {
                    Some(older) => replaced.push(older),
                    None => shard.put(entry),
                }
            }
            shard.entries -= replaced.len() as u32;
            replaced
        });
        (index, results, replaced.concat())
    }

    #[inline]
    fn place<const BYTES: usize>(&self, start: &[u8; BYTES]) -> (usize, u32) {
        let word = |at: usize| {
            u64::from_le_bytes(*start[at.min(BYTES - 8)..].first_chunk().expect("eight bytes follow"))
        };
        // The ids of one list's holds end alike. So they fall into one shard, and into few pages of memory.
        let end = self.hasher.hash_one((word(BYTES.saturating_sub(16)), word(BYTES)));
        let all = if BYTES > 16 { self.hasher.hash_one((end, word(0), word(8))) } else { end };
        (shard_of(end), (all as u32).max(1))
    }

    /// The cells that may start with these bytes. Nearly always that is the right one or none.
    #[inline(always)]
    pub fn candidates<const BYTES: usize>(&self, start: &[u8; BYTES]) -> impl Iterator<Item = u32> {
        let (shard, mark) = self.place(start);
        let shard = &self.shards[shard];
        shard.marked(mark).map(|(at, place)| shard.buckets[at].cells[place])
    }

    /// Starts to pull their places into the cache.
    pub fn warm<'a, const BYTES: usize>(&self, starts: impl Iterator<Item = &'a [u8; BYTES]>) {
        for (shard, mark) in starts.map(|start| self.place(start)) {
            self.shards[shard].buckets.get(self.shards[shard].home(mark)).into_iter().for_each(prefetch);
        }
    }

    #[inline]
    pub fn insert<const BYTES: usize>(&mut self, start: &[u8; BYTES], cell: u32) {
        let (shard, mark) = self.place(start);
        self.shards[shard].insert(Entry { mark, cell });
    }

    /// Inserts the `cell` in place of one that `is_same`, if there is any, and returns that.
    #[inline]
    pub fn replace<const BYTES: usize>(
        &mut self,
        start: &[u8; BYTES],
        cell: u32,
        is_same: impl Fn(u32) -> bool,
    ) -> Option<u32> {
        let (shard, mark) = self.place(start);
        let (shard, entry) = (&mut self.shards[shard], Entry { mark, cell });
        let replaced = shard.replace(entry, is_same);
        if replaced.is_none() {
            shard.insert(entry);
        }
        replaced
    }

    #[inline]
    pub fn remove<const BYTES: usize>(&mut self, start: &[u8; BYTES], cell: u32) {
        assert!(self.try_remove(start, cell), "every cell in use is indexed");
    }

    /// False if the `cell` is not indexed.
    #[inline]
    pub fn try_remove<const BYTES: usize>(&mut self, start: &[u8; BYTES], cell: u32) -> bool {
        let (shard, mark) = self.place(start);
        self.shards[shard].remove(Entry { mark, cell })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_shard_finds_just_its_entries_as_it_fills_and_empties_even_if_they_crowd_its_end() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for lowest_mark in [1, u32::MAX / 2, u32::MAX - 3] {
            let (mut shard, mut held) = (Shard::default(), Vec::new());
            for cell in 0..2000 {
                if held.is_empty() || random.random_bool(if cell % 1000 < 400 { 0.7 } else { 0.3 }) {
                    held.push(Entry { mark: random.random_range(lowest_mark..=u32::MAX), cell });
                    shard.insert(held[held.len() - 1]);
                } else {
                    assert!(shard.remove(held.swap_remove(random.random_range(..held.len()))));
                }
                let finds = |entry: &Entry| {
                    shard.marked(entry.mark).any(|(at, place)| shard.buckets[at].cells[place] == entry.cell)
                };
                assert!(held.iter().all(finds));
                let marks = shard.buckets.iter().flat_map(|bucket| bucket.marks);
                assert_eq!(marks.filter(|mark| *mark != 0).count(), held.len());
                assert!(!held.is_empty() || shard.buckets.iter().all(|bucket| bucket.passed == 0));
            }
        }
    }
}
