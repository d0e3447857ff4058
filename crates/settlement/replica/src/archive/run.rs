//! A run: the index of a range of pages. It is a sorted file, with a filter for its appendix.

use std::ops::Range;
use std::sync::Arc;

use switchyard_store::{Disk, StoreError};
use switchyard_types::{Digest, NetworkId};

use super::filter::Filter;
use super::{Archive, PAGES_FILE};
use crate::sorted::{Entries, Label, Sorted, SortedWriter};

pub(super) const ENTRY_BYTES: usize = 12;

/// The salted hash of a name's key, and the page that holds the name.
pub(super) type Entry = [u8; ENTRY_BYTES];

pub(super) fn entry(hash: u64, page: u32) -> Entry {
    let [_, _, _, _, entry @ ..] = (u128::from(hash) << 32 | u128::from(page)).to_be_bytes();
    entry
}

pub(super) fn hash_of(&[hash @ .., _, _, _, _]: &Entry) -> u64 {
    u64::from_be_bytes(hash)
}

pub(super) fn page_of(&[.., a, b, c, d]: &Entry) -> u64 {
    u32::from_be_bytes([a, b, c, d]).into()
}

pub(super) struct Run {
    pub pages: Range<u64>,
    /// Its anchor is the digest of the last page.
    pub file: Arc<Sorted<ENTRY_BYTES>>,
    pub filter: Filter,
}

impl Run {
    /// `book` is the name of the file that holds the pages.
    pub fn name(pages: &Range<u64>) -> String {
        format!("{:010}-{:010}.{PAGES_FILE}-index", pages.start, pages.end)
    }

    /// The ranges that have a file, by their start, and the longest first among those with one start.
    pub fn list(disk: &dyn Disk) -> Result<Vec<Range<u64>>, StoreError> {
        let range = |name: &String| {
            let (start, end) = name.strip_suffix(&format!(".{PAGES_FILE}-index"))?.split_once('-')?;
            Some(start.parse().ok()?..end.parse().ok()?)
        };
        let mut ranges: Vec<Range<u64>> = disk.list()?.iter().filter_map(range).collect();
        ranges.sort_by_key(|range| (range.start, std::cmp::Reverse(range.end)));
        Ok(ranges)
    }

    pub fn open(disk: &Arc<dyn Disk>, network: &NetworkId, pages: Range<u64>) -> Result<Self, StoreError> {
        let file = Arc::new(Sorted::open(disk, network, &Self::name(&pages))?);
        Ok(Self { pages, filter: Filter::new(file.appendix()?, file.count()), file })
    }
}

pub(super) struct RunWriter {
    pub pages: Range<u64>,
    pub file: SortedWriter<ENTRY_BYTES, Filter>,
}

impl RunWriter {
    /// `anchor` is the digest of the last of the `pages`. There are `count` `entries`, and they ascend.
    pub fn new(
        Archive { disk, network, salt, .. }: &Archive,
        (pages, anchor): (Range<u64>, Digest),
        count: u64,
        entries: Entries<ENTRY_BYTES>,
    ) -> Result<Self, StoreError> {
        let (name, label) = (Run::name(&pages), Label { anchor, salt: *salt });
        Ok(Self {
            pages,
            file: SortedWriter::new((disk, network), name, label, entries, Filter::empty(count))?,
        })
    }

    /// Once a step has said that the file is whole.
    pub fn into_run(self) -> Run {
        Run { pages: self.pages, file: Arc::new(self.file.file), filter: self.file.appendix }
    }
}
