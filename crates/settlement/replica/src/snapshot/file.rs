//! A preamble, then chunks, then the length of the last chunk. Each chunk ends in its checksum. They are the
//! ledger's pieces, the manifest, and a table of where each of those ends.

use std::sync::Arc;

use borsh::BorshDeserialize;
use switchyard_store::{BARRIER_FILE, Disk, File, Preamble, StoreError};
use switchyard_types::*;

use super::Manifest;

const SUFFIX: &str = ".snapshot";
/// A file is synced this often, so that the log's syncs never queue behind much of it.
const UNSYNCED_BYTES_MAX: u64 = 512 << 10;
const WORD_BYTES: u64 = size_of::<u32>() as u64;

pub(crate) struct SnapshotWriter {
    disk: Arc<dyn Disk>,
    draft: &'static str,
    file: Box<dyn File>,
    /// Where the preamble ends, and each chunk.
    ends: Vec<u64>,
    synced: u64,
}

impl SnapshotWriter {
    /// Writes under the name `draft`, in place of whatever has it.
    pub fn new(disk: &Arc<dyn Disk>, draft: &'static str, network: &NetworkId) -> Result<Self, StoreError> {
        let file = disk.draft(draft, network)?;
        Ok(Self { disk: disk.clone(), draft, file, ends: vec![Preamble::BYTES as u64], synced: 0 })
    }

    fn end(&self) -> u64 {
        *self.ends.last().expect("the preamble has an end")
    }

    pub fn push(&mut self, mut chunk: Vec<u8>) -> Result<(), StoreError> {
        chunk.extend(crc32fast::hash(&chunk).to_le_bytes());
        self.file.write(self.end(), &chunk)?;
        self.ends.push(self.end() + chunk.len() as u64);
        if self.end() - self.synced >= UNSYNCED_BYTES_MAX {
            self.file.sync()?;
            self.synced = self.end();
        }
        Ok(())
    }

    /// The file gets its real name only once it is whole and durable.
    pub fn finish(mut self, manifest: &Manifest) -> Result<(), StoreError> {
        self.push(encode(manifest))?;
        let table_start = self.end();
        self.push(encode(&self.ends))?;
        self.file.write(self.end(), &((self.end() - table_start) as u32).to_le_bytes())?;
        self.disk.publish(&*self.file, self.draft, &SnapshotFile::name(manifest.proof.header.height))
    }
}

pub(crate) struct SnapshotFile {
    name: String,
    file: Box<dyn File>,
    ends: Vec<u64>,
}

impl SnapshotFile {
    pub fn name(height: Height) -> String {
        format!("{:020}{SUFFIX}", height.0)
    }

    /// In ascending order.
    pub fn list(disk: &dyn Disk) -> Result<Vec<Height>, StoreError> {
        let names = disk.list()?.into_iter().filter(|name| name != BARRIER_FILE);
        Ok(names.filter_map(|name| name.strip_suffix(SUFFIX)?.parse().ok()).collect())
    }

    pub fn open(disk: &dyn Disk, network: &NetworkId, height: Height) -> Result<Option<Self>, StoreError> {
        let name = Self::name(height);
        let Some(file) = disk.open(&name)?.filter(|_| name != BARRIER_FILE) else { return Ok(None) };
        let mut this = Self { name, file, ends: Vec::new() };
        if !Preamble::check(&this.file.read(0, Preamble::BYTES)?, network, &this.name)? {
            return Err(this.damaged(0));
        }
        let end = this.file.size()? - WORD_BYTES;
        let length: u32 = this.decode(&this.file.read(end, WORD_BYTES as usize)?, end)?;
        let start = end.saturating_sub(length.into());
        this.ends = this.decode(&this.chunk(start, end)?, start)?;
        let is_sound = this.ends.len() >= 2 && this.ends.is_sorted() && this.ends.last() == Some(&start);
        if is_sound { Ok(Some(this)) } else { Err(this.damaged(start)) }
    }

    pub fn manifest(&self) -> Result<Manifest, StoreError> {
        let &[start, end] = self.ends.last_chunk().expect("opening checked the table");
        self.decode(&self.chunk(start, end)?, start)
    }

    /// Empty past the last piece.
    pub fn piece(&self, number: u32) -> Result<Vec<u8>, StoreError> {
        match self.ends.get(number as usize..) {
            Some(&[start, end, _, ..]) => self.chunk(start, end),
            _ => Ok(Vec::new()),
        }
    }

    /// The error for a piece that the ledger refuses.
    pub fn bad_piece(&self, number: u32) -> StoreError {
        self.damaged(self.ends.get(number as usize).copied().unwrap_or_default())
    }

    fn damaged(&self, offset: u64) -> StoreError {
        StoreError::Damaged { file: self.name.clone(), offset }
    }

    fn chunk(&self, start: u64, end: u64) -> Result<Vec<u8>, StoreError> {
        let mut bytes = self.file.read(start, (end - start) as usize)?;
        let checksum = bytes.split_off(bytes.len().saturating_sub(WORD_BYTES as usize));
        if checksum == crc32fast::hash(&bytes).to_le_bytes() { Ok(bytes) } else { Err(self.damaged(start)) }
    }

    fn decode<T: BorshDeserialize>(&self, bytes: &[u8], offset: u64) -> Result<T, StoreError> {
        borsh::from_slice(bytes).map_err(|_| self.damaged(offset))
    }
}
