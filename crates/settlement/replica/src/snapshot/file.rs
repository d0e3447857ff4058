//! A preamble, then chunks, then the length of the last chunk. Each chunk ends in its checksum. They are the
//! ledger's pieces, the manifest, and a [`Table`] of those.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use switchyard_store::{BARRIER_FILE, Disk, File, Preamble, StoreError};
use switchyard_types::{Height, NetworkId, encode};

use super::{Manifest, pack, unpack};

const SUFFIX: &str = ".snapshot";
/// A file is synced this often, so that the log's syncs never queue behind much of it.
const UNSYNCED_BYTES_MAX: u64 = 512 << 10;
const WORD_BYTES: u64 = size_of::<u32>() as u64;
/// A table takes a megabyte for 300 million accounts.
const RECENT_TABLES_MAX: usize = 8;

#[derive(Default)]
struct Table {
    /// Where the preamble ends, and each chunk.
    ends: Vec<u64>,
    /// Which chunk holds each piece. Files of versions 1 to 3 end without it: their pieces are in order, and not packed.
    chunks: Option<Vec<u32>>,
}

/// A file's name, and its last bytes, which are its table's checksum and length.
type TableKey = (String, Vec<u8>);

/// The tables that were used last, newest first. A peer asks for one piece at a time, which is far less than a table.
#[derive(Default)]
pub(crate) struct RecentTables(Mutex<VecDeque<(TableKey, Arc<Table>)>>);

impl RecentTables {
    fn get_or_read(
        &self,
        key: TableKey,
        read: impl FnOnce() -> Result<Table, StoreError>,
    ) -> Result<Arc<Table>, StoreError> {
        let known = self.0.lock().iter().find(|(its, _)| *its == key).map(|(_, table)| table.clone());
        let table = known.map_or_else(|| read().map(Arc::new), Ok)?;
        let mut tables = self.0.lock();
        tables.retain(|(its, _)| *its != key);
        tables.truncate(RECENT_TABLES_MAX - 1);
        tables.push_front((key, table.clone()));
        Ok(table)
    }
}

pub(crate) struct SnapshotWriter {
    disk: Arc<dyn Disk>,
    draft: &'static str,
    file: Box<dyn File>,
    ends: Vec<u64>,
    chunks: Vec<u32>,
    synced: u64,
}

impl SnapshotWriter {
    /// Writes under the name `draft`, in place of whatever has it.
    pub fn new(disk: &Arc<dyn Disk>, draft: &'static str, network: &NetworkId) -> Result<Self, StoreError> {
        let file = disk.draft(draft, network)?;
        Ok(Self {
            disk: disk.clone(),
            draft,
            file,
            ends: vec![Preamble::BYTES as u64],
            chunks: Vec::new(),
            synced: 0,
        })
    }

    fn end(&self) -> u64 {
        *self.ends.last().expect("the preamble has an end")
    }

    /// The pieces may come in any order.
    pub fn put(&mut self, number: u32, packed: Vec<u8>) -> Result<(), StoreError> {
        self.chunks.resize(self.chunks.len().max(number as usize + 1), 0);
        self.chunks[number as usize] = self.ends.len() as u32 - 1;
        self.push(packed)
    }

    fn push(&mut self, mut chunk: Vec<u8>) -> Result<(), StoreError> {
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
    pub fn finish(self, manifest: &Manifest) -> Result<(), StoreError> {
        self.finish_as(manifest, &SnapshotFile::name(manifest.proof.header.height))
    }

    pub fn finish_as(mut self, manifest: &Manifest, name: &str) -> Result<(), StoreError> {
        self.push(encode(manifest))?;
        let table_start = self.end();
        self.push(encode(&(&self.ends, &self.chunks)))?;
        self.file.write(self.end(), &((self.end() - table_start) as u32).to_le_bytes())?;
        self.disk.publish(&*self.file, self.draft, name)
    }
}

pub(crate) struct SnapshotFile {
    name: String,
    file: Box<dyn File>,
    table: Arc<Table>,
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

    pub fn open(
        disk: &dyn Disk,
        network: &NetworkId,
        height: Height,
        recent: &RecentTables,
    ) -> Result<Option<Self>, StoreError> {
        Self::open_with(disk, network, Self::name(height), recent)
    }

    /// A file of this layout under another name.
    pub fn open_named(
        disk: &dyn Disk,
        network: &NetworkId,
        name: String,
    ) -> Result<Option<Self>, StoreError> {
        Self::open_with(disk, network, name, &RecentTables::default())
    }

    fn open_with(
        disk: &dyn Disk,
        network: &NetworkId,
        name: String,
        recent: &RecentTables,
    ) -> Result<Option<Self>, StoreError> {
        let Some(file) = disk.open(&name)?.filter(|_| name != BARRIER_FILE) else { return Ok(None) };
        let mut this = Self { name, file, table: Arc::default() };
        if !Preamble::check(&this.file.read(0, Preamble::BYTES)?, network, &this.name)? {
            return Err(this.damaged(0));
        }
        let end = this.file.size()? - WORD_BYTES;
        let tail = this.file.read(end - WORD_BYTES, 2 * WORD_BYTES as usize)?;
        let (_checksum, length): (u32, u32) = this.decode(&tail, end)?;
        let key = (this.name.clone(), tail);
        this.table = recent.get_or_read(key, || this.read_table(end.saturating_sub(length.into()), end))?;
        Ok(Some(this))
    }

    fn read_table(&self, start: u64, end: u64) -> Result<Table, StoreError> {
        let bytes = self.chunk(start, end)?;
        let table = match borsh::from_slice(&bytes) {
            Ok((ends, chunks)) => Table { ends, chunks: Some(chunks) },
            Err(_) => Table { ends: self.decode(&bytes, start)?, chunks: None },
        };
        let is_sound = table.ends.len() >= 2 && table.ends.is_sorted() && table.ends.last() == Some(&start);
        if is_sound { Ok(table) } else { Err(self.damaged(start)) }
    }

    pub fn bytes(&self) -> u64 {
        *self.table.ends.last().expect("opening checked the table")
    }

    pub fn manifest(&self) -> Result<Manifest, StoreError> {
        let &[start, end] = self.table.ends.last_chunk().expect("opening checked the table");
        self.decode(&self.chunk(start, end)?, start)
    }

    pub fn piece_count(&self) -> u32 {
        self.table.ends.len() as u32 - 2
    }

    /// Empty past the last piece.
    pub fn piece(&self, number: u32) -> Result<Vec<u8>, StoreError> {
        let Some((start, end)) = self.place_of(number) else { return Ok(Vec::new()) };
        let stored = self.chunk(start, end)?;
        if self.table.chunks.is_some() {
            unpack(&stored).ok_or_else(|| self.damaged(start))
        } else {
            Ok(stored)
        }
    }

    /// The same, as a peer wants it.
    pub fn packed_piece(&self, number: u32) -> Result<Vec<u8>, StoreError> {
        let Some((start, end)) = self.place_of(number) else { return Ok(Vec::new()) };
        self.chunk(start, end).map(|stored| if self.table.chunks.is_some() { stored } else { pack(&stored) })
    }

    fn place_of(&self, piece: u32) -> Option<(u64, u64)> {
        let Table { ends, chunks } = &*self.table;
        let chunk = chunks.as_ref().map_or(Some(&piece), |chunks| chunks.get(piece as usize))?;
        if let [start, end, _, ..] = *ends.get(*chunk as usize..)? { Some((start, end)) } else { None }
    }

    /// The error for a piece that the ledger refuses.
    pub fn bad_piece(&self, number: u32) -> StoreError {
        self.damaged(self.place_of(number).unwrap_or_default().0)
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
