//! Reads all that is sound in a file, whatever damage lies between.

use std::ops::Range;

use switchyard_types::{Height, Timestamp};

use crate::format::*;
use crate::frame::{FRAME_HEADER_BYTES, Frame, Place, Span};
use crate::reader::Reader;
use crate::segments::segment_name;
use crate::{Disk, Preamble, StoreError};

/// A file that cannot be read at once is read in parts of this size.
const SECTOR_BYTES: usize = 512;

/// A whole segment or patch. A missing one is empty.
pub(crate) struct Contents {
    number: u32,
    /// With zeros for what cannot be read.
    pub bytes: Vec<u8>,
    /// The end of the last part that cannot be read.
    pub unreadable: Option<Place>,
}

impl Contents {
    pub fn read(disk: &dyn Disk, number: u32) -> Result<Self, StoreError> {
        let mut this = Self { number, bytes: Vec::new(), unreadable: None };
        match this.fill(disk) {
            Err(error) if error.is_damage() => {
                Ok(Self { unreadable: Some(this.place(SECTOR_BYTES)), ..this })
            }
            result => result.map(|()| this),
        }
    }

    fn fill(&mut self, disk: &dyn Disk) -> Result<(), StoreError> {
        let Some(file) = disk.open(&segment_name(self.number))? else { return Ok(()) };
        let size = file.size()? as usize;
        match file.read(0, size) {
            Err(error) if error.is_damage() => self.bytes.reserve(size),
            whole => return whole.map(|whole| self.bytes = whole),
        }
        for start in (0..size).step_by(SECTOR_BYTES) {
            let end = size.min(start + SECTOR_BYTES);
            match file.read(start as u64, SECTOR_BYTES) {
                Err(error) if error.is_damage() => self.unreadable = Some(self.place(end)),
                part => self.bytes.extend(part?),
            }
            self.bytes.resize(end, 0);
        }
        Ok(())
    }

    fn place(&self, offset: usize) -> Place {
        Place { segment: self.number, offset: offset as u32 }
    }

    fn frame_at(&self, offset: usize) -> Option<Frame<'_>> {
        Frame::read(self.bytes.get(offset..)?, self.place(offset))
    }

    /// What stands in the first frame's place for a token. A patch's is no secret, and neither are zeros.
    pub fn token(&self) -> Option<u64> {
        Frame::token(self.bytes.get(Preamble::BYTES..)?).filter(|token| *token != 0)
    }

    /// The sound frames. After a bad one it goes on with the next that bears one of `tokens`, which an
    /// imitation inside a client's submission cannot.
    pub fn frames(&self, tokens: &[u64]) -> impl Iterator<Item = Frame<'_>> {
        let mut next = Preamble::BYTES;
        let is_marked =
            move |at: &usize| Frame::token(&self.bytes[*at..]).is_some_and(|its| tokens.contains(&its));
        std::iter::from_fn(move || {
            let later = || (next..self.bytes.len()).filter(is_marked).find_map(|at| self.frame_at(at));
            self.frame_at(next).or_else(later).inspect(|frame| next = frame.span.end().offset as usize)
        })
    }

    /// The extent of a patch, by the index at its end. It leaves out the first commit, since only the lost
    /// frame said where that began.
    pub fn extent(&self) -> Option<Extent> {
        let ends_file = |at: &usize| {
            let length = self.bytes.get(at + FRAME_HEADER_BYTES - size_of::<u32>()..at + FRAME_HEADER_BYTES);
            length == Some(&((self.bytes.len() - at) as u32).to_le_bytes())
        };
        let last = (0..self.bytes.len()).rev().filter(ends_file).find_map(|at| self.frame_at(at))?;
        let Item::Index(index) = Item::decode(last.payload)? else { return None };
        Some(Extent { from: index.first()?.reach, to: index.last()?.reach, index: last.span })
    }
}

impl Reader {
    /// Makes the index of the files with these `numbers` again, for the part of the chain that they should hold.
    /// It ends with the last commit whose frame is sound.
    pub fn salvage_index(
        &mut self,
        numbers: Range<u32>,
        Range { start: mut reach, end }: Range<Reach>,
    ) -> Result<Vec<IndexEntry>, StoreError> {
        let (mut index, mut tokens) = (Vec::new(), Vec::from_iter(self.token(numbers.end)?));
        for number in numbers {
            let contents = Contents::read(&*self.disk, number)?;
            tokens.extend(contents.token().filter(|token| !tokens.contains(token)));
            for frame in contents.frames(&tokens) {
                let Some(Item::Commit(commit)) = Item::decode(frame.payload) else { continue };
                let entry = IndexEntry { reach: Reach::of(&commit.tip), keys: commit.keys, span: frame.span };
                if entry.reach.point <= reach.point || entry.reach.point > end.point {
                    continue;
                }
                if commit.start() > reach.point {
                    index.push(self.failover(&commit, entry)?);
                }
                reach = entry.reach;
                index.push(entry);
            }
        }
        index.dedup_by_key(|entry| entry.reach.point);
        Ok(index)
    }

    /// The entry for the lost commits before `next`. It fails every read, and no search passes over it. If their
    /// height cannot be told then `next` is damaged too, and the entry stands for that as well.
    fn failover(&mut self, next: &StoredCommit, entry: IndexEntry) -> Result<IndexEntry, StoreError> {
        let blocks = next.steps.iter().map(|step| Ok(self.execution(step.execution)?.headers.len() as u64));
        let reach = match blocks.sum::<Result<u64, StoreError>>() {
            Err(error) if error.is_damage() => entry.reach,
            blocks => {
                Reach { point: next.start(), height: Height(entry.reach.height.0 - blocks?), ..entry.reach }
            }
        };
        let keys = KeyRange { earliest: Timestamp(0), latest: Timestamp(u64::MAX), has_names: true };
        Ok(IndexEntry { reach, keys, span: Span { bytes: 0, ..entry.span } })
    }
}
