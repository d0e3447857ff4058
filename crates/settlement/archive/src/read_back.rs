//! Reads blocks back from the archive when they are due to be pruned. Doing so that late needs no record on disk, and
//! finds whatever the archive has lost in the meantime.

use switchyard_replica::Reader;
use switchyard_types::*;

use crate::{Archive, ArchiveError, Range, in_order};

/// One range is fetched while another is checked.
const AT_ONCE: usize = 2;

impl Archive {
    /// Fails unless it holds the blocks from the `first` to the one after `own` whole, and `own` is among them.
    pub fn require_past(&self, first: Height, own: &Header) -> Result<(), ArchiveError> {
        let read = |range: Result<Range, ArchiveError>| {
            let mut has_own = false;
            range?.prove(|_, block| has_own |= block.header == *own).map(|()| has_own)
        };
        let mut has_own = false;
        in_order(self.ranges(first..=own.height.next()), AT_ONCE, read, |read| {
            read.map(|its| has_own |= its)
        })?;
        has_own.then_some(()).ok_or(ArchiveError::OtherChain(own.height))
    }
}

pub struct ReadBack {
    reader: Reader,
    /// The oldest block that the replica held in the last round.
    oldest: Height,
}

impl ReadBack {
    pub fn new(reader: Reader) -> Self {
        Self { reader, oldest: Height(0) }
    }

    /// Lets the replica prune the blocks that are due, as far as the `archive` holds them whole.
    pub fn round(&mut self, archive: &Archive, goes_on: impl Fn() -> bool) -> Result<(), ArchiveError> {
        let (history, custody) = (self.reader.history(), self.reader.custody());
        let pruned = history.gaps().into_iter().rfind(|gap| gap.start.height == Height(0));
        let oldest = pruned.map_or(Height(0), |gap| gap.end.height).next();
        // Mending has brought older blocks than those that were read back.
        if oldest < std::mem::replace(&mut self.oldest, oldest) {
            custody.lock().read_back = Height(0);
        }
        let first = oldest.max(custody.lock().read_back.next());
        let last = custody.lock().due.min(archive.tip().height);
        let tip = history.tip().height;
        let read = |range: Result<Range, ArchiveError>| {
            let mut newest = None;
            range?.prove(|_, Block { header, .. }| {
                newest = (header.height <= tip).then_some(header).or(newest.take())
            })?;
            Ok::<_, ArchiveError>(newest)
        };
        in_order(archive.ranges(first..=last).take_while(|_| goes_on()), AT_ONCE, read, |newest| {
            let Some(theirs) = newest?.filter(|theirs| theirs.height >= first) else { return Ok(()) };
            // The ranges are linked by hashes, so one header stands for all before it.
            match history.header(theirs.height) {
                Ok(own) if own == theirs => custody.lock().read_back = own.height,
                Ok(own) if own.height == theirs.height => return Err(ArchiveError::OtherChain(own.height)),
                _ => {}
            }
            Ok(())
        })
    }
}
