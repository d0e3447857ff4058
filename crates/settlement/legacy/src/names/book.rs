//! Every name ever used, in the order of inclusion. The book only grows, and a committed page that is full
//! never changes, so such pages move to a [`Shelf`] and leave memory.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use switchyard_application::Unreadable;

use super::page::{NamePage, NameRecord};
use crate::formats::*;
use crate::memo::name_key;
use crate::register::Key;

/// Holds the book's closed pages from the first on, outside the ledger.
pub trait Shelf: Send + Sync {
    /// How many pages it holds. It may be ahead of the ledger, and never falls back.
    fn pages(&self) -> u64;
    /// The records under any of `keys` in the first so many `pages`.
    fn find(&self, keys: &[Key], pages: u64) -> Result<Vec<(Key, NameRecord)>, Unreadable>;
}

/// Where the book ends. The last page is the open one, which is empty only if the book is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BookEnd {
    pub closed_pages: u64,
    pub open_bytes: u32,
    /// That of the open page, which stands for the whole book.
    pub digest: Digest,
}

/// A page's number, and an offset in it.
type Place = (u64, u32);

/// The shelf as it is for one ledger until its next commit. It needs no lock on the ledger.
pub struct Shelved {
    shelf: Option<Arc<dyn Shelf>>,
    pages: u64,
}

/// What the shelf has under the names that some batches need.
#[derive(Default)]
pub struct Fetched {
    pages: u64,
    records: HashMap<Key, NameRecord>,
}

impl Shelved {
    /// Makes every read that the execution of `batches` will need.
    pub fn fetch(self, batches: &[Batch]) -> Result<Fetched, Unreadable> {
        let Self { shelf, pages } = self;
        if pages == 0 {
            return Ok(Fetched::default());
        }
        let mut keys = Vec::new();
        for (Submission { content, .. }, _) in batches.iter().flat_map(Batch::submissions) {
            if let Some(name @ Name { label, .. }) = &content.name {
                let part = &part_of(name);
                keys.extend(
                    (part.saturating_sub(1)..=*part).map(|part| name_key(content.scope(), label, part)),
                );
                let further = further_parts(&content).into_iter();
                keys.extend(further.map(|(payer, part)| name_key(Scope::Account(payer), label, part)));
            }
        }
        let found = shelf.expect("a ledger that lacks pages has been given a shelf").find(&keys, pages)?;
        Ok(Fetched { pages, records: found.into_iter().collect() })
    }
}

pub struct Book {
    /// Without one, every page stays in memory.
    pub shelf: Option<Arc<dyn Shelf>>,
    /// For the proposal that is being executed.
    fetched: Fetched,
    /// The number of the first page in memory.
    first: u64,
    pages: VecDeque<Arc<NamePage>>,
    index: HashMap<Key, Place>,
    /// As of the newest closed block.
    end: BookEnd,
}

impl Book {
    /// `open` is the last page of the book that has this `end`.
    pub fn new(end: BookEnd, open: NamePage) -> Self {
        let index = open.records_from(0).map(|(key, at)| (*key, (end.closed_pages, at as u32))).collect();
        let (fetched, pages) = (Fetched::default(), [Arc::new(open)].into());
        Self { shelf: None, fetched, first: end.closed_pages, pages, index, end }
    }

    pub fn shelved(&self) -> Shelved {
        Shelved { shelf: self.shelf.clone(), pages: self.first }
    }

    /// Must come before each execution.
    pub fn supply(&mut self, fetched: Fetched) {
        assert_eq!(fetched.pages, self.first, "a commit has come between the fetch and the execution");
        self.fetched = fetched;
    }

    /// Looks into the open block, for a name of the batches that have been fetched for.
    pub fn find(&self, key: &Key) -> Option<NameRecord> {
        match self.index.get(key) {
            Some(&(page, offset)) => self.page(page).map(|its| its.record_at(offset as usize)),
            None => self.fetched.records.get(key).cloned(),
        }
    }

    pub fn end(&self) -> BookEnd {
        self.end
    }

    /// None unless it is in memory.
    pub fn page(&self, number: u64) -> Option<&Arc<NamePage>> {
        self.pages.get(number.checked_sub(self.first)? as usize)
    }

    fn open_page(&self) -> &NamePage {
        self.pages.back().expect("there is always an open page")
    }

    /// The last page as it was at `end`, which is no older than the last commit's.
    pub fn open_page_at(&self, end: &BookEnd) -> NamePage {
        let mut page = NamePage::clone(self.page(end.closed_pages).expect("an open page is in memory"));
        page.truncate(end.open_bytes as usize);
        page
    }

    fn next_place(&self) -> Place {
        (self.first + self.pages.len() as u64 - 1, self.open_page().bytes() as u32)
    }

    /// With the number of the first.
    pub fn pages_in_memory(&self) -> (u64, Vec<Arc<NamePage>>) {
        (self.first, self.pages.iter().cloned().collect())
    }

    /// The book must not have `key` yet.
    pub fn push(&mut self, key: Key, record: &NameRecord) {
        loop {
            let place = self.next_place();
            if Arc::make_mut(self.pages.back_mut().expect("there is always an open page")).add(&key, record) {
                self.index.insert(key, place);
                return;
            }
            self.pages.push_back(Arc::new(NamePage::after(self.open_page().digest())));
        }
    }

    pub fn close_block(&mut self) {
        let (closed_pages, open_bytes) = self.next_place();
        if (closed_pages, open_bytes) != (self.end.closed_pages, self.end.open_bytes) {
            self.end = BookEnd { closed_pages, open_bytes, digest: self.open_page().digest() };
        }
    }

    /// Goes back to the end of an earlier block, no older than the last commit's.
    pub fn rewind(&mut self, end: BookEnd) {
        if end == self.end {
            return;
        }
        let (open, kept_bytes) = ((end.closed_pages - self.first) as usize, end.open_bytes as usize);
        for (later, page) in self.pages.range(open..).enumerate() {
            for (key, _) in page.records_from(if later == 0 { kept_bytes } else { 0 }) {
                self.index.remove(key);
            }
        }
        self.pages.truncate(open + 1);
        Arc::make_mut(&mut self.pages[open]).truncate(kept_bytes);
        self.end = end;
    }

    /// Frees the pages that were closed by the time of `committed`, and that the shelf holds.
    pub fn release(&mut self, committed: &BookEnd) {
        while self.first < committed.closed_pages
            && self.shelf.as_ref().is_some_and(|shelf| self.first < shelf.pages())
        {
            for key in self.pages.pop_front().expect("the page is in memory").keys() {
                self.index.remove(key);
            }
            self.first += 1;
            if self.index.capacity() > 8 * (self.index.len() + 4096) {
                self.index.shrink_to(2 * self.index.len());
            }
        }
    }
}
