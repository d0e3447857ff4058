//! The closed pages of the ledger's book of names on disk, with an index. Pruning leaves them alone.
//!
//! The pages are the same on every validator, and each is proved by the digest in the next. The index is this
//! validator's own, and can be made again from the pages: the newest few are indexed in memory, and the rest
//! by runs, of which two of one length merge into one. So a look-up reads at most one slot for each doubling
//! of the book, and memory stays level.

mod filter;
mod keeper;
mod old_names;
mod repair;
mod run;
mod slots;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

pub(crate) use keeper::Keeper;
pub(crate) use old_names::OldNames;
use parking_lot::{Mutex, RwLock};
pub(crate) use repair::Repair;
use run::{Entry, Run};
use slots::{SLOT_HEAD_BYTES, Slots};
use switchyard_crypto::HashDomain;
use switchyard_ledger::{NAME_PAGE_BYTES_MAX, NameKey, NamePage, NameRecord, Shelf, Unreadable};
use switchyard_store::{Disk, Meter, StoreError};
use switchyard_types::*;

/// Holds the pages of the ledger's book.
pub(crate) const PAGES_FILE: &str = "names";
const PAGE_SLOT_BYTES: usize = (NAME_PAGE_BYTES_MAX + SLOT_HEAD_BYTES).next_power_of_two();
const INDEX: HashDomain = HashDomain::new("switchyard 2 name index");

pub(crate) struct Archive {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    /// The name of the file of pages.
    book: &'static str,
    slots: Slots,
    /// Keeps clients from choosing names that all fall into one bucket.
    salt: u64,
    /// Never held across I/O.
    index: RwLock<Index>,
    /// Reruns come in the order of their first run, so they mostly want the page that was read last.
    last_read: Mutex<Option<(u64, Arc<NamePage>)>>,
    damaged: Mutex<BTreeSet<u64>>,
    /// The executor has stopped for want of a record, or a run has been lost. A new start mends either.
    wants_restart: AtomicBool,
}

#[derive(Default)]
struct Index {
    /// They cover consecutive ranges from the first page on.
    runs: Arc<Vec<Arc<Run>>>,
    /// The entries of the pages after the runs.
    recent: BTreeSet<Entry>,
    pages: u64,
    /// That of the last page.
    digest: Digest,
}

impl Index {
    fn pages_in_runs(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.pages.end)
    }
}

impl Archive {
    fn hash(&self, key: &NameKey) -> u64 {
        u64::from_le_bytes(
            *INDEX.hash_value(&(self.salt, key)).0.first_chunk().expect("a digest has 32 bytes"),
        )
    }

    /// What the file has in that place, if it is sound. A download writes pages before they are held.
    pub fn stored(&self, number: u64) -> Option<NamePage> {
        self.slots.read(number).ok()
    }

    /// The caller has proved that `page` is the book's.
    pub fn store(&self, number: u64, page: &NamePage) -> Result<(), StoreError> {
        self.slots.write(number, page)?;
        self.damaged.lock().remove(&number);
        Ok(())
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.slots.sync()
    }

    /// One of the pages that are held. Damage is noted, so that it gets repaired.
    fn page(&self, number: u64) -> Result<NamePage, Unreadable> {
        self.slots.read(number).map_err(|error| {
            if self.damaged.lock().insert(number) {
                tracing::warn!(%error, "found a damaged page of names, and will fetch it from peers");
            }
            Unreadable
        })
    }

    /// A page for a peer, if it is held and sound.
    pub fn serve(&self, number: u64, meter: &Meter) -> Option<NamePage> {
        meter.count(PAGE_SLOT_BYTES);
        (number < self.pages()).then(|| self.page(number).ok())?
    }

    fn cached_page(&self, number: u64) -> Result<Arc<NamePage>, Unreadable> {
        if let Some((_, page)) = self.last_read.lock().clone().filter(|(last, _)| *last == number) {
            return Ok(page);
        }
        let page = Arc::new(self.page(number)?);
        *self.last_read.lock() = Some((number, page.clone()));
        Ok(page)
    }

    /// Whether it holds the first so many `pages` of the book in which the last of them has this `digest`.
    pub fn holds(&self, pages: u64, digest: Digest) -> bool {
        let differs = || self.stored(pages - 1).is_some_and(|last| last.digest() != digest);
        pages == 0 || pages <= self.pages() && !differs()
    }

    /// Removes a run that cannot be read. The next start makes it again.
    fn discard(&self, run: &Run, error: &StoreError) -> Unreadable {
        tracing::warn!(%error, "found a damaged index of names, and will make it again");
        if let Err(error) = self.disk.remove(&Run::name(self.book, &run.pages)) {
            tracing::error!(%error, "cannot remove a damaged index of names");
        }
        self.restart_when_whole();
        Unreadable
    }

    /// Removes the runs from the first damaged page on, so that the next start holds only the pages before it.
    pub fn let_go_of_damaged(&self) -> Result<(), StoreError> {
        let Some(first) = self.damaged.lock().first().copied() else { return Ok(()) };
        let runs = self.index.read().runs.clone();
        let mut lost = runs.iter().filter(|run| run.pages.end > first);
        lost.try_for_each(|run| self.disk.remove(&Run::name(self.book, &run.pages)))
    }

    pub fn restart_when_whole(&self) {
        self.wants_restart.store(true, Relaxed);
    }

    pub fn must_restart(&self) -> bool {
        self.wants_restart.load(Relaxed) && self.damaged.lock().is_empty()
    }
}

impl Shelf for Archive {
    fn pages(&self) -> u64 {
        self.index.read().pages
    }

    fn find(&self, key: &NameKey, pages: u64) -> Result<Option<NameRecord>, Unreadable> {
        let hash = self.hash(key);
        let (runs, mut found): (_, Vec<_>) = {
            let index = self.index.read();
            let recent = index.recent.range((hash, 0)..=(hash, u32::MAX));
            (index.runs.clone(), recent.map(|entry| entry.1).collect())
        };
        for run in runs.iter() {
            run.find(hash, &mut found).map_err(|error| self.discard(run, &error))?;
        }
        for number in found.into_iter().map(u64::from).filter(|number| *number < pages) {
            if let Some(record) = self.cached_page(number)?.find(key) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }
}
