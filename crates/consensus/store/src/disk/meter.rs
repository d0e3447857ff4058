//! Counts the bytes that are read, so that whoever asked for them can be charged.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::{Disk, File};
use crate::StoreError;

#[derive(Clone, Default)]
pub struct Meter(Arc<AtomicUsize>);

struct Metered<T>(T, Meter);

impl Meter {
    /// The same disk, with every read counted.
    pub fn on(&self, disk: &Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Metered(disk.clone(), self.clone()))
    }

    pub fn count(&self, bytes: usize) {
        self.0.fetch_add(bytes, Relaxed);
    }

    pub fn read_bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl Disk for Metered<Arc<dyn Disk>> {
    fn list(&self) -> Result<Vec<String>, StoreError> {
        self.0.list()
    }

    fn open(&self, name: &str) -> Result<Option<Box<dyn File>>, StoreError> {
        Ok(self.0.open(name)?.map(|file| Box::new(Metered(file, self.1.clone())) as Box<dyn File>))
    }

    fn create(&self, name: &str) -> Result<Box<dyn File>, StoreError> {
        Ok(Box::new(Metered(self.0.create(name)?, self.1.clone())))
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), StoreError> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.0.remove(name)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.0.sync()
    }
}

impl File for Metered<Box<dyn File>> {
    fn size(&self) -> Result<u64, StoreError> {
        self.0.size()
    }

    fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        self.0.read(offset, length).inspect(|bytes| self.1.count(bytes.len()))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        self.0.write(offset, bytes)
    }

    fn truncate(&self, size: u64) -> Result<(), StoreError> {
        self.0.truncate(size)
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.0.sync()
    }
}
