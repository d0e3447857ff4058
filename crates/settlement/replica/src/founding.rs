//! The founding accounts in binary, so that a validator neither parses them again nor holds them in memory.
//!
//! The file is a run of records, each followed by a CRC-32 that starts from the record's offset: the number of
//! accounts and the note's length, the note, and then pages of accounts. It is a copy, which can be made again.

use switchyard_store::{Disk, File, StoreError};
use switchyard_types::{Account, AccountId, encode};

const FILE: &str = "founding";
const DRAFT: &str = "founding.draft";
const ACCOUNT_BYTES: usize = Account::OPENING_BYTES;
const PAGE_ACCOUNTS: usize = 1024;
const SIZES_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 4;

pub struct FoundingFile {
    file: Box<dyn File>,
    accounts: usize,
    /// Whatever the writer wants back at its next start.
    pub note: Vec<u8>,
}

impl FoundingFile {
    pub fn write(disk: &dyn Disk, note: &[u8], accounts: &[Account]) -> Result<(), StoreError> {
        disk.remove(DRAFT)?;
        let (file, mut offset) = (disk.create(DRAFT)?, 0);
        let sizes = encode(&(accounts.len() as u32, note.len() as u32));
        let pages =
            accounts.chunks(PAGE_ACCOUNTS).map(|page| page.iter().flat_map(Account::opening_bytes).collect());
        for mut record in [sizes, note.to_vec()].into_iter().chain(pages) {
            record.extend(checksum(offset, &record));
            file.write(offset, &record)?;
            offset += record.len() as u64;
        }
        file.sync()?;
        disk.rename(DRAFT, FILE)?;
        disk.sync()
    }

    pub fn open(disk: &dyn Disk) -> Result<Option<Self>, StoreError> {
        let Some(file) = disk.open(FILE)? else { return Ok(None) };
        let (accounts, note_bytes): (u32, u32) =
            borsh::from_slice(&read(&*file, 0, SIZES_BYTES)?).expect("the record has their size");
        let note = read(&*file, SIZES_BYTES + CHECKSUM_BYTES, note_bytes as usize)?;
        Ok(Some(Self { file, accounts: accounts as usize, note }))
    }

    /// As [`Self::open`], once the file has been written.
    pub fn require(disk: &dyn Disk) -> Result<Self, StoreError> {
        Self::open(disk)?.ok_or(StoreError::Damaged { file: FILE.into(), offset: 0 })
    }

    /// Reads the whole file.
    pub fn check(&self) -> Result<(), StoreError> {
        (0..self.accounts.div_ceil(PAGE_ACCOUNTS)).try_for_each(|number| self.page(number).map(drop))
    }

    /// All the accounts, a page at a time.
    pub fn into_pages(self) -> impl Iterator<Item = Result<Vec<Account>, StoreError>> {
        let pages = 0..self.accounts.div_ceil(PAGE_ACCOUNTS);
        pages.map(move |number| {
            Ok(self.page(number)?.as_chunks().0.iter().map(Account::from_opening_bytes).collect())
        })
    }

    pub(crate) fn accounts(&self, ids: &[AccountId]) -> Result<Vec<Option<Account>>, StoreError> {
        let mut accounts = Vec::with_capacity(ids.len());
        let page_of = |id: &AccountId| id.0 as usize / PAGE_ACCOUNTS;
        for ids in ids.chunk_by(|one, next| page_of(one) == page_of(next)) {
            let is_founding = |id: &AccountId| (id.0 as usize) < self.accounts;
            let page = if ids.iter().any(is_founding) { self.page(page_of(&ids[0]))? } else { Vec::new() };
            accounts.extend(ids.iter().map(|id| {
                page.as_chunks().0.get(id.0 as usize % PAGE_ACCOUNTS).map(Account::from_opening_bytes)
            }));
        }
        Ok(accounts)
    }

    fn page(&self, number: usize) -> Result<Vec<u8>, StoreError> {
        let first = number * PAGE_ACCOUNTS;
        let offset = SIZES_BYTES + self.note.len() + (2 + number) * CHECKSUM_BYTES + first * ACCOUNT_BYTES;
        read(&*self.file, offset, (self.accounts - first).min(PAGE_ACCOUNTS) * ACCOUNT_BYTES)
    }
}

fn checksum(offset: u64, record: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(!offset as u32);
    hasher.update(record);
    hasher.finalize().to_le_bytes()
}

fn read(file: &dyn File, offset: usize, length: usize) -> Result<Vec<u8>, StoreError> {
    let offset = offset as u64;
    let mut record = file.read(offset, length + CHECKSUM_BYTES)?;
    let stored = record.split_off(length.min(record.len()));
    if stored != checksum(offset, &record) {
        return Err(StoreError::Damaged { file: FILE.into(), offset });
    }
    Ok(record)
}
