//! A run: the index of a range of pages, in a file that never changes.
//!
//! Its entries ascend by hash, and lie in buckets of one slot each. A hash's share of the whole range says
//! which bucket is its home, so a look-up is one read. Buckets are three quarters
//! full on average, and the rare one that overflows goes on in the next.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_store::{Disk, StoreError};
use switchyard_types::NetworkId;

use super::Archive;
use super::filter::Filter;
use super::slots::{SLOT_HEAD_BYTES, Slots};

const SLOT_BYTES: usize = 2 << 10;
const ENTRY_BYTES: usize = 12;
const BUCKET_ENTRIES_MAX: usize = (SLOT_BYTES - SLOT_HEAD_BYTES - size_of::<u32>()) / ENTRY_BYTES;

/// The salted hash of a name's key, and the page that holds the name.
pub(super) type Entry = (u64, u32);
pub(super) type Entries = Box<dyn Iterator<Item = Result<Entry, StoreError>> + Send>;

/// The first slot's value. The buckets follow.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Shape {
    pub salt: u64,
    pub entries: u64,
}

impl Shape {
    fn home(&self, hash: u64) -> u64 {
        let buckets = self.entries.div_ceil(BUCKET_ENTRIES_MAX as u64 * 3 / 4);
        ((u128::from(hash) * u128::from(buckets)) >> 64) as u64
    }
}

pub(super) struct Run {
    pub pages: Range<u64>,
    pub shape: Shape,
    slots: Slots,
    filter: Option<Filter>,
}

fn entries_in(bucket: &[u8]) -> impl Iterator<Item = Entry> {
    bucket
        .as_chunks::<ENTRY_BYTES>()
        .0
        .iter()
        .map(|&[hash @ .., a, b, c, d]| (u64::from_le_bytes(hash), u32::from_le_bytes([a, b, c, d])))
}

impl Run {
    /// `book` is the name of the file that holds the pages.
    pub fn name(book: &str, pages: &Range<u64>) -> String {
        format!("{:010}-{:010}.{book}-index", pages.start, pages.end)
    }

    /// The ranges that have a file, by their start, and the longest first among those with one start.
    pub fn list(disk: &dyn Disk, book: &str) -> Result<Vec<Range<u64>>, StoreError> {
        let range = |name: &String| {
            let (start, end) = name.strip_suffix(&format!(".{book}-index"))?.split_once('-')?;
            Some(start.parse().ok()?..end.parse().ok()?)
        };
        let mut ranges: Vec<Range<u64>> = disk.list()?.iter().filter_map(range).collect();
        ranges.sort_by_key(|range| (range.start, std::cmp::Reverse(range.end)));
        Ok(ranges)
    }

    pub fn open(
        disk: &Arc<dyn Disk>,
        network: &NetworkId,
        book: &str,
        pages: Range<u64>,
    ) -> Result<Self, StoreError> {
        let slots = Slots::open(disk, &Self::name(book, &pages), network, SLOT_BYTES)?;
        let run = Arc::new(Self { pages, shape: slots.read(0)?, slots, filter: None });
        let mut filter = Filter::for_run_of(run.shape.entries);
        if let Some(filter) = &mut filter {
            run.clone().entries().try_for_each(|entry| entry.map(|(hash, _)| filter.add(hash)))?;
        }
        Ok(Self { filter, ..Arc::into_inner(run).expect("its entries have been read") })
    }

    fn bucket(&self, number: u64) -> Result<Vec<u8>, StoreError> {
        self.slots.read(1 + number)
    }

    /// Adds the pages that hold a key with this `hash` to `found`.
    pub fn find(&self, hash: u64, found: &mut Vec<u32>) -> Result<(), StoreError> {
        if self.filter.as_ref().is_some_and(|filter| filter.rules_out(hash)) {
            return Ok(());
        }
        for number in self.shape.home(hash).. {
            let bucket = self.bucket(number)?;
            found.extend(entries_in(&bucket).filter(|entry| entry.0 == hash).map(|entry| entry.1));
            if bucket.len() < BUCKET_ENTRIES_MAX * ENTRY_BYTES {
                break;
            }
        }
        Ok(())
    }

    pub fn entries(self: Arc<Self>) -> Entries {
        let count = self.shape.entries as usize;
        let bucket = move |number| match self.bucket(number) {
            Ok(bucket) => entries_in(&bucket).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        };
        Box::new((0..).flat_map(bucket).take(count))
    }
}

/// Writes a run under a draft's name, some buckets at a time.
pub(super) struct RunWriter {
    pub run: Run,
    entries: std::iter::Peekable<Entries>,
    next_bucket: u64,
    name: String,
}

impl RunWriter {
    /// `entries` ascend, and `shape` counts them.
    pub fn new(
        Archive { disk, network, book, .. }: &Archive,
        pages: Range<u64>,
        shape: Shape,
        entries: Entries,
    ) -> Result<Self, StoreError> {
        let name = Run::name(book, &pages);
        let slots = Slots::open(disk, &draft_name(&name), network, SLOT_BYTES)?;
        slots.write(0, &shape)?;
        let run = Run { pages, shape, slots, filter: Filter::for_run_of(shape.entries) };
        Ok(Self { run, entries: entries.peekable(), next_bucket: 0, name })
    }

    /// Writes up to so many `buckets` durably. True once the run is whole and has its real name.
    pub fn write(&mut self, disk: &dyn Disk, buckets: u64) -> Result<bool, StoreError> {
        let Run { shape, slots, filter, .. } = &mut self.run;
        for number in self.next_bucket..self.next_bucket + buckets {
            let is_due =
                |entry: &Result<Entry, _>| !entry.as_ref().is_ok_and(|its| shape.home(its.0) > number);
            let mut bucket = Vec::with_capacity(SLOT_BYTES);
            for entry in std::iter::from_fn(|| self.entries.next_if(is_due)).take(BUCKET_ENTRIES_MAX) {
                let entry = entry?;
                filter.iter_mut().for_each(|filter| filter.add(entry.0));
                entry.serialize(&mut bucket).expect("writing to memory cannot fail");
            }
            slots.write(1 + number, &bucket)?;
            // The last bucket has room, so that every look-up ends.
            if number >= shape.home(u64::MAX) && bucket.len() < BUCKET_ENTRIES_MAX * ENTRY_BYTES {
                slots.sync()?;
                disk.rename(&draft_name(&self.name), &self.name)?;
                return disk.sync().map(|()| true);
            }
        }
        self.next_bucket += buckets;
        slots.sync().map(|()| false)
    }
}

fn draft_name(name: &str) -> String {
    format!("{name}.draft")
}

/// Two ascending sequences as one. An error comes as soon as it is met.
pub(super) fn merge(left: Entries, right: Entries) -> Entries {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    Box::new(std::iter::from_fn(move || match (left.peek(), right.peek()) {
        (None, _) | (_, Some(Err(_))) => right.next(),
        (Some(Ok(first)), Some(Ok(second))) if second < first => right.next(),
        _ => left.next(),
    }))
}
