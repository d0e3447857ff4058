//! Every name ever used, in the order of inclusion. The book only grows, and a committed page that is full
//! never changes, so such pages move to a [`Shelf`] and leave memory.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
pub use switchyard_application::Unreadable;
use switchyard_types::{Digest, OldPart, encode};

use super::{BookRecord, Fetched, NamePage, Shelved, end_key, rival_key};
use crate::register::Key;

/// Holds the book's closed pages from the first on, outside the ledger.
pub trait Shelf: Send + Sync {
    /// How many pages it holds. It may be ahead of the ledger, and never falls back.
    fn pages(&self) -> u64;
    /// The records under any of `keys` in the first so many `pages`.
    fn find(&self, keys: &[Key], pages: u64) -> Result<Vec<(Key, BookRecord)>, Unreadable>;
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

/// A look-up whose part in memory is done. The rest needs no lock on the ledger.
pub struct Recall {
    found: Vec<BookRecord>,
    sought: Vec<Key>,
    shelved: Shelved,
}

impl Recall {
    /// It may wait for the disk.
    pub fn records(mut self) -> Result<Vec<BookRecord>, Unreadable> {
        self.found.extend(self.shelved.find(self.sought)?.into_iter().map(|(_, record)| record));
        Ok(self.found)
    }
}

pub struct Book {
    /// Without one, every page stays in memory.
    pub shelf: Option<Arc<dyn Shelf>>,
    /// For the proposal that is being executed.
    fetched: Fetched,
    /// Set if that proposal has needed a record which the shelf could not give.
    failure: OnceLock<Unreadable>,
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
        Self { shelf: None, fetched, failure: OnceLock::new(), first: end.closed_pages, pages, index, end }
    }

    /// Goes on with an earlier version's book, of which these are the `pages` from number `first` on.
    pub fn inherit(first: u64, pages: Vec<NamePage>) -> Self {
        let mut book = Self::new(BookEnd::default(), NamePage::default());
        for (number, page) in (first..).zip(&pages) {
            book.index.extend(page.records_from(0).map(|(key, at)| (*key, (number, at as u32))));
        }
        (book.first, book.pages) = (first, pages.into_iter().map(Arc::new).collect());
        book
    }

    pub fn shelved(&self) -> Shelved {
        Shelved { shelf: self.shelf.clone(), pages: self.first, unnoted_issuers: Arc::default() }
    }

    /// Must come before each execution.
    pub fn supply(&mut self, fetched: Fetched) {
        assert_eq!(fetched.pages, self.first, "a commit has come between the fetch and the execution");
        (self.fetched, self.failure) = (fetched, OnceLock::new());
    }

    /// Must come after each execution, which is void if this fails.
    pub fn check_reads(&self) -> Result<(), Unreadable> {
        self.failure.get().copied().map_or(Ok(()), Err)
    }

    /// Looks into the open block, for a name of the batches that have been fetched for.
    pub fn find(&self, key: &Key) -> Option<BookRecord> {
        match self.index.get(key) {
            Some(&(page, offset)) => self.page(page).map(|its| its.record_at(offset as usize)),
            None => self.fetched.records.get(key).cloned(),
        }
    }

    /// As [`Self::find`], for a key that has not been fetched. It may wait for the disk. If that fails, it finds nothing, and
    /// [`Self::check_reads`] fails.
    pub fn find_anywhere(&self, key: Key) -> Option<BookRecord> {
        self.find(&key).or_else(|| {
            let found = self.shelved().find(vec![key]).map_err(|error| self.failure.set(error));
            found.ok()?.pop().map(|(_, record)| record)
        })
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

    /// Looks as far as `end`, which is no older than the last commit's.
    pub fn recall(&self, keys: &[Key], end: &BookEnd) -> Recall {
        let mut recall = Recall { found: Vec::new(), sought: Vec::new(), shelved: self.shelved() };
        for key in keys {
            match self.index.get(key) {
                Some(&place) if place >= (end.closed_pages, end.open_bytes) => {}
                Some(_) => recall.found.extend(self.find(key)),
                None => recall.sought.push(*key),
            }
        }
        recall
    }

    /// The book must not have `key` yet.
    pub fn push(&mut self, key: Key, record: &BookRecord) {
        loop {
            let place = self.next_place();
            if Arc::make_mut(self.pages.back_mut().expect("there is always an open page")).add(&key, record) {
                self.index.insert(key, place);
                return;
            }
            self.pages.push_back(Arc::new(NamePage::after(self.open_page().digest())));
        }
    }

    /// Keeps for good how the hold or the deal with this `id` has ended. Call it only once for an id.
    pub fn record_end(&mut self, id: &Digest, end: &impl BorshSerialize) {
        self.push(end_key(id), &BookRecord::End(encode(end)));
    }

    /// Adds the part of a job that an earlier version ran, unless the book has that part of that job already.
    pub fn import(&mut self, key: Key, part: OldPart) {
        let key = match self.find(&key) {
            Some(BookRecord::Old(other)) if other.first.job != part.first.job => {
                rival_key(&key, part.first.job)
            }
            _ => key,
        };
        if self.find(&key).is_none() {
            self.push(key, &BookRecord::Old(part));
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
