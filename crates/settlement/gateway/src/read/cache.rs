//! The blocks in which submissions have lately been looked up, in forms that answer with a hash probe and a copy.
//!
//! It fills on demand and empties when idle, so a validator that nobody asks holds nothing. When it is full the lowest block
//! goes, so a search through old history cannot push out the blocks that most clients ask about.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use switchyard_api::{OutcomesDigest, Refusal};
use switchyard_replica::RecentIds;
use switchyard_types::{Digest, Entry, Execution, Height, Lookup, MerkleTree, Outcome, Scope, Step, encode};

use super::quotas::Turn;
use super::turns::Source;
use crate::context::Context;
use crate::limits::{CACHE_IDLE_MAX, CACHED_ENTRIES_BYTES_MAX, CACHED_OUTCOMES_BYTES_MAX};
use crate::stored::{Positions, Proof, at_odds, step_at};
use crate::view::EncodedFinality;

const LOADING_LOCKS: usize = 31;
const LOADING_AHEAD_MAX: Duration = Duration::from_millis(20);
/// The slot's place in its map, and the allocations of a block so small that they outweigh its contents.
const SLOT_OVERHEAD_BYTES: usize = 1 << 10;
const INFALLIBLE: &str = "writing to memory cannot fail";

#[derive(Default)]
pub struct BlockCache {
    outcomes: Mutex<Shelf<Outcomes, CACHED_OUTCOMES_BYTES_MAX>>,
    entries: Mutex<Shelf<Entries, CACHED_ENTRIES_BYTES_MAX>>,
    /// Many reads miss a new block at once. Its height picks a lock, so that only one of them loads it.
    loading: [Mutex<()>; LOADING_LOCKS],
    pub(super) recent_ids: Mutex<RecentIds>,
}

pub struct CachedBlock {
    height: Height,
    outcomes: Arc<Outcomes>,
    /// Only proofs need them, and they take four times the memory.
    entries: Option<Arc<Entries>>,
}

struct Outcomes {
    positions: Positions,
    /// That of each entry's first line, and then the number of lines.
    indexes: Vec<u32>,
    encoded: Slices,
    finality: Arc<EncodedFinality>,
}

struct Entries {
    encoded: Slices,
    tree: MerkleTree,
}

/// Some bytes for each entry, end to end.
struct Slices {
    bytes: Box<[u8]>,
    bounds: Vec<u32>,
}

impl Slices {
    fn of(
        listed: &[Listed],
        capacity: usize,
        write: impl Fn(&mut Vec<u8>, &Listed) -> std::io::Result<()>,
    ) -> Self {
        let mut bytes = Vec::with_capacity(capacity);
        let end = |entry| write(&mut bytes, entry).map(|()| bytes.len() as u32).expect(INFALLIBLE);
        let bounds = [0].into_iter().chain(listed.iter().map(end)).collect();
        Self { bytes: bytes.into(), bounds }
    }

    fn get(&self, position: usize) -> &[u8] {
        &self.bytes[self.bounds[position] as usize..self.bounds[position + 1] as usize]
    }

    fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.bounds[..])
    }
}

/// An [`Entry`] whose submission has not been decoded.
struct Listed<'a> {
    submission: Cow<'a, [u8]>,
    index: u32,
    outcomes: &'a [Outcome],
}

/// The entries of each of the step's blocks.
fn list(step: &Step) -> impl Iterator<Item = (Height, Vec<Listed<'_>>, Positions)> {
    let Execution { headers, outcomes, releases, .. } = &*step.execution;
    let (mut included, mut outcomes, mut releases) = (step.included(), &outcomes[..], releases.iter());
    headers.iter().map(move |header| {
        let (mut positions, mut next_index) = (Positions::with_capacity(header.entries as usize), 0);
        let entry = |position| {
            let (submission, outcomes) = if let Some(glance) = included.next() {
                positions.add_glance(position, &glance);
                (glance.encoding.into(), outcomes.split_off(..glance.weight)?)
            } else {
                let release = releases.next()?.submission(header.time, header.generation?);
                positions.add(position, &release.content);
                (encode(&release).into(), &[Outcome::Released][..])
            };
            let index = next_index;
            next_index += outcomes.len() as u32;
            Some(Listed { submission, index, outcomes })
        };
        let entries =
            (0..header.entries).map(entry).map(|its| its.expect("the execution is that of the batches"));
        (header.height, entries.collect(), positions)
    })
}

fn length(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect(INFALLIBLE)
}

impl Outcomes {
    /// With the memory that they take.
    fn of(listed: &[Listed], positions: Positions, finality: &Arc<EncodedFinality>) -> (Self, usize) {
        let lines = listed.last().map_or(0, |last| last.index + last.outcomes.len() as u32);
        let indexes = Vec::from_iter(listed.iter().map(|entry| entry.index).chain([lines]));
        let capacity = listed.iter().flat_map(|entry| entry.outcomes).map(length).sum();
        let encoded = Slices::of(listed, capacity, |bytes, entry| {
            entry.outcomes.iter().try_for_each(|outcome| borsh::to_writer(&mut *bytes, outcome))
        });
        let bytes = positions.bytes() + size_of_val(&indexes[..]) + encoded.bytes() + finality.bytes.len();
        (Self { positions, indexes, encoded, finality: finality.clone() }, bytes)
    }
}

impl Entries {
    /// With the memory that they take.
    fn of(listed: &[Listed], tree: MerkleTree) -> (Self, usize) {
        let capacity =
            listed.iter().map(|its| its.submission.len() + length(&(its.index, its.outcomes))).sum();
        let encoded = Slices::of(listed, capacity, |bytes, entry| {
            bytes.extend_from_slice(&entry.submission);
            borsh::to_writer(bytes, &(entry.index, entry.outcomes))
        });
        let bytes = encoded.bytes() + 2 * listed.len() * size_of::<Digest>();
        (Self { encoded, tree }, bytes)
    }
}

impl CachedBlock {
    pub fn finality(&self) -> &Arc<EncodedFinality> {
        &self.outcomes.finality
    }

    /// As [`Positions::candidate`].
    pub fn candidate(&self, scope: Scope, lookup: &Lookup) -> Option<usize> {
        self.outcomes.positions.candidate(scope, lookup)
    }

    /// That of the entry which has the line with this `index`. It needs a block that was asked for with proofs.
    pub fn position_of(&self, index: u32) -> Option<usize> {
        let (_lines, firsts) = self.outcomes.indexes.split_last()?;
        let position = firsts.partition_point(|first| *first <= index).checked_sub(1)?;
        let entry = self.entry(position);
        (((index - entry.index) as usize) < entry.submission.content.lines().count()).then_some(position)
    }

    /// The index of an entry's first line, and its encoded outcomes.
    pub fn outcomes(&self, position: usize) -> (u32, Bytes) {
        (self.outcomes.indexes[position], Bytes::copy_from_slice(self.outcomes.encoded.get(position)))
    }

    /// Adds the entry whose first line has this `index`, if there is one.
    pub fn add_to(&self, digest: &mut OutcomesDigest, index: u32) -> Option<()> {
        let Outcomes { positions, indexes, encoded, .. } = &*self.outcomes;
        let position = indexes.binary_search(&index).ok()?;
        let id = encode(&positions.id_at(position)?);
        digest.add(&id, indexes[position + 1] - index, encoded.get(position));
        Some(())
    }

    /// This and [`Self::prove`] need a block that was asked for with proofs.
    pub fn entry(&self, position: usize) -> Entry {
        borsh::from_slice(self.entries().encoded.get(position)).expect("this cache has encoded it")
    }

    pub fn prove(&self, position: usize) -> Proof {
        let (entry, path) = (self.entries().encoded.get(position), self.entries().tree.path(position as u32));
        let inclusion = [&encode(&(self.height, position as u32)), entry, &encode(&path)].concat();
        Proof { height: self.height, inclusion: inclusion.into(), finality: self.finality().clone() }
    }

    fn entries(&self) -> &Entries {
        self.entries.as_ref().expect("the block was asked for with proofs")
    }
}

impl Turn<'_> {
    /// If the block must be loaded, so are some of those that the caller wants `next`. That saves a switch of threads for each.
    pub async fn block(
        &self,
        height: Height,
        with_proofs: bool,
        next: &[Height],
    ) -> Result<CachedBlock, Refusal> {
        if let Some(block) = self.context.blocks.get(height, with_proofs) {
            return Ok(block);
        }
        let next = next.to_vec();
        let load = move |context: &Context| {
            let (began, load) = (Instant::now(), |height| context.blocks.load(context, height, with_proofs));
            let block = load(height)?;
            next.iter()
                .take_while(|_| began.elapsed() < LOADING_AHEAD_MAX)
                .for_each(|height| drop(load(*height)));
            Ok(block)
        };
        self.read(Source::Lookup, load).await
    }
}

impl BlockCache {
    pub fn clear(&self) {
        let _outcomes = std::mem::take(&mut *self.outcomes.lock());
        let _entries = std::mem::take(&mut *self.entries.lock());
    }

    fn get(&self, height: Height, with_proofs: bool) -> Option<CachedBlock> {
        let outcomes = self.outcomes.lock().get(height)?;
        let entries = if with_proofs { Some(self.entries.lock().get(height)?) } else { None };
        Some(CachedBlock { height, outcomes, entries })
    }

    /// The blocks of one proposal are read together, so all are kept.
    fn load(&self, context: &Context, height: Height, with_proofs: bool) -> Result<CachedBlock, Refusal> {
        let _loading = self.loading[height.0 as usize % LOADING_LOCKS].lock();
        if let Some(block) = self.get(height, with_proofs) {
            return Ok(block);
        }
        let (step, finality) = step_at(context, height)?;
        // Only a step from the disk lacks its trees.
        let blocks = LazyCell::new(|| step.blocks());
        let tree =
            |part: usize| step.execution.trees.get(part).cloned().unwrap_or_else(|| blocks[part].tree());
        let keep = |(part, (height, listed, positions)): (_, (_, Vec<Listed>, _))| CachedBlock {
            height,
            outcomes: Shelf::keep(&self.outcomes, height, || Outcomes::of(&listed, positions, &finality)),
            entries: with_proofs
                .then(|| Shelf::keep(&self.entries, height, || Entries::of(&listed, tree(part)))),
        };
        let kept: Vec<_> = list(&step).enumerate().map(keep).collect();
        kept.into_iter().find(|block| block.height == height).ok_or_else(|| at_odds(height))
    }
}

pub async fn sweep_cache(context: Arc<Context>) {
    loop {
        tokio::time::sleep(CACHE_IDLE_MAX / 5).await;
        let now = Instant::now();
        context.rows.sweep(now);
        let _outcomes = context.blocks.outcomes.lock().take_idle(now);
        let _entries = context.blocks.entries.lock().take_idle(now);
    }
}

/// What leaves it is returned, so that it is freed once the lock is.
pub(super) struct Shelf<T, const BYTES_MAX: usize> {
    slots: BTreeMap<Height, Slot<T>>,
    bytes: usize,
}

pub(super) struct Slot<T> {
    item: Arc<T>,
    bytes: usize,
    used_at: Instant,
}

impl<T, const BYTES_MAX: usize> Default for Shelf<T, BYTES_MAX> {
    fn default() -> Self {
        Self { slots: BTreeMap::new(), bytes: 0 }
    }
}

impl<T, const BYTES_MAX: usize> Shelf<T, BYTES_MAX> {
    pub fn get(&mut self, height: Height) -> Option<Arc<T>> {
        let slot = self.slots.get_mut(&height)?;
        slot.used_at = Instant::now();
        Some(slot.item.clone())
    }

    fn keep(shelf: &Mutex<Self>, height: Height, make: impl FnOnce() -> (T, usize)) -> Arc<T> {
        let kept = shelf.lock().get(height);
        kept.unwrap_or_else(|| {
            let (item, bytes) = make();
            let item = Arc::new(item);
            let _gone =
                shelf.lock().insert(height, item.clone(), bytes + size_of::<T>() + SLOT_OVERHEAD_BYTES);
            item
        })
    }

    pub fn insert(&mut self, height: Height, item: Arc<T>, bytes: usize) -> Vec<Slot<T>> {
        let mut gone =
            Vec::from_iter(self.slots.insert(height, Slot { item, bytes, used_at: Instant::now() }));
        self.bytes = self.bytes + bytes - gone.first().map_or(0, |replaced| replaced.bytes);
        while self.bytes > BYTES_MAX {
            let (_, lowest) = self.slots.pop_first().expect("some slot holds those bytes");
            self.bytes -= lowest.bytes;
            gone.push(lowest);
        }
        gone
    }

    pub fn take_idle(&mut self, now: Instant) -> Vec<Slot<T>> {
        let idle = self.slots.extract_if(.., |_, slot| slot.used_at + CACHE_IDLE_MAX < now);
        idle.map(|(_, slot)| slot).inspect(|slot| self.bytes -= slot.bytes).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_manual_counts_all_that_clients_and_peers_can_fill_beyond_the_buffer_cap() {
        let manual = include_str!("../../../../../docs/operations/running.md");
        for bytes in [
            CACHED_OUTCOMES_BYTES_MAX + CACHED_ENTRIES_BYTES_MAX,
            crate::limits::PROXY_REPLIES_BYTES_MAX,
            crate::limits::CACHED_ROWS_BYTES_MAX,
        ] {
            assert!(manual.contains(&format!("| {} MiB", bytes >> 20)));
        }
    }

    #[test]
    fn a_full_shelf_keeps_its_highest_blocks_and_an_idle_one_keeps_none() {
        let mut shelf = Shelf::<(), 100>::default();
        for height in [7, 9, 9, 8, 1, 2] {
            shelf.insert(Height(height), Arc::new(()), 40);
        }
        assert_eq!(
            (Vec::from_iter(shelf.slots.keys().map(|height| height.0)), shelf.bytes),
            (vec![8, 9], 80)
        );
        assert!(shelf.take_idle(shelf.slots[&Height(9)].used_at).is_empty());
        assert_eq!((shelf.take_idle(Instant::now() + 2 * CACHE_IDLE_MAX).len(), shelf.bytes), (2, 0));
    }
}
