//! A disk in memory that fails on demand, the same way for the same seed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, File};
use crate::StoreError;

const SECTOR_BYTES: usize = 512;

/// A clone is the same disk; [`MemoryDisk::backup`] makes another.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Folder>>);

type Inode = u64;
type Names = BTreeMap<String, Inode>;

#[derive(Clone, Default)]
struct Folder {
    names: Names,
    durable_names: Names,
    unsynced: Vec<NameChange>,
    files: BTreeMap<Inode, Contents>,
    next_inode: Inode,
    capacity: Option<usize>,
    changes_left: Option<u64>,
    reads_left: Option<u64>,
}

#[derive(Clone)]
struct NameChange {
    remove: Option<String>,
    add: Option<(String, Inode)>,
}

#[derive(Clone, Default)]
struct Contents {
    bytes: Vec<u8>,
    durable: Vec<u8>,
    /// Nothing before this offset waits for a sync.
    synced: usize,
    /// Nor does anything from this offset on, such as the rest of a segment that was filled with zeros.
    written_end: usize,
    /// A sync has failed on these sectors. As under Linux, they count as clean until they are written again.
    forsaken: BTreeSet<usize>,
    /// Reads of these sectors fail until they are written again.
    bad_sectors: BTreeSet<usize>,
    has_bad_inode: bool,
    /// Each open file has a clone, and keeps the contents readable after their name has gone.
    handle: Arc<()>,
}

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
    inode: Inode,
    _handle: Arc<()>,
}

fn failed(action: &'static str, name: &str, kind: ErrorKind) -> StoreError {
    StoreError::Io { action, path: name.into(), cause: kind.into() }
}

fn sectors(offset: usize, bytes: usize) -> std::ops::Range<usize> {
    if bytes == 0 { 0..0 } else { offset / SECTOR_BYTES..(offset + bytes).div_ceil(SECTOR_BYTES) }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// A healthy disk that durably holds all that this one shows now.
    pub fn backup(&self) -> Self {
        let mut copy =
            Folder { capacity: None, changes_left: None, reads_left: None, ..self.0.lock().clone() };
        copy.files.values_mut().for_each(|contents| contents.durable.clone_from(&contents.bytes));
        copy.files.values_mut().for_each(Contents::reload);
        copy.remount();
        Self(Arc::new(Mutex::new(copy)))
    }

    /// Cuts the power. Without a seed, all that is unsynced is lost; with one, arbitrary parts survive.
    pub fn crash(&self, seed: Option<u64>) {
        let folder = &mut *self.0.lock();
        let mut random = seed.map(ChaCha8Rng::seed_from_u64);
        folder.names = folder.durable_names.clone();
        for change in &folder.unsynced {
            if random.as_mut().is_some_and(|random| random.random()) {
                change.apply(&mut folder.names);
            }
        }
        folder.remount();
        for contents in folder.files.values_mut() {
            if let Some(random) = &mut random {
                contents.tear(random);
            }
            contents.reload();
        }
    }

    pub fn wipe(&self) {
        let mut folder = self.0.lock();
        folder.names.clear();
        folder.remount();
    }

    /// Inverts one stored byte: the one that `position` names when all files lie end to end in a ring.
    pub fn flip(&self, position: u64) {
        let folder = &mut *self.0.lock();
        let mut offset = (position % folder.used().max(1) as u64) as usize;
        for inode in folder.names.values() {
            let contents = folder.files.get_mut(inode).expect("a named file exists");
            if offset < contents.bytes.len() {
                let copies = [contents.bytes.get_mut(offset), contents.durable.get_mut(offset)];
                return copies.into_iter().flatten().for_each(|byte| *byte = !*byte);
            }
            offset -= contents.bytes.len();
        }
    }

    /// Makes every read fail that touches the sector with this byte of the file.
    pub fn break_sector(&self, name: &str, offset: u64) {
        let folder = &mut *self.0.lock();
        let contents = folder.files.get_mut(&folder.names[name]).expect("a named file exists");
        contents.bad_sectors.insert(offset as usize / SECTOR_BYTES);
    }

    /// Makes every opening of the file fail, as damage.
    pub fn break_inode(&self, name: &str) {
        let folder = &mut *self.0.lock();
        folder.files.get_mut(&folder.names[name]).expect("a named file exists").has_bad_inode = true;
    }

    /// The size of all files.
    pub fn used(&self) -> usize {
        self.0.lock().used()
    }

    /// A write that would pass the capacity stores what fits, and fails.
    pub fn set_capacity(&self, bytes: Option<usize>) {
        self.0.lock().capacity = bytes;
    }

    /// Lets so many more writes, syncs and changes of name succeed, and fails all after them.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.0.lock().changes_left = changes;
    }

    /// Lets so many more opens and reads succeed, and fails all after them for a cause that is not damage.
    pub fn fail_reads_after(&self, reads: Option<u64>) {
        self.0.lock().reads_left = reads;
    }

    fn file(&self, folder: &Folder, name: &str, inode: Inode) -> Box<dyn File> {
        let _handle = folder.files[&inode].handle.clone();
        Box::new(MemoryFile { disk: self.clone(), name: name.into(), inode, _handle })
    }
}

impl Folder {
    fn used(&self) -> usize {
        self.names.values().map(|inode| self.files[inode].bytes.len()).sum()
    }

    fn admit(&mut self, action: &'static str, name: &str) -> Result<(), StoreError> {
        if let Some(left) = &mut self.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| failed(action, name, ErrorKind::Other))?;
        }
        Ok(())
    }

    fn admit_read(&mut self, name: &str) -> Result<(), StoreError> {
        if let Some(left) = &mut self.reads_left {
            *left = left.checked_sub(1).ok_or_else(|| failed("read", name, ErrorKind::OutOfMemory))?;
        }
        Ok(())
    }

    fn change(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced.push(change);
    }

    fn sync_names(&mut self) {
        self.durable_names = self.names.clone();
        self.unsynced.clear();
        let named: std::collections::BTreeSet<_> = self.names.values().collect();
        self.files.retain(|inode, contents| Arc::strong_count(&contents.handle) > 1 || named.contains(inode));
    }

    /// As a disk is found by a new process, for which no file is open.
    fn remount(&mut self) {
        self.files.values_mut().for_each(|contents| contents.handle = Arc::default());
        self.sync_names();
    }
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.remove {
            names.remove(name);
        }
        names.extend(self.add.clone());
    }
}

impl Contents {
    fn sync(&mut self) {
        self.durable.resize(self.bytes.len(), 0);
        let unsynced = sectors(
            self.synced,
            std::mem::take(&mut self.written_end).min(self.bytes.len()).saturating_sub(self.synced),
        );
        for sector in unsynced.filter(|sector| !self.forsaken.contains(sector)) {
            let range = sector * SECTOR_BYTES..self.bytes.len().min((sector + 1) * SECTOR_BYTES);
            self.durable[range.clone()].copy_from_slice(&self.bytes[range]);
        }
        self.synced = self.bytes.len();
    }

    fn fail_sync(&mut self) {
        let differs = |offset: &usize| self.durable.get(*offset) != self.bytes.get(*offset);
        self.forsaken
            .extend((self.synced..self.bytes.len()).filter(differs).map(|offset| offset / SECTOR_BYTES));
    }

    /// Forgets all that is not durable.
    fn reload(&mut self) {
        self.bytes.clone_from(&self.durable);
        self.synced = self.bytes.len();
        self.forsaken.clear();
    }

    /// Makes durable either a prefix of the unsynced bytes or a random choice of their sectors.
    fn tear(&mut self, random: &mut ChaCha8Rng) {
        let differs = |offset: &usize| self.durable.get(*offset) != self.bytes.get(*offset);
        let Some(last) = (self.synced..self.bytes.len()).rfind(differs) else { return };
        let end = if random.random() { last + 1 } else { random.random_range(self.synced..=last) };
        let whole = random.random();
        self.durable.resize(self.durable.len().max(end), 0);
        for sector in self.synced / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
            let range = sector * SECTOR_BYTES..end.min((sector + 1) * SECTOR_BYTES);
            if whole || random.random() {
                self.durable[range.clone()].copy_from_slice(&self.bytes[range]);
            }
        }
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> Result<Vec<String>, StoreError> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> Result<Option<Box<dyn File>>, StoreError> {
        let mut folder = self.0.lock();
        folder.admit_read(name)?;
        if folder.names.get(name).is_some_and(|inode| folder.files[inode].has_bad_inode) {
            return Err(StoreError::Damaged { file: name.into(), offset: 0 });
        }
        Ok(folder.names.get(name).map(|inode| self.file(&folder, name, *inode)))
    }

    fn create(&self, name: &str) -> Result<Box<dyn File>, StoreError> {
        let mut folder = self.0.lock();
        folder.admit("create", name)?;
        if folder.names.contains_key(name) {
            return Err(failed("create", name, ErrorKind::AlreadyExists));
        }
        let inode = folder.next_inode;
        folder.next_inode += 1;
        folder.files.insert(inode, Contents::default());
        folder.change(NameChange { remove: None, add: Some((name.into(), inode)) });
        Ok(self.file(&folder, name, inode))
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), StoreError> {
        let mut folder = self.0.lock();
        folder.admit("rename", from)?;
        let inode = *folder.names.get(from).ok_or_else(|| failed("rename", from, ErrorKind::NotFound))?;
        folder.change(NameChange { remove: Some(from.into()), add: Some((to.into(), inode)) });
        Ok(())
    }

    fn remove(&self, name: &str) -> Result<(), StoreError> {
        let mut folder = self.0.lock();
        folder.admit("remove", name)?;
        folder.change(NameChange { remove: Some(name.into()), add: None });
        Ok(())
    }

    fn sync(&self) -> Result<(), StoreError> {
        let mut folder = self.0.lock();
        folder.admit("sync", ".")?;
        folder.sync_names();
        Ok(())
    }
}

impl MemoryFile {
    fn access<T>(&self, action: &'static str, act: impl FnOnce(&mut Contents) -> T) -> Result<T, StoreError> {
        let gone = || failed(action, &self.name, ErrorKind::NotFound);
        self.disk.0.lock().files.get_mut(&self.inode).map(act).ok_or_else(gone)
    }

    fn change<T>(&self, action: &'static str, act: impl FnOnce(&mut Contents) -> T) -> Result<T, StoreError> {
        self.disk.0.lock().admit(action, &self.name)?;
        self.access(action, act)
    }

    fn room(&self) -> usize {
        let folder = self.disk.0.lock();
        folder.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(folder.used()))
    }
}

impl File for MemoryFile {
    fn size(&self) -> Result<u64, StoreError> {
        self.access("measure", |contents| contents.bytes.len() as u64)
    }

    fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        self.disk.0.lock().admit_read(&self.name)?;
        self.access("read", |contents| {
            let rest = contents.bytes.get(offset as usize..).unwrap_or_default();
            let bytes = &rest[..length.min(rest.len())];
            match contents.bad_sectors.range(sectors(offset as usize, bytes.len())).next() {
                Some(_) => Err(StoreError::Damaged { file: self.name.clone(), offset }),
                None => Ok(bytes.to_vec()),
            }
        })?
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        let (room, offset) = (self.room(), offset as usize);
        let fitted = self.change("write", |contents| {
            let end = (offset + bytes.len()).min(contents.bytes.len().saturating_add(room));
            let start = offset.min(end);
            contents.synced = contents.synced.min(start);
            contents.written_end = contents.written_end.max(end);
            contents.bytes.resize(contents.bytes.len().max(end), 0);
            contents.bytes[start..end].copy_from_slice(&bytes[..end - start]);
            contents.bad_sectors.retain(|sector| !sectors(start, end - start).contains(sector));
            contents.forsaken.retain(|sector| !sectors(start, end - start).contains(sector));
            end - start == bytes.len()
        })?;
        if fitted { Ok(()) } else { Err(failed("write", &self.name, ErrorKind::StorageFull)) }
    }

    fn truncate(&self, size: u64) -> Result<(), StoreError> {
        self.change("truncate", |contents| {
            contents.bytes.resize(size as usize, 0);
            contents.synced = contents.synced.min(size as usize);
            contents.bad_sectors.retain(|sector| sector * SECTOR_BYTES < size as usize);
        })
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.change("sync", Contents::sync).inspect_err(|_| _ = self.access("sync", Contents::fail_sync))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_sync_has_failed_on_is_stored_only_if_it_is_written_again() {
        let disk = MemoryDisk::new();
        let file = disk.create("segment").unwrap();
        disk.sync().unwrap();
        file.write(0, &[1; 2 * SECTOR_BYTES]).unwrap();
        disk.fail_after(Some(0));
        assert!(file.sync().is_err());
        disk.fail_after(None);
        file.write(0, &[1]).unwrap();
        file.sync().unwrap();
        let across = || disk.open("segment").unwrap().unwrap().read(SECTOR_BYTES as u64 - 1, 2).unwrap();
        assert_eq!(across(), [1, 1]);
        disk.crash(None);
        assert_eq!(across(), [1, 0]);
    }

    #[test]
    fn a_removed_file_stays_readable_while_it_is_open_and_the_power_is_on() {
        let disk = MemoryDisk::new();
        let file = disk.create("segment").unwrap();
        file.write(0, b"block").unwrap();
        disk.remove("segment").unwrap();
        disk.sync().unwrap();
        assert_eq!((file.read(0, 5).unwrap(), disk.used()), (b"block".to_vec(), 0));
        disk.crash(None);
        assert!(file.read(0, 5).is_err());
    }
}
