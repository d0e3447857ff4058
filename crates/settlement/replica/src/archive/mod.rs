//! The closed pages of the ledger's book of names on disk, with an index. Pruning leaves them alone.
//!
//! The pages are the same on every validator, and each is proved by the digest in the next. The index is this
//! validator's own, and can be made again from the pages: the newest few are indexed in memory, and the rest
//! by runs, of which two of one length merge into one. So a look-up reads at most one slot for each doubling
//! of the book, and memory stays level.

mod filter;
mod keeper;
mod repair;
mod run;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

pub(crate) use keeper::Keeper;
use parking_lot::{Mutex, RwLock};
pub(crate) use repair::Repair;
use run::{Entry, Run, entry, page_of};
use switchyard_crypto::HashDomain;
use switchyard_ledger::{BookRecord, NAME_PAGE_BYTES_MAX, NameKey, NamePage, Shelf, Unreadable};
use switchyard_legacy as legacy;
use switchyard_store::{Disk, Meter, StoreError};
use switchyard_types::{Digest, NetworkId};

use crate::any_ledger::same_page;
use crate::slots::{SLOT_HEAD_BYTES, Slots, unless_damaged};

/// Holds the pages of the ledger's book.
const PAGES_FILE: &str = "names";
pub(crate) const PAGE_SLOT_BYTES: usize = (NAME_PAGE_BYTES_MAX + SLOT_HEAD_BYTES).next_power_of_two();
const INDEX: HashDomain = HashDomain::new("switchyard 2 name index");

pub(crate) struct Archive {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    slots: Slots,
    /// Keeps clients from choosing names that pass the filters.
    salt: u64,
    /// Never held across I/O.
    index: RwLock<Index>,
    /// Reruns come in the order of their first run, so they mostly want the page that was read last.
    last_read: Mutex<Option<(u64, Arc<NamePage>)>>,
    damaged: Mutex<BTreeSet<u64>>,
    /// The executor has stopped for want of a record, or a run has been lost. A new start mends either.
    wants_restart: AtomicBool,
    /// That start will do without the damaged pages.
    has_let_go: AtomicBool,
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
    /// So many of the last pages wait for a start's replay to confirm them, and do not count as held.
    doubted: u64,
}

impl Index {
    fn of(runs: Vec<Arc<Run>>) -> Self {
        let (pages, digest) =
            runs.last().map(|run| (run.pages.end, run.file.label().anchor)).unwrap_or_default();
        Self { runs: Arc::new(runs), pages, digest, ..Self::default() }
    }

    fn pages_in_runs(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.pages.end)
    }
}

/// The digest of a page in the file. The page after it gives that too.
fn digest_in(slots: &Slots, number: u64) -> Result<Option<Digest>, StoreError> {
    match unless_damaged(slots.read::<NamePage>(number))? {
        Some(page) => Ok(Some(page.digest())),
        None => Ok(unless_damaged(slots.read::<NamePage>(number + 1))?.map(|next| next.before)),
    }
}

impl Archive {
    /// How many pages are indexed, and the digest of the last.
    pub fn end(&self) -> (u64, Digest) {
        let index = self.index.read();
        (index.pages, index.digest)
    }

    fn read(&self, number: u64) -> Result<Option<NamePage>, StoreError> {
        unless_damaged(self.slots.read(number))
    }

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
            if !error.is_damage() {
                tracing::error!(%error, "cannot read a page of names");
            } else if self.damaged.lock().insert(number) {
                tracing::warn!(%error, "found a damaged page of names, and will fetch it from peers");
            }
            Unreadable
        })
    }

    /// A page for a peer, if it is sound. The peer knows its digest, so it need not be one that is held.
    pub fn serve(&self, number: u64, meter: &Meter) -> Option<NamePage> {
        meter.count(PAGE_SLOT_BYTES);
        if number < self.pages() {
            self.page(number).ok()
        } else {
            (number < u32::MAX.into()).then(|| self.stored(number))?
        }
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
    pub fn holds(&self, pages: u64, digest: Digest) -> Result<bool, StoreError> {
        Ok(pages == 0 || pages <= self.pages() && digest_in(&self.slots, pages - 1)? == Some(digest))
    }

    /// A run could not be read. If it is damaged it is removed, and the next start makes it again.
    fn fail(&self, run: &Run, error: &StoreError) -> Unreadable {
        if !error.is_damage() {
            tracing::error!(%error, "cannot read an index of names");
            return Unreadable;
        }
        tracing::warn!(%error, "found a damaged index of names, and will make it again");
        if let Err(error) = self.disk.remove(&Run::name(&run.pages)) {
            tracing::error!(%error, "cannot remove a damaged index of names");
        }
        self.restart_when_whole();
        Unreadable
    }

    /// Each page among the first so many `pages` that may hold one of `keys`, with that key's place, in the pages'
    /// order. The disk is told of all the reads before the first is awaited, so that it makes them side by side.
    fn candidates(&self, keys: &[NameKey], pages: u64) -> Result<Vec<(u64, usize)>, Unreadable> {
        let hashes: Vec<_> = keys.iter().map(|key| self.hash(key)).enumerate().collect();
        let (index, mut found) = (self.index.read(), Vec::new());
        for &(place, hash) in &hashes {
            found.extend(
                index.recent.range(entry(hash, 0)..=entry(hash, u32::MAX)).map(|its| (page_of(its), place)),
            );
        }
        let (runs, mut reads) = (index.runs.clone(), Vec::new());
        drop(index);
        for run in runs.iter() {
            reads.extend(
                hashes.iter().filter(|(_, hash)| !run.filter.rules_out(*hash)).map(|key| (run, *key)),
            );
        }
        reads.iter().skip(1).for_each(|(run, (_, hash))| run.file.prefetch(&entry(*hash, 0)));
        for (run, (place, hash)) in reads {
            for its in run.file.between(entry(hash, 0), entry(hash, u32::MAX)) {
                found.push((page_of(&its.map_err(|error| self.fail(run, &error))?), place));
            }
        }
        found.retain(|(number, _)| *number < pages);
        found.sort_unstable();
        found.chunk_by(|one, other| one.0 == other.0).skip(1).for_each(|same| self.slots.prefetch(same[0].0));
        Ok(found)
    }

    /// Removes the runs from the first damaged page on, so that the next start holds only the pages before it.
    pub fn let_go_of_damaged(&self) -> Result<(), StoreError> {
        let Some(first) = self.damaged.lock().first().copied() else { return Ok(()) };
        let runs = self.index.read().runs.clone();
        let mut lost = runs.iter().filter(|run| run.pages.end > first);
        lost.try_for_each(|run| self.disk.remove(&Run::name(&run.pages)))
    }

    pub fn restart_when_whole(&self) {
        self.wants_restart.store(true, Relaxed);
    }

    /// Whether only a damaged page keeps a new start waiting.
    fn waits_for_page(&self) -> bool {
        self.wants_restart.load(Relaxed) && !self.must_restart()
    }

    fn restart_without_damaged(&self) -> Result<(), StoreError> {
        self.let_go_of_damaged()?;
        self.has_let_go.store(true, Relaxed);
        Ok(())
    }

    pub fn must_restart(&self) -> bool {
        self.wants_restart.load(Relaxed) && (self.has_let_go.load(Relaxed) || self.damaged.lock().is_empty())
    }
}

impl Shelf for Archive {
    fn pages(&self) -> u64 {
        let index = self.index.read();
        index.pages - index.doubted
    }

    fn find(&self, keys: &[NameKey], pages: u64) -> Result<Vec<(NameKey, BookRecord)>, Unreadable> {
        let mut found = Vec::new();
        for (number, place) in self.candidates(keys, pages)? {
            found.extend(self.cached_page(number)?.find(&keys[place]).map(|record| (keys[place], record)));
        }
        Ok(found)
    }
}

impl legacy::Shelf for Archive {
    fn pages(&self) -> u64 {
        Shelf::pages(self)
    }

    fn find(&self, keys: &[NameKey], pages: u64) -> Result<Vec<(NameKey, legacy::NameRecord)>, Unreadable> {
        let mut found = Vec::new();
        for (number, place) in self.candidates(keys, pages)? {
            let page: legacy::NamePage = same_page(&self.cached_page(number)?);
            found.extend(page.find(&keys[place]).map(|record| (keys[place], record)));
        }
        Ok(found)
    }
}
