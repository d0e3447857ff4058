//! One file of the index: for a stretch of blocks, which of them touch which account.
//!
//! It holds pages of sorted marks, and before them a page of each of those pages' last marks, so a look-up reads
//! two pages. Each page ends with a checksum. Nothing is synced: a file that fails a check is made again.

use switchyard_store::{Disk, StoreError};
use switchyard_types::*;

const SUFFIX: &str = ".activity";
const MARK_BYTES: usize = 6;
const PAGE_MARKS: usize = 1200;
const PAGE_BYTES: usize = PAGE_MARKS * MARK_BYTES + 4;
pub(super) const MARKS_MAX: usize = PAGE_MARKS * PAGE_MARKS;
pub(super) const BLOCKS_MAX: u64 = 1 << 16;

/// An account, and then a block's place in its run, in big-endian bytes so that they sort in that order.
pub(super) type Mark = [u8; MARK_BYTES];
/// Fills the last page. No account has this number.
const PADDING: Mark = [u8::MAX; MARK_BYTES];

/// The blocks from `first` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Run {
    pub first: Height,
    pub end: Height,
}

impl Run {
    pub fn from_name(name: &str) -> Option<Self> {
        let (first, end) = name.strip_suffix(SUFFIX)?.split_once('-')?;
        Some(Self { first: first.parse().ok()?, end: end.parse().ok()? })
    }

    pub fn name(self) -> String {
        format!("{:020}-{:020}{SUFFIX}", self.first.0, self.end.0)
    }

    pub fn holds(self, height: Height) -> bool {
        (self.first..self.end).contains(&height)
    }

    pub fn mark(self, account: AccountId, height: Height) -> Mark {
        let ([a, b, c, d], [e, f]) =
            (account.0.to_be_bytes(), ((height.0 - self.first.0) as u16).to_be_bytes());
        [a, b, c, d, e, f]
    }

    /// The block of `found`, the first mark from `wanted` on, if that is the same account's. Otherwise the run's end.
    pub fn height_of(self, wanted: Mark, found: Option<&Mark>) -> Height {
        let place = found
            .filter(|found| found[..4] == wanted[..4])
            .map(|mark| u16::from_be_bytes([mark[4], mark[5]]));
        place.map_or(self.end, |place| Height(self.first.0 + u64::from(place)).min(self.end))
    }

    pub fn write(self, disk: &dyn Disk, mut marks: Vec<Mark>) -> Result<(), StoreError> {
        marks.sort_unstable_by_key(|&[a, b, c, d, e, f]| u64::from_be_bytes([0, 0, a, b, c, d, e, f]));
        marks.dedup();
        let lasts: Vec<_> = marks.chunks(PAGE_MARKS).map(|page| page[page.len() - 1]).collect();
        let mut bytes = Vec::with_capacity((1 + lasts.len()) * PAGE_BYTES);
        for (number, page) in std::iter::once(&lasts[..]).chain(marks.chunks(PAGE_MARKS)).enumerate() {
            let start = bytes.len();
            bytes.extend(page.as_flattened());
            bytes.resize(start + PAGE_MARKS * MARK_BYTES, PADDING[0]);
            bytes.extend(self.checksum(number, &bytes[start..]));
        }
        disk.remove(&self.name())?;
        disk.create(&self.name())?.write(0, &bytes)
    }

    /// The first block of this run, from `height` on, that touches `account`, or else the run's end.
    pub fn find(self, disk: &dyn Disk, account: AccountId, height: Height) -> Result<Height, StoreError> {
        let damaged = |offset| StoreError::Damaged { file: self.name(), offset };
        let file = disk.open(&self.name())?.ok_or_else(|| damaged(0))?;
        let page = |number: usize| {
            let offset = (number * PAGE_BYTES) as u64;
            let bytes = file.read(offset, PAGE_BYTES)?;
            let sound = bytes.split_last_chunk().filter(|(marks, sum)| **sum == self.checksum(number, marks));
            let marks = sound.ok_or_else(|| damaged(offset))?.0.as_chunks().0;
            Ok::<Vec<Mark>, StoreError>(marks[..marks.partition_point(|mark| *mark < PADDING)].to_vec())
        };
        let (wanted, lasts) = (self.mark(account, height), page(0)?);
        let number = lasts.partition_point(|last| *last < wanted);
        let marks = if number < lasts.len() { page(1 + number)? } else { Vec::new() };
        Ok(self.height_of(wanted, marks.get(marks.partition_point(|mark| *mark < wanted))))
    }

    fn checksum(self, page: usize, marks: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&encode(&(self.first, self.end, page as u64)));
        hasher.update(marks);
        hasher.finalize().to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use switchyard_store::MemoryDisk;

    use super::*;

    #[test]
    fn every_mark_is_found_in_a_file_of_many_pages() {
        let (disk, run) = (MemoryDisk::new(), Run { first: Height(100), end: Height(1_100) });
        let touches = |account: u32, height: u64| (u64::from(account) + height).is_multiple_of(3);
        let pairs = (100..1_100).flat_map(|height| (1..20).map(move |account| (account, height)));
        let marks = pairs.filter(|(a, h)| touches(*a, *h)).map(|(a, h)| run.mark(AccountId(a), Height(h)));
        run.write(&disk, marks.collect()).unwrap();
        for (account, height) in (0..21).flat_map(|account| (100..1_100).map(move |height| (account, height)))
        {
            let next = (height..1_100).find(|later| (1..20).contains(&account) && touches(account, *later));
            assert_eq!(
                run.find(&disk, AccountId(account), Height(height)).unwrap(),
                next.map_or(run.end, Height)
            );
        }
    }
}
