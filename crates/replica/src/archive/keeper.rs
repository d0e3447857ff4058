//! Opens the archive, takes the ledger's closed pages into it, and keeps the number of runs small.

use std::borrow::Borrow;
use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_ledger::{Ledger, NamePage, Shelf};
use switchyard_store::{Disks, StoreError};
use switchyard_types::*;

use super::run::{Run, RunWriter, Shape, merge};
use super::slots::Slots;
use super::{Archive, Index, PAGE_SLOT_BYTES};

/// What each merge writes in a step: 512 KiB, or 32,000 names.
const BUCKETS_PER_STEP: u64 = 256;

pub(crate) struct Keeper {
    pub archive: Arc<Archive>,
    /// How many pages make a run of the shortest kind.
    run_pages: u64,
    merges: Vec<RunWriter>,
}

impl Keeper {
    /// Takes the runs that are sound, and then every page that follows on from them.
    pub fn open(
        disks: &Disks,
        book: &'static str,
        network: NetworkId,
        run_pages: u64,
    ) -> Result<Self, StoreError> {
        let disk = disks.data.clone();
        let slots = Slots::open(&disk, book, &network, PAGE_SLOT_BYTES)?;
        let (index, salt) = sound_runs(disks, book, &network, &slots)?;
        let (last_read, damaged, wants_restart) = Default::default();
        let index = RwLock::new(index);
        let archive = Archive { disk, network, book, slots, salt, index, last_read, damaged, wants_restart };
        let mut keeper = Self { archive: Arc::new(archive), run_pages, merges: Vec::new() };
        // A killed process may have left pages unsynced, and nothing may rest on them until they are durable.
        keeper.archive.sync()?;
        while let Some(page) = keeper.archive.stored(keeper.archive.pages())
            && page.before == keeper.archive.index.read().digest
        {
            keeper.hold(&page)?;
            keeper.merge()?;
        }
        Ok(keeper)
    }

    pub fn step(&mut self, ledger: &RwLock<Ledger>) -> Result<(), StoreError> {
        let first = self.archive.pages();
        let pages: Vec<_> = ledger.read().closed_name_pages(first).take(self.run_pages as usize).collect();
        self.append(&pages)
    }

    /// An empty page that follows on from those held.
    pub(super) fn next_page(&self) -> NamePage {
        NamePage::after(self.archive.index.read().digest)
    }

    pub(super) fn append(&mut self, pages: &[impl Borrow<NamePage>]) -> Result<(), StoreError> {
        if !pages.is_empty() {
            let mut numbered = (self.archive.pages()..).zip(pages);
            numbered.try_for_each(|(number, page)| self.archive.store(number, page.borrow()))?;
            self.archive.sync()?;
            pages.iter().try_for_each(|page| self.hold(page.borrow()))?;
        }
        self.merge()
    }

    /// Indexes the next page, which is durable.
    fn hold(&mut self, page: &NamePage) -> Result<(), StoreError> {
        let (archive, number, digest) = (&self.archive, self.archive.pages(), page.digest());
        let entries: Vec<_> = page.keys().map(|key| (archive.hash(key), number as u32)).collect();
        let mut index = archive.index.write();
        index.recent.extend(entries);
        (index.pages, index.digest) = (number + 1, digest);
        let pages = index.pages_in_runs()..index.pages;
        drop(index);
        if pages.end - pages.start < self.run_pages {
            return Ok(());
        }
        let entries: Vec<_> = archive.index.read().recent.iter().copied().collect();
        let shape = Shape { salt: archive.salt, entries: entries.len() as u64 };
        let entries = Box::new(entries.into_iter().map(Ok));
        let mut writer = RunWriter::new(archive, pages, shape, entries)?;
        while !writer.write(&*archive.disk, BUCKETS_PER_STEP)? {}
        let mut index = archive.index.write();
        Arc::make_mut(&mut index.runs).push(Arc::new(writer.run));
        let _freed_without_the_lock = std::mem::take(&mut index.recent);
        drop(index);
        Ok(())
    }

    /// Every merge that is due takes a step, so that a long one holds up no short one.
    pub(super) fn merge(&mut self) -> Result<(), StoreError> {
        let (archive, runs) = (self.archive.clone(), self.archive.index.read().runs.clone());
        for pair in runs.windows(2).filter(|pair| are_halves(&pair[0], &pair[1])) {
            let pages = pair[0].pages.start..pair[1].pages.end;
            let mut writer = match self.merges.iter().position(|merge| merge.run.pages == pages) {
                Some(place) => self.merges.remove(place),
                None => {
                    let shape =
                        Shape { entries: pair[0].shape.entries + pair[1].shape.entries, ..pair[0].shape };
                    let entries = merge(pair[0].clone().entries(), pair[1].clone().entries());
                    RunWriter::new(&archive, pages, shape, entries)?
                }
            };
            match writer.write(&*archive.disk, BUCKETS_PER_STEP) {
                Ok(true) => self.replace(pair, writer.run)?,
                Ok(false) => self.merges.push(writer),
                Err(error) if error.is_damage() => {
                    pair.iter().for_each(|run| _ = archive.discard(run, &error))
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn replace(&self, halves: &[Arc<Run>], whole: Run) -> Result<(), StoreError> {
        let mut index = self.archive.index.write();
        let place = index.runs.partition_point(|run| run.pages.start < whole.pages.start);
        Arc::make_mut(&mut index.runs).splice(place..place + 2, [Arc::new(whole)]);
        drop(index);
        halves
            .iter()
            .try_for_each(|half| self.archive.disk.remove(&Run::name(self.archive.book, &half.pages)))
    }
}

/// Runs pair off like the digits of a binary counter, so none is ever in two merges.
fn are_halves(left: &Run, right: &Run) -> bool {
    let length = left.pages.end - left.pages.start;
    right.pages.end - right.pages.start == length && left.pages.start.is_multiple_of(2 * length)
}

/// The runs that cover the pages from the first on, with their salt. All others are removed.
fn sound_runs(
    disks: &Disks,
    book: &str,
    network: &NetworkId,
    slots: &Slots,
) -> Result<(Index, u64), StoreError> {
    let (disk, mut index, mut salt) = (&*disks.data, Index::default(), None);
    for pages in Run::list(disk, book)? {
        let sound = || {
            let run = Run::open(&disks.data, network, book, pages.clone()).ok()?;
            let last = slots.read::<NamePage>(pages.end - 1).map(|last| last.digest());
            let digest = last.or_else(|_| slots.read::<NamePage>(pages.end).map(|next| next.before)).ok()?;
            (*salt.get_or_insert(run.shape.salt) == run.shape.salt).then_some((run, digest))
        };
        match (pages.start == index.pages).then(sound).flatten() {
            Some((run, digest)) => {
                (index.pages, index.digest) = (pages.end, digest);
                Arc::make_mut(&mut index.runs).push(Arc::new(run));
            }
            None => disk.remove(&Run::name(book, &pages))?,
        }
    }
    Ok((index, salt.unwrap_or(disks.fresh_token)))
}
