//! What the ledger remembers of ids: a queue of fixed-size memos in the order of inclusion.
//!
//! One hash chain runs through the queue, so a block pays only for the memos that it adds. Forgetting moves
//! the queue's start. The index is each validator's own, and no part of the state.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use switchyard_crypto::HashDomain;
use switchyard_types::limits::BLOCK_TRANSFERS_MAX;
use switchyard_types::{Digest, Height, Timestamp};

use crate::index::{Index, Lot, PART_ENTRIES, WARMED_MAX};

const CHAIN: HashDomain = HashDomain::new("switchyard 1 memo chain");

/// A memo starts with its key.
pub const KEY_BYTES: usize = 14;
pub type Key = [u8; KEY_BYTES];

const SEGMENT_MEMOS: u64 = 2048;
/// More than a block can add, yet few enough that the first block after a quiet minute does not stall.
const FORGOTTEN_PER_BLOCK_MAX: u64 = 2 * BLOCK_TRANSFERS_MAX as u64;

/// The live memos, counted from the genesis, and the hash of all memos so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub first: u64,
    pub end: u64,
    pub chain: Digest,
}

impl Extent {
    pub const EMPTY: Self = Self { first: 0, end: 0, chain: Digest::ZERO };

    pub fn len(&self) -> u64 {
        self.end - self.first
    }

    /// The numbers of the segments that hold it.
    pub fn segments(&self) -> Range<u64> {
        self.first / SEGMENT_MEMOS..self.end.div_ceil(SEGMENT_MEMOS)
    }

    /// How many memos it has put in the segment with this `number`.
    pub fn memos_in(&self, number: u64) -> usize {
        SEGMENT_MEMOS.min(self.end - number * SEGMENT_MEMOS) as usize
    }
}

/// The block that included a memo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub height: Height,
    pub time: Timestamp,
}

/// One block's memos in one segment. It starts where the run before it ends.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Run {
    stamp: Stamp,
    end: u16,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Segment<const MEMO: usize> {
    pub chain_before: Digest,
    runs: Vec<Run>,
    memos: Vec<[u8; MEMO]>,
}

fn link<const MEMO: usize>(chain: Digest, stamp: Stamp, memos: &[[u8; MEMO]]) -> Digest {
    CHAIN.hash_value(&(chain, stamp, CHAIN.hash(memos.as_flattened())))
}

impl<const MEMO: usize> Segment<MEMO> {
    /// The chain after it, if its runs cover exactly `memos`, and it has no more.
    pub fn chain_after(&self, memos: usize) -> Option<Digest> {
        let (mut chain, mut start) = (self.chain_before, 0);
        for run in &self.runs {
            chain = link(chain, run.stamp, self.memos.get(start..run.end.into())?);
            start = run.end.into();
        }
        (start == memos && self.memos.len() == memos).then_some(chain)
    }

    /// `memos` must be the end of a run.
    pub fn truncate(&mut self, memos: usize) {
        self.memos.truncate(memos);
        self.runs.retain(|run| usize::from(run.end) <= memos);
    }

    fn run_of(&self, offset: u64) -> Run {
        self.runs[self.runs.partition_point(|run| u64::from(run.end) <= offset)]
    }
}

struct Queue<const MEMO: usize> {
    /// The position of the first segment's first memo.
    start: u64,
    segments: VecDeque<Arc<Segment<MEMO>>>,
    open: Option<OpenRun<MEMO>>,
}

/// The open block's newest memos. They join the last segment all at once, since each change to what a snapshot may share
/// takes an atomic instruction, which waits for all the writes before it.
struct OpenRun<const MEMO: usize> {
    first: u64,
    stamp: Stamp,
    memos: Vec<[u8; MEMO]>,
}

impl<const MEMO: usize> Queue<MEMO> {
    fn segment(&self, position: u64) -> &Arc<Segment<MEMO>> {
        &self.segments[((position - self.start) / SEGMENT_MEMOS) as usize]
    }

    fn memo(&self, position: u64) -> &[u8; MEMO] {
        match self.open_at(position) {
            Some(open) => &open.memos[(position - open.first) as usize],
            None => &self.segment(position).memos[(position % SEGMENT_MEMOS) as usize],
        }
    }

    fn open_at(&self, position: u64) -> Option<&OpenRun<MEMO>> {
        self.open.as_ref().filter(|open| open.first <= position)
    }

    /// The position whose low bits the index holds.
    fn widen(&self, low: u32) -> u64 {
        self.start + u64::from(low.wrapping_sub(self.start as u32))
    }

    fn key(&self, position: u64) -> &Key {
        self.memo(position).first_chunk().expect("a memo starts with its key")
    }
}

pub struct Register<const MEMO: usize> {
    queue: Queue<MEMO>,
    /// As of the newest block, committed or not. Its chain lacks the open run.
    extent: Extent,
    /// These two hold every position from `indexed_from` on, so that forgetting is free to undo. The index has only the newest
    /// under each key, so a key that is repeated makes no search longer.
    index: Index,
    /// The others, oldest first. A rewind or an older extent needs them.
    superseded: HashMap<Key, VecDeque<u64>>,
    indexed_from: u64,
}

impl<const MEMO: usize> Register<MEMO> {
    pub fn new(extent: Extent, segments: VecDeque<Arc<Segment<MEMO>>>) -> Self {
        let start = extent.segments().start * SEGMENT_MEMOS;
        let queue = Queue { start, segments, open: None };
        let add = |first, lot: &mut Lot| {
            let positions = first..extent.end.min(first + PART_ENTRIES as u64);
            positions.for_each(|position| lot.add(queue.key(position), position as u32));
        };
        let are_same = |one, other| queue.key(queue.widen(one)) == queue.key(queue.widen(other));
        let (index, _, older) =
            Index::of_newest((extent.first..extent.end).step_by(PART_ENTRIES), add, are_same);
        let mut superseded = HashMap::<Key, VecDeque<u64>>::default();
        for position in older.into_iter().map(|low| queue.widen(low)) {
            superseded.entry(*queue.key(position)).or_default().push_back(position);
        }
        Self { queue, extent, index, superseded, indexed_from: extent.first }
    }

    pub fn extent(&self) -> Extent {
        self.extent
    }

    pub fn memo(&self, position: u64) -> &[u8; MEMO] {
        self.queue.memo(position)
    }

    /// The segments that hold `extent`. The last may go on beyond it.
    pub fn share_segments(&self, extent: &Extent) -> Vec<Arc<Segment<MEMO>>> {
        extent.segments().map(|number| self.queue.segment(number * SEGMENT_MEMOS).clone()).collect()
    }

    /// Pulls the keys' places in the index into the cache, with loads that overlap.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        self.index.warm(keys);
    }

    pub fn stamp(&self, position: u64) -> Stamp {
        let closed = || self.queue.segment(position).run_of(position % SEGMENT_MEMOS).stamp;
        self.queue.open_at(position).map_or_else(closed, |open| open.stamp)
    }

    /// The position of the newest memo under `key` within `extent`, which is no older than the last commit's.
    pub fn newest(&self, key: &Key, extent: &Extent) -> Option<u64> {
        let mut candidates = self.index.candidates(key).map(|low| self.queue.widen(low));
        let mut newest = candidates.find(|position| self.queue.key(*position) == key)?;
        if newest >= extent.end {
            let older = self.superseded.get(key)?;
            newest = older[older.partition_point(|position| *position < extent.end).checked_sub(1)?];
        }
        Some(newest).filter(|newest| *newest >= extent.first)
    }

    /// That memo, and the block that included it.
    pub fn find(&self, key: &Key, extent: &Extent) -> Option<(&[u8; MEMO], Stamp)> {
        self.newest(key, extent).map(|position| (self.memo(position), self.stamp(position)))
    }

    pub fn push(&mut self, memo: [u8; MEMO], stamp: Stamp) {
        let position = self.extent.end;
        if position.is_multiple_of(SEGMENT_MEMOS) {
            self.close_run();
            let memos = Vec::with_capacity(SEGMENT_MEMOS as usize);
            let segment = Segment { chain_before: self.extent.chain, runs: Vec::new(), memos };
            self.queue.segments.push_back(Arc::new(segment));
        }
        let open = || OpenRun { first: position, stamp, memos: Vec::with_capacity(WARMED_MAX) };
        self.queue.open.get_or_insert_with(open).memos.push(memo);
        self.extent.end += 1;
        if let Some(older) = self.make_newest(position) {
            self.superseded.entry(*self.queue.key(position)).or_default().push_back(older);
        }
    }

    /// Returns the position that the index had under the same key.
    #[inline]
    fn make_newest(&mut self, position: u64) -> Option<u64> {
        let (queue, key) = (&self.queue, self.queue.key(position));
        let replaced = self.index.replace(key, position as u32, |low| queue.key(queue.widen(low)) == key);
        replaced.map(|low| queue.widen(low))
    }

    /// Takes a superseded memo from one `end` of those that share the key of `position`.
    fn take_superseded(&mut self, position: u64, end: fn(&mut VecDeque<u64>) -> Option<u64>) -> Option<u64> {
        let key = self.queue.key(position);
        let older = self.superseded.get_mut(key)?;
        let taken = end(older);
        if older.is_empty() {
            self.superseded.remove(key);
        }
        taken
    }

    /// Must end each block.
    pub fn close_run(&mut self) {
        if let Some(OpenRun { stamp, memos, .. }) = self.queue.open.take() {
            self.extent.chain = link(self.extent.chain, stamp, &memos);
            let segment = Arc::make_mut(self.queue.segments.back_mut().expect("a segment has room"));
            segment.memos.extend(memos);
            segment.runs.push(Run { stamp, end: segment.memos.len() as u16 });
        }
    }

    /// Forgets the oldest of the memos that have outlived `lifetime`, and returns their positions.
    pub fn forget(&mut self, now: Timestamp, lifetime: Duration) -> Range<u64> {
        let start = self.extent.first;
        let limit = self.extent.end.min(start + FORGOTTEN_PER_BLOCK_MAX);
        while self.extent.first < limit {
            let (first, offset) = (self.extent.first, self.extent.first % SEGMENT_MEMOS);
            let run = self.queue.segment(first).run_of(offset);
            if now <= run.stamp.time + lifetime {
                break;
            }
            self.extent.first = limit.min(first - offset + u64::from(run.end));
        }
        start..self.extent.first
    }

    /// Goes back to the end of an earlier block, no older than the last commit's.
    pub fn rewind(&mut self, extent: Extent) {
        for first in (extent.end..self.extent.end).step_by(WARMED_MAX).collect::<Vec<_>>().into_iter().rev() {
            for position in self.warmed(first, self.extent.end).rev() {
                match self.take_superseded(position, VecDeque::pop_back) {
                    Some(older) => _ = self.make_newest(older),
                    None => self.index.remove(self.queue.key(position), position as u32),
                }
            }
        }
        let kept = extent.segments().end - self.queue.start / SEGMENT_MEMOS;
        self.queue.segments.truncate(kept as usize);
        if let Some(last) = self.queue.segments.back_mut().filter(|_| extent.end < self.extent.end) {
            Arc::make_mut(last).truncate(extent.memos_in(extent.segments().end - 1));
        }
        self.extent = extent;
    }

    /// Frees what was forgotten by the time of `committed`.
    pub fn release(&mut self, committed: &Extent) {
        for first in (self.indexed_from..committed.first).step_by(WARMED_MAX) {
            for position in self.warmed(first, committed.first) {
                if !self.index.try_remove(self.queue.key(position), position as u32) {
                    self.take_superseded(position, VecDeque::pop_front)
                        .expect("what is not indexed is superseded");
                }
            }
        }
        self.indexed_from = committed.first;
        while self.queue.start + SEGMENT_MEMOS <= committed.first {
            self.queue.segments.pop_front();
            self.queue.start += SEGMENT_MEMOS;
        }
    }

    /// The next few positions from `first` on, whose places in the index it pulls into the cache.
    fn warmed(&self, first: u64, end: u64) -> Range<u64> {
        let some = first..end.min(first + WARMED_MAX as u64);
        self.index.warm(some.clone().map(|position| self.queue.key(position)));
        some
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn push_block(register: &mut Register<KEY_BYTES>, second: u64, keys: impl Iterator<Item = u8>) -> Extent {
        let stamp = Stamp { height: Height(second), time: Timestamp(second * 1_000_000) };
        register.forget(stamp.time, Duration::from_secs(8));
        keys.for_each(|key| register.push([key; KEY_BYTES], stamp));
        register.close_run();
        register.extent()
    }

    fn restored(register: &Register<KEY_BYTES>) -> Register<KEY_BYTES> {
        Register::new(register.extent(), register.share_segments(&register.extent()).into())
    }

    #[test]
    fn a_search_reads_one_memo_however_often_its_key_is_repeated() {
        let mut register = Register::new(Extent::EMPTY, VecDeque::new());
        push_block(&mut register, 1, std::iter::repeat_n(7, 5000));
        for register in [restored(&register), register] {
            assert_eq!(register.index.candidates(&[7; KEY_BYTES]).count(), 1);
            assert_eq!(register.newest(&[7; KEY_BYTES], &register.extent()), Some(4999));
        }
    }

    /// Validators that have executed and dropped different blocks would otherwise find different memos, and fork.
    #[test]
    fn repeated_keys_are_found_at_every_extent_through_rewinds_commits_and_snapshots() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut register, mut extents) =
            (Register::new(Extent::EMPTY, VecDeque::new()), vec![Extent::EMPTY]);
        for second in 0..600 {
            match random.random_range(0..8) {
                0 | 1 => {
                    extents.truncate(random.random_range(1..=extents.len()));
                    register.rewind(extents[extents.len() - 1]);
                }
                2 | 3 => {
                    extents.drain(..random.random_range(0..extents.len()));
                    register.release(&extents[0]);
                }
                4 if extents.len() == 1 => register = restored(&register),
                _ => {
                    let count = if random.random_bool(0.2) { 400 } else { 6 };
                    let keys = (0..count).map(|_| random.random_range(0..if count > 6 { 4 } else { 16 }));
                    extents.push(push_block(&mut register, second, keys));
                }
            }
            for (extent, key) in
                extents.iter().flat_map(|its| (0..16).map(move |key| (its, [key; KEY_BYTES])))
            {
                let expected =
                    (extent.first..extent.end).rev().find(|position| *register.memo(*position) == key);
                assert_eq!(register.newest(&key, extent), expected, "in second {second}");
            }
        }
        let last = push_block(&mut register, 1000, std::iter::empty());
        register.release(&last);
        assert!(last.len() == 0 && register.superseded.is_empty());
    }
}
