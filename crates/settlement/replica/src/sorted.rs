//! A file of ascending entries of one size, which never changes. Both indexes are made of such files.
//!
//! After the head come the entries, an appendix for the owner's use, and each slot's last entry. Those stay in
//! memory while the file is open, so a look-up reads one slot.

use std::iter::Peekable;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_store::{Disk, StoreError};
use switchyard_types::{Digest, NetworkId};

use crate::slots::{SLOT_HEAD_BYTES, Slots};

const SLOT_BYTES: usize = 4 << 10;
const ROOM_BYTES: usize = SLOT_BYTES - SLOT_HEAD_BYTES - size_of::<u32>();
/// What a writer syncs at once, 512 KiB, so that the log's syncs never queue behind much.
const SLOTS_PER_STEP: usize = 128;

pub(crate) type Entries<const N: usize> = Box<dyn Iterator<Item = Result<[u8; N], StoreError>> + Send>;

/// What the owner makes a file of.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Label {
    /// Stands for what is indexed, so that the file cannot pass for the index of another chain.
    pub anchor: Digest,
    pub salt: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    label: Label,
    entries: u64,
    appendix_bytes: u64,
}

pub(crate) struct Sorted<const N: usize> {
    slots: Slots,
    head: Head,
    lasts: Vec<[u8; N]>,
}

impl<const N: usize> Sorted<N> {
    pub fn open(disk: &Arc<dyn Disk>, network: &NetworkId, name: &str) -> Result<Self, StoreError> {
        let slots = Slots::open(disk, name, network, SLOT_BYTES)?;
        let mut file = Self { head: slots.read(0)?, slots, lasts: Vec::new() };
        let first = 1 + file.entry_slots() + file.head.appendix_bytes.div_ceil(ROOM_BYTES as u64);
        file.lasts = file.bytes(first, file.entry_slots() * N as u64)?.as_chunks().0.to_vec();
        Ok(file)
    }

    pub fn label(&self) -> Label {
        self.head.label
    }

    pub fn count(&self) -> u64 {
        self.head.entries
    }

    fn entry_slots(&self) -> u64 {
        self.head.entries.div_ceil((ROOM_BYTES / N) as u64)
    }

    fn bytes(&self, first_slot: u64, length: u64) -> Result<Vec<u8>, StoreError> {
        let mut bytes = Vec::with_capacity(length as usize);
        for number in first_slot..first_slot + length.div_ceil(ROOM_BYTES as u64) {
            bytes.extend(self.slots.read::<Vec<u8>>(number)?);
        }
        Ok(bytes)
    }

    pub fn appendix(&self) -> Result<Vec<u8>, StoreError> {
        self.bytes(1 + self.entry_slots(), self.head.appendix_bytes)
    }

    fn place_of(&self, least: &[u8; N]) -> usize {
        self.lasts.partition_point(|last| last < least)
    }

    fn entries_at(&self, place: usize) -> Vec<Result<[u8; N], StoreError>> {
        match self.slots.read::<Vec<u8>>(1 + place as u64) {
            Ok(bytes) => bytes.as_chunks().0.iter().copied().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        }
    }

    /// Has the disk begin the read that [`Self::between`] will make.
    pub fn prefetch(&self, least: &[u8; N]) {
        self.slots.prefetch(1 + self.place_of(least) as u64);
    }

    /// The entries from `least` to `greatest`. It reads slots as they are needed.
    pub fn between(
        &self,
        least: [u8; N],
        greatest: [u8; N],
    ) -> impl Iterator<Item = Result<[u8; N], StoreError>> {
        let end = self.lasts.len().min(self.place_of(&greatest) + 1);
        let near = (self.place_of(&least)..end).flat_map(|place| self.entries_at(place));
        near.filter(move |entry| !entry.as_ref().is_ok_and(|entry| *entry < least || *entry > greatest))
    }

    pub fn all(self: Arc<Self>) -> Entries<N> {
        Box::new((0..self.lasts.len()).flat_map(move |place| self.entries_at(place)))
    }
}

/// Sees every entry of a new file, and then gives the file's appendix.
pub(crate) trait Appendix<const N: usize> {
    fn note(&mut self, entry: &[u8; N]);
    fn bytes(&self) -> &[u8];
}

impl<const N: usize> Appendix<N> for () {
    fn note(&mut self, _: &[u8; N]) {}

    fn bytes(&self) -> &[u8] {
        &[]
    }
}

/// Writes a file under a draft's name, a step at a time.
pub(crate) struct SortedWriter<const N: usize, A> {
    pub file: Sorted<N>,
    pub appendix: A,
    name: String,
    entries: Peekable<Entries<N>>,
    next_slot: u64,
}

impl<const N: usize, A: Appendix<N>> SortedWriter<N, A> {
    pub fn new(
        (disk, network): (&Arc<dyn Disk>, &NetworkId),
        name: String,
        label: Label,
        entries: Entries<N>,
        appendix: A,
    ) -> Result<Self, StoreError> {
        let slots = Slots::draft(disk, &name, network, SLOT_BYTES)?;
        let file = Sorted { slots, head: Head { label, entries: 0, appendix_bytes: 0 }, lasts: Vec::new() };
        Ok(Self { file, appendix, name, entries: entries.peekable(), next_slot: 1 })
    }

    /// True once the file is whole, durable and under its real name.
    pub fn step(&mut self) -> Result<bool, StoreError> {
        for _ in 0..SLOTS_PER_STEP {
            let bytes = self.next_bytes()?;
            if bytes.is_empty() {
                return self.finish().map(|()| true);
            }
            self.file.slots.write(self.next_slot, &bytes)?;
            self.next_slot += 1;
        }
        self.file.slots.sync().map(|()| false)
    }

    /// The next slot of entries, or else of the appendix.
    fn next_bytes(&mut self) -> Result<Vec<u8>, StoreError> {
        let Sorted { head, lasts, .. } = &mut self.file;
        if self.entries.peek().is_none() {
            let rest = &self.appendix.bytes()[head.appendix_bytes as usize..];
            let bytes = rest[..rest.len().min(ROOM_BYTES)].to_vec();
            head.appendix_bytes += bytes.len() as u64;
            return Ok(bytes);
        }
        let entries: Vec<_> = self.entries.by_ref().take(ROOM_BYTES / N).collect::<Result<_, _>>()?;
        entries.iter().for_each(|entry| self.appendix.note(entry));
        head.entries += entries.len() as u64;
        lasts.extend(entries.last());
        Ok(entries.into_flattened())
    }

    fn finish(&mut self) -> Result<(), StoreError> {
        let Sorted { slots, head, lasts } = &mut self.file;
        for (number, bytes) in (self.next_slot..).zip(lasts.as_flattened().chunks(ROOM_BYTES)) {
            slots.write(number, &bytes)?;
        }
        slots.write(0, head)?;
        slots.publish(&self.name)
    }
}

/// Two ascending sequences as one. An error comes as soon as it is met.
pub(crate) fn merge<const N: usize>(left: Entries<N>, right: Entries<N>) -> Entries<N> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    Box::new(std::iter::from_fn(move || match (left.peek(), right.peek()) {
        (None, _) | (_, Some(Err(_))) => right.next(),
        (Some(Ok(first)), Some(Ok(second))) if second < first => right.next(),
        _ => left.next(),
    }))
}

#[cfg(test)]
mod tests {
    use switchyard_store::MemoryDisk;

    use super::*;

    impl Appendix<4> for Vec<u8> {
        fn note(&mut self, entry: &[u8; 4]) {
            self.push(entry[3]);
        }

        fn bytes(&self) -> &[u8] {
            self
        }
    }

    #[test]
    fn every_range_is_found_in_a_file_of_any_length() {
        let (label, network) = (Label { anchor: Digest([1; 32]), salt: 2 }, Digest::ZERO);
        for count in [0, 1, 1021, 1022, 200_000] {
            let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
            let entries = Box::new((0..count).map(|number: u32| Ok((3 * number).to_be_bytes())));
            let mut writer =
                SortedWriter::new((&disk, &network), "file".into(), label, entries, Vec::new()).unwrap();
            while !writer.step().unwrap() {}
            let file = Sorted::<4>::open(&disk, &network, "file").unwrap();
            assert_eq!((file.count(), file.appendix().unwrap()), (count.into(), writer.appendix));
            for least in (0..3100).chain(3 * count..3 * count + 2) {
                let found = file.between(u32::to_be_bytes(least), (least + 7).to_be_bytes());
                let wanted = (least..=least + 7).filter(|entry| entry % 3 == 0 && entry / 3 < count);
                assert!(
                    found.map(|entry| u32::from_be_bytes(entry.unwrap())).eq(wanted),
                    "{least} of {count}"
                );
            }
        }
    }
}
