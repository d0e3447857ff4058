//! The mark file, which lies outside the data folder and says how far the log must reach.
//!
//! It has two slots. An update writes and syncs one and then copies it to the other, which the next update
//! starts with. So one slot is always durable, and one spoilt byte loses nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Mark, NetworkId, encode};

use crate::{Disk, File, Preamble, StoreError};

pub(crate) const MARK_FILE: &str = "mark";
const SLOT_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Marked {
    /// How many starts have found that the disk may have forgotten a vote. A checkpoint with a lower count
    /// was written in ignorance of the last of them.
    pub lapses: u64,
    pub mark: Mark,
    pub token: u64,
}

pub(crate) struct MarkFile {
    file: Box<dyn File>,
    network: NetworkId,
    marked: Marked,
    /// The slot that is safe to overwrite.
    spare: usize,
}

/// The newest sound slot and its contents.
pub(crate) fn read(disk: &dyn Disk, network: &NetworkId) -> Result<Option<(Marked, usize)>, StoreError> {
    let Some(file) = disk.open(MARK_FILE)? else { return Ok(None) };
    let mut newest = None;
    for slot in 0..2 {
        let bytes = match file.read((slot * SLOT_BYTES) as u64, SLOT_BYTES) {
            Err(StoreError::Damaged { .. }) => continue,
            bytes => bytes?,
        };
        if Preamble::check(&bytes, network, MARK_FILE)?
            && let Ok((marked, checksum)) = <(Marked, u32)>::deserialize(&mut &bytes[Preamble::BYTES..])
            && checksum == crc32fast::hash(&encode(&marked))
        {
            newest = newest.max(Some((marked, slot)));
        }
    }
    Ok(newest)
}

impl MarkFile {
    /// Makes the file say `marked`, durably, whatever it held.
    pub fn open(disk: &dyn Disk, network: &NetworkId, marked: Marked) -> Result<Self, StoreError> {
        let spare = read(disk, network)?.map_or(0, |(_, newest)| 1 - newest);
        let file = disk.open(MARK_FILE)?.map_or_else(|| disk.create(MARK_FILE), Ok)?;
        // A killed process may have left the newest slot unsynced.
        file.sync()?;
        let mut this = Self { file, network: *network, marked, spare };
        this.write()?;
        disk.sync()?;
        Ok(this)
    }

    pub fn raise(&mut self, mark: Mark) -> Result<(), StoreError> {
        if mark <= self.marked.mark {
            return Ok(());
        }
        self.marked.mark = mark;
        self.write()
    }

    fn write(&mut self) -> Result<(), StoreError> {
        let mut slot = Preamble::encode(&self.network);
        slot.extend(encode(&(self.marked, crc32fast::hash(&encode(&self.marked)))));
        self.file.write((self.spare * SLOT_BYTES) as u64, &slot)?;
        self.file.sync()?;
        self.spare = 1 - self.spare;
        self.file.write((self.spare * SLOT_BYTES) as u64, &slot)
    }
}
