//! What the ledger remembers of ids: a queue of fixed-size memos in the order of inclusion.
//!
//! One hash chain runs through the queue, so a block pays only for the memos that it adds. Forgetting moves
//! the queue's start. The index is each validator's own, and no part of the state.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::limits::BLOCK_TRANSFERS_MAX;
use switchyard_types::{Digest, Height, Timestamp};

use crate::index::{Index, PART_ENTRIES, WARMED_MAX};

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
    /// Holds every position from `indexed_from` on, so that forgetting is free to undo.
    index: Index,
    indexed_from: u64,
}

impl<const MEMO: usize> Register<MEMO> {
    pub fn new(extent: Extent, segments: VecDeque<Arc<Segment<MEMO>>>) -> Self {
        let start = extent.segments().start * SEGMENT_MEMOS;
        let queue = Queue { start, segments, open: None };
        let (index, _) = Index::of((extent.first..extent.end).step_by(PART_ENTRIES), |first, lot| {
            let positions = first..extent.end.min(first + PART_ENTRIES as u64);
            positions.for_each(|position| lot.add(queue.key(position), position as u32));
        });
        Self { queue, extent, index, indexed_from: extent.first }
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
        let candidates = self.index.candidates(key).map(|low| self.queue.widen(low));
        let live = candidates.filter(|position| (extent.first..extent.end).contains(position));
        live.filter(|position| self.memo(*position)[..KEY_BYTES] == *key).max()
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
        self.index.insert(self.queue.key(position), position as u32);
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
        self.change_index(extent.end..self.extent.end, Index::remove);
        let kept = extent.segments().end - self.queue.start / SEGMENT_MEMOS;
        self.queue.segments.truncate(kept as usize);
        if let Some(last) = self.queue.segments.back_mut().filter(|_| extent.end < self.extent.end) {
            Arc::make_mut(last).truncate(extent.memos_in(extent.segments().end - 1));
        }
        self.extent = extent;
    }

    /// Frees what was forgotten by the time of `committed`.
    pub fn release(&mut self, committed: &Extent) {
        self.change_index(self.indexed_from..committed.first, Index::remove);
        self.indexed_from = committed.first;
        while self.queue.start + SEGMENT_MEMOS <= committed.first {
            self.queue.segments.pop_front();
            self.queue.start += SEGMENT_MEMOS;
        }
    }

    fn change_index(&mut self, positions: Range<u64>, change: impl Fn(&mut Index, &Key, u32)) {
        for first in positions.clone().step_by(WARMED_MAX) {
            let some = first..positions.end.min(first + WARMED_MAX as u64);
            self.index.warm(some.clone().map(|position| self.queue.key(position)));
            some.for_each(|position| change(&mut self.index, self.queue.key(position), position as u32));
        }
    }
}
