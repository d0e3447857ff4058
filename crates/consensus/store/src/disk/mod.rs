//! All that the store asks of a file system.

mod memory;
mod meter;
mod real;

use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::Arc;

pub use memory::MemoryDisk;
pub use meter::Meter;
pub use real::{RealDisk, is_medium_error};
use switchyard_types::NetworkId;

use crate::{Preamble, StoreError};

/// One folder of files. A change to its names is durable after [`Disk::sync`].
pub trait Disk: Send + Sync {
    /// In ascending order.
    fn list(&self) -> Result<Vec<String>, StoreError>;
    fn open(&self, name: &str) -> Result<Option<Box<dyn File>>, StoreError>;
    /// The name must be free.
    fn create(&self, name: &str) -> Result<Box<dyn File>, StoreError>;
    /// Atomic, and replaces `to`.
    fn rename(&self, from: &str, to: &str) -> Result<(), StoreError>;
    /// Succeeds if there is no such file.
    fn remove(&self, name: &str) -> Result<(), StoreError>;
    fn sync(&self) -> Result<(), StoreError>;
}

impl dyn Disk {
    /// A new file with its preamble, in place of whatever has the `name`.
    pub fn draft(&self, name: &str, network: &NetworkId) -> Result<Box<dyn File>, StoreError> {
        self.remove(name)?;
        let file = self.create(name)?;
        file.write(0, &Preamble::encode(network))?;
        Ok(file)
    }

    /// Makes the `file` that is called `draft` durable, and only then gives it its real `name`.
    pub fn publish(&self, file: &dyn File, draft: &str, name: &str) -> Result<(), StoreError> {
        file.sync()?;
        self.rename(draft, name)?;
        self.sync()
    }
}

/// Until [`File::sync`], a crash may keep any part of a write.
pub trait File: Send + Sync {
    fn size(&self) -> Result<u64, StoreError>;
    /// Short only at the end of the file. What the medium cannot give back is [`StoreError::Damaged`].
    fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, StoreError>;
    /// Begins a read without waiting for it, so that many can be under way at once.
    fn prefetch(&self, _offset: u64, _length: usize) {}
    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), StoreError>;
    fn truncate(&self, size: u64) -> Result<(), StoreError>;
    /// After a failure, reads may still show the unsynced bytes, but no later sync stores them unless they are
    /// written again.
    fn sync(&self) -> Result<(), StoreError>;
}

/// Where a validator keeps its data, and apart from that, its mark.
#[derive(Clone)]
pub struct Disks {
    pub data: Arc<dyn Disk>,
    pub mark: Arc<dyn Disk>,
    /// A secret for new files, such as the mark's token, which no client must be able to guess.
    pub fresh_token: u64,
}

impl Disks {
    /// Creates `data` if it is missing, and keeps other processes out of it until the last clone is dropped.
    pub fn real(data: &Path, mark_folder: &Path) -> Result<Self, StoreError> {
        let (data, mark) = (RealDisk::new(data)?, RealDisk::new(mark_folder)?);
        data.lock()?;
        Ok(Self { data: Arc::new(data), mark: Arc::new(mark), fresh_token: RandomState::new().hash_one(()) })
    }

    pub fn memory(data: &MemoryDisk, mark: &MemoryDisk) -> Self {
        let fresh_token = u64::from_le_bytes(*b"simulate");
        Self { data: Arc::new(data.clone()), mark: Arc::new(mark.clone()), fresh_token }
    }
}
