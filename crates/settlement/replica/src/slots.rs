//! A file of numbered slots of one size, each with a value and a checksum. Slot 0 holds the preamble.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_store::{Disk, File, Preamble, StoreError};
use switchyard_types::{NetworkId, encode};

/// The checksum and the length of the value.
pub(crate) const SLOT_HEAD_BYTES: usize = 8;

pub(crate) struct Slots {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    name: String,
    /// The first write creates it.
    file: OnceLock<Box<dyn File>>,
    slot_bytes: usize,
}

fn checksum(number: u64, value: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&number.to_le_bytes());
    hasher.update(value);
    hasher.finalize()
}

/// None in place of damage. Any other error says nothing against the data, so nothing may be given up for it.
pub(crate) fn unless_damaged<T>(result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}

impl Slots {
    /// A new file, which [`Self::publish`] gives the `name`.
    pub fn draft(
        disk: &Arc<dyn Disk>,
        name: &str,
        network: &NetworkId,
        slot_bytes: usize,
    ) -> Result<Self, StoreError> {
        let name = format!("{name}.draft");
        let file = disk.draft(&name, network)?.into();
        Ok(Self { disk: disk.clone(), network: *network, name, file, slot_bytes })
    }

    pub fn publish(&mut self, name: &str) -> Result<(), StoreError> {
        self.disk.publish(self.created()?, &self.name, name)?;
        self.name = name.into();
        Ok(())
    }

    /// A damaged preamble does no harm, since each slot has its own checksum. A file that the medium cannot open counts as
    /// missing, and the first write replaces it.
    pub fn open(
        disk: &Arc<dyn Disk>,
        name: &str,
        network: &NetworkId,
        slot_bytes: usize,
    ) -> Result<Self, StoreError> {
        let file = unless_damaged(disk.open(name))?.flatten().map_or_else(OnceLock::new, OnceLock::from);
        if let Some(Ok(preamble)) = file.get().map(|file| file.read(0, Preamble::BYTES)) {
            Preamble::check(&preamble, network, name)?;
        }
        Ok(Self { disk: disk.clone(), network: *network, name: name.into(), file, slot_bytes })
    }

    fn offset(&self, number: u64) -> u64 {
        (number + 1) * self.slot_bytes as u64
    }

    pub fn prefetch(&self, number: u64) {
        self.file.get().inspect(|file| file.prefetch(self.offset(number), self.slot_bytes));
    }

    /// Removes the slots from `number` on.
    pub fn truncate(&self, number: u64) -> Result<(), StoreError> {
        self.file.get().map_or(Ok(()), |file| file.truncate(self.offset(number)))
    }

    /// How many slots the file has room for, sound or not.
    pub fn count(&self) -> Result<u64, StoreError> {
        let bytes = self.file.get().map_or(Ok(0), |file| file.size())?;
        Ok(bytes.div_ceil(self.slot_bytes as u64).saturating_sub(1))
    }

    /// A slot that was never written is damaged too.
    pub fn read<T: BorshDeserialize>(&self, number: u64) -> Result<T, StoreError> {
        let offset = self.offset(number);
        let bytes = self.file.get().map_or(Ok(Vec::new()), |file| file.read(offset, self.slot_bytes))?;
        let decode = || {
            let mut rest = &bytes[..];
            let (stated, length) = <(u32, u32)>::deserialize(&mut rest).ok()?;
            let value = rest.get(..length as usize).filter(|value| checksum(number, value) == stated)?;
            borsh::from_slice(value).ok()
        };
        decode().ok_or_else(|| StoreError::Damaged { file: self.name.clone(), offset })
    }

    /// Writes the whole slot, which also replaces a sector that cannot be read.
    pub fn write(&self, number: u64, value: &impl BorshSerialize) -> Result<(), StoreError> {
        let value = encode(value);
        let mut bytes = encode(&(checksum(number, &value), value));
        assert!(bytes.len() <= self.slot_bytes, "the value is larger than its slot");
        bytes.resize(self.slot_bytes, 0);
        self.created()?.write(self.offset(number), &bytes)
    }

    /// Only the chores write, so no two threads create the file.
    fn created(&self) -> Result<&dyn File, StoreError> {
        if let Some(file) = self.file.get() {
            return Ok(&**file);
        }
        let file = self.disk.draft(&self.name, &self.network)?;
        self.disk.sync()?;
        Ok(&**self.file.get_or_init(|| file))
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.file.get().map_or(Ok(()), |file| file.sync())
    }
}
