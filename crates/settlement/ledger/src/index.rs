//! Finds cells and memos by the bytes with which they start. It is each validator's own, and no part of the state.
//!
//! Millions of entries come and go every minute, and each is far from the cache. So the tables are probed linearly,
//! which takes one line of memory for most operations, and a removal closes its gap, which leaves nothing to clean up.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use switchyard_crypto::prefetch;

/// Each grows and shrinks alone, so one resizing covers about a thousandth of an index.
const SHARDS: usize = 1024;
/// So many places stay in the nearest cache until they are used.
pub const WARMED_MAX: usize = 128;

/// Takes bits that the shard's own table does not use. The first shard gets twice the share of the last:
/// equal shards would all outgrow their tables at about the same moment.
fn shard_of(hash: u64) -> usize {
    const ONE: u64 = 1 << 24;
    let even = (hash >> 32) % ONE;
    let skewed = (2 * even + even * even / ONE) / 3;
    (skewed * SHARDS as u64 / ONE) as usize
}

/// It keeps a part of the hash, so that a shard can grow without reading any cell. A free place has the mark 0.
#[derive(Clone, Copy, Default, PartialEq)]
struct Entry {
    mark: u32,
    cell: u32,
}

/// Each entry lies at its home, or after it with no free place between. A quarter of the places at least are free.
#[derive(Clone, Default)]
struct Shard {
    places: Box<[Entry]>,
    entries: usize,
}

impl Shard {
    #[inline]
    fn home(&self, mark: u32) -> usize {
        ((u64::from(mark) * self.places.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.places.len() { 0 } else { place + 1 }
    }

    /// The first place from the home of `mark` on that is free or holds the `wanted` entry.
    #[inline]
    fn seek(&self, mark: u32, wanted: Entry) -> usize {
        let mut place = self.home(mark);
        while self.places[place].mark != 0 && self.places[place] != wanted {
            place = self.after(place);
        }
        place
    }

    #[inline]
    fn put(&mut self, entry: Entry) {
        self.places[self.seek(entry.mark, Entry::default())] = entry;
    }

    #[inline]
    fn insert(&mut self, entry: Entry) {
        self.entries += 1;
        if 4 * self.entries > 3 * self.places.len() {
            self.resize();
        }
        self.put(entry);
    }

    #[inline]
    fn remove(&mut self, entry: Entry) {
        let mut gap = self.seek(entry.mark, entry);
        assert!(self.places[gap] == entry, "every cell in use is indexed");
        let mut place = self.after(gap);
        while self.places[place].mark != 0 {
            // An entry may move back to the gap unless its home lies between the two.
            if place.wrapping_sub(self.home(self.places[place].mark)) >= place.wrapping_sub(gap) {
                (self.places[gap], gap) = (self.places[place], place);
            }
            place = self.after(place);
        }
        self.places[gap] = Entry::default();
        self.entries -= 1;
        if self.places.len() > 8 * (self.entries + 8) {
            self.resize();
        }
    }

    #[cold]
    fn resize(&mut self) {
        let old =
            std::mem::replace(&mut self.places, vec![Entry::default(); self.entries * 5 / 2 + 4].into());
        old.iter().filter(|entry| entry.mark != 0).for_each(|entry| self.put(*entry));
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

impl Index {
    #[inline]
    fn place<const BYTES: usize>(&self, start: &[u8; BYTES]) -> (usize, u32) {
        let word = |at: usize| {
            u64::from_le_bytes(*start[at.min(BYTES - 8)..].first_chunk().expect("eight bytes follow"))
        };
        let hash = self.hasher.hash_one((word(0), word(8), word(16), word(24)));
        (shard_of(hash), (hash as u32).max(1))
    }

    /// The cells that may start with these bytes. Nearly always that is the right one or none.
    #[inline]
    pub fn candidates<const BYTES: usize>(&self, start: &[u8; BYTES]) -> impl Iterator<Item = u32> {
        let (shard, mark) = self.place(start);
        let (shard, mut place) = (&self.shards[shard], self.shards[shard].home(mark));
        std::iter::from_fn(move || {
            loop {
                let entry = shard.places.get(place).filter(|entry| entry.mark != 0)?;
                place = shard.after(place);
                if entry.mark == mark {
                    return Some(entry.cell);
                }
            }
        })
    }

    /// Starts to pull their places into the cache.
    pub fn warm<'a, const BYTES: usize>(&self, starts: impl Iterator<Item = &'a [u8; BYTES]>) {
        starts.for_each(|start| self.warm_one(start));
    }

    #[inline]
    pub fn warm_one<const BYTES: usize>(&self, start: &[u8; BYTES]) {
        let (shard, mark) = self.place(start);
        let from_home = &self.shards[shard].places[self.shards[shard].home(mark)..];
        from_home.first().into_iter().chain(from_home.get(6)).for_each(prefetch);
    }

    #[inline]
    pub fn insert<const BYTES: usize>(&mut self, start: &[u8; BYTES], cell: u32) {
        let (shard, mark) = self.place(start);
        self.shards[shard].insert(Entry { mark, cell });
    }

    #[inline]
    pub fn remove<const BYTES: usize>(&mut self, start: &[u8; BYTES], cell: u32) {
        let (shard, mark) = self.place(start);
        self.shards[shard].remove(Entry { mark, cell });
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
                    shard.remove(held.swap_remove(random.random_range(..held.len())));
                }
                assert!(held.iter().all(|entry| shard.places[shard.seek(entry.mark, *entry)] == *entry));
                assert_eq!(shard.places.iter().filter(|entry| entry.mark != 0).count(), held.len());
            }
        }
    }
}
