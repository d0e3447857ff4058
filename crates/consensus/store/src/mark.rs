//! The mark file, which lies outside the data folder and says how far the log must reach.
//!
//! It has two slots. An update writes and syncs one and then copies it to the other, which the next update
//! starts with. So one slot is always durable, and one spoilt byte loses nothing.
//!
//! Those syncs stay off the commit path, so the slots lag the log. The log therefore notes each of its own syncs in
//! a third slot, without waiting for the disk. That note outlasts the process, though not a loss of power.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Mark, NetworkId, ValidatorId, encode};

use crate::{Disk, File, Preamble, StoreError};

pub const MARK_FILE: &str = "mark";
const SLOT_BYTES: usize = 4096;
const NOTE_SLOT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Marked {
    /// How many starts have found that the disk may have forgotten a vote. A checkpoint with a lower count
    /// was written in ignorance of the last of them.
    pub lapses: u64,
    pub mark: Mark,
    pub token: u64,
}

/// What a start finds in the file.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    pub marked: Marked,
    /// The validator that last started with it. A file that is new, or from before release 0.6.0, names none.
    pub owner: Option<ValidatorId>,
    /// Which of the first two slots is the newer sound one.
    newest: usize,
}

pub(crate) struct MarkFile {
    file: Box<dyn File>,
    network: NetworkId,
    owner: Option<ValidatorId>,
    marked: Marked,
    /// The slot that is safe to overwrite.
    spare: usize,
}

/// The log's hold on the third slot.
pub(crate) struct MarkNote {
    file: Box<dyn File>,
    network: NetworkId,
    pub marked: Marked,
}

pub(crate) fn read(disk: &dyn Disk, network: &NetworkId) -> Result<Option<Found>, StoreError> {
    let Some(file) = open_unless_damaged(disk)? else { return Ok(None) };
    let of = |slot| read_slot(&*file, network, slot).map(|found| found.map(|found| (found, slot)));
    let Some(((marked, owner), newest)) = of(0)?.max(of(1)?) else { return Ok(None) };
    // A note from before the last lapse, or from before the file was made anew, says nothing.
    let noted = read_slot(&*file, network, NOTE_SLOT)?.map(|(noted, _)| noted);
    let noted = noted.filter(|noted| (noted.lapses, noted.token) == (marked.lapses, marked.token));
    Ok(Some(Found { marked: noted.map_or(marked, |noted| noted.max(marked)), owner, newest }))
}

fn open_unless_damaged(disk: &dyn Disk) -> Result<Option<Box<dyn File>>, StoreError> {
    disk.open(MARK_FILE).or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })
}

fn open_or_create(disk: &dyn Disk) -> Result<Box<dyn File>, StoreError> {
    disk.open(MARK_FILE)?.map_or_else(|| disk.create(MARK_FILE), Ok)
}

/// A mark and its owner.
type Slot = (Marked, Option<ValidatorId>);

fn read_slot(file: &dyn File, network: &NetworkId, slot: usize) -> Result<Option<Slot>, StoreError> {
    let bytes = match file.read((slot * SLOT_BYTES) as u64, SLOT_BYTES) {
        Err(StoreError::Damaged { .. }) => return Ok(None),
        bytes => bytes?,
    };
    let is_known = Preamble::check(&bytes, network, MARK_FILE)?;
    let rest = &mut bytes.get(Preamble::BYTES..).filter(|_| is_known).unwrap_or_default();
    Ok(take_checked(rest).map(|marked| (marked, take_checked(rest).flatten())))
}

fn take_checked<T: BorshSerialize + BorshDeserialize>(bytes: &mut &[u8]) -> Option<T> {
    let (value, checksum) = <(T, u32)>::deserialize(bytes).ok()?;
    (checksum == crc32fast::hash(&encode(&value))).then_some(value)
}

fn checked(value: impl BorshSerialize) -> Vec<u8> {
    encode(&(&value, crc32fast::hash(&encode(&value))))
}

fn write_slot(
    file: &dyn File,
    network: &NetworkId,
    slot: usize,
    (marked, owner): Slot,
) -> Result<(), StoreError> {
    let bytes = [Preamble::encode(network), checked(marked), checked(owner)].concat();
    file.write((slot * SLOT_BYTES) as u64, &bytes)
}

impl MarkNote {
    /// The log must be durable as far as `mark`.
    pub fn raise(&mut self, mark: Mark) -> Result<(), StoreError> {
        if mark <= self.marked.mark {
            return Ok(());
        }
        self.marked.mark = mark;
        write_slot(&*self.file, &self.network, NOTE_SLOT, (self.marked, None))
    }
}

impl MarkFile {
    /// Makes the file say `marked`, durably, whatever it held.
    pub fn open(
        disk: &dyn Disk,
        network: &NetworkId,
        marked: Marked,
        owner: Option<ValidatorId>,
    ) -> Result<Self, StoreError> {
        let spare = read(disk, network)?.map_or(0, |found| 1 - found.newest);
        let create = || disk.remove(MARK_FILE).and_then(|()| disk.create(MARK_FILE));
        let file = open_unless_damaged(disk)?.map_or_else(create, Ok)?;
        // A killed process may have left the newest slot unsynced.
        file.sync()?;
        let mut this = Self { file, network: *network, owner, marked, spare };
        this.write()?;
        disk.sync()?;
        Ok(this)
    }

    pub fn note(&self, disk: &dyn Disk) -> Result<MarkNote, StoreError> {
        Ok(MarkNote { file: open_or_create(disk)?, network: self.network, marked: self.marked })
    }

    pub fn raise(&mut self, mark: Mark) -> Result<(), StoreError> {
        if mark <= self.marked.mark {
            return Ok(());
        }
        self.marked.mark = mark;
        self.write()
    }

    fn write(&mut self) -> Result<(), StoreError> {
        write_slot(&*self.file, &self.network, self.spare, (self.marked, self.owner))?;
        self.file.sync()?;
        self.spare = 1 - self.spare;
        write_slot(&*self.file, &self.network, self.spare, (self.marked, self.owner))
    }
}
