//! Opens the archive, takes the ledger's closed pages into it, and keeps the number of runs small.

use std::borrow::Borrow;
use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_ledger::{NamePage, Shelf, Unreadable};
use switchyard_store::{Disks, StoreError};
use switchyard_types::NetworkId;

use super::run::{Run, RunWriter, entry};
use super::{Archive, Index, PAGE_SLOT_BYTES, PAGES_FILE, digest_in};
use crate::slots::{Slots, unless_damaged};
use crate::sorted::merge;
use crate::{AnyLedger, ReplicaError};

pub(crate) struct Keeper {
    pub archive: Arc<Archive>,
    /// How many pages make a run of the shortest kind.
    run_pages: u64,
    merges: Vec<RunWriter>,
}

impl Keeper {
    /// Takes the runs that are sound, and then every page that follows on from them.
    pub fn open(disks: &Disks, network: NetworkId, run_pages: u64) -> Result<Self, StoreError> {
        let slots = Slots::open(&disks.data, PAGES_FILE, &network, PAGE_SLOT_BYTES)?;
        let (index, salt) = sound_runs(disks, &network, &slots)?;
        let (last_read, damaged, wants_restart, has_let_go) = Default::default();
        let (disk, index) = (disks.data.clone(), RwLock::new(index));
        let archive =
            Archive { disk, network, slots, salt, index, last_read, damaged, wants_restart, has_let_go };
        let mut keeper = Self { archive: Arc::new(archive), run_pages, merges: Vec::new() };
        keeper.take_stored(u64::MAX)?;
        Ok(keeper)
    }

    /// Holds the pages before `end` that the file has, as far as they follow on. It writes them again, since after
    /// a failed sync the system's cache may show bytes that it will never write unasked.
    fn take_stored(&mut self, end: u64) -> Result<(), StoreError> {
        loop {
            let (first, mut digest) = self.archive.end();
            let mut pages = Vec::new();
            for number in first..end.min(first + self.run_pages) {
                let Some(page) = self.archive.read(number)?.filter(|page| page.before == digest) else {
                    break;
                };
                digest = page.digest();
                pages.push(page);
            }
            if pages.is_empty() {
                return Ok(());
            }
            self.append(&pages)?;
        }
    }

    /// Begins a replay. The file may be newer than the log, or come from a chain that was given up. So the pages
    /// beyond those that `ledger` rests on are in doubt, until the replay has made the same.
    pub fn doubt_beyond(&self, ledger: &AnyLedger) {
        let mut index = self.archive.index.write();
        index.doubted = index.pages - ledger.closed_name_page_count();
    }

    /// Follows each round of a replay.
    pub fn confirm(&mut self, ledger: &RwLock<AnyLedger>) -> Result<(), ReplicaError> {
        for page in ledger.read().closed_name_pages(self.archive.pages()) {
            if self.archive.index.read().doubted == 0 {
                break;
            }
            if self.archive.read(self.archive.pages())?.as_ref() == Some(&page) {
                self.archive.index.write().doubted -= 1;
            } else {
                self.drop_doubted()?;
            }
        }
        if self.archive.index.read().doubted == 0 {
            let closed = ledger.read().closed_name_page_count();
            (self.archive.pages()..=closed)
                .step_by(self.run_pages as usize)
                .try_for_each(|_| self.step(ledger))?;
        }
        Ok(())
    }

    /// Ends a replay. The pages stay in the file, where a download takes those that it can prove.
    pub fn drop_doubted(&mut self) -> Result<(), ReplicaError> {
        let (archive, end) = (self.archive.clone(), self.archive.pages());
        if archive.index.read().doubted == 0 {
            return Ok(());
        }
        let mut kept = Vec::clone(&archive.index.read().runs);
        for run in kept.extract_if(.., |run| run.pages.end > end) {
            archive.disk.remove(&Run::name(&run.pages))?;
        }
        archive.disk.sync()?;
        (*archive.index.write(), *archive.last_read.lock(), self.merges) =
            (Index::of(kept), None, Vec::new());
        self.take_stored(end)?;
        if archive.pages() < end { Err(Unreadable.into()) } else { Ok(()) }
    }

    pub fn step(&mut self, ledger: &RwLock<AnyLedger>) -> Result<(), StoreError> {
        let first = self.archive.pages();
        let pages: Vec<_> = ledger.read().closed_name_pages(first).take(self.run_pages as usize).collect();
        self.append(&pages)
    }

    pub fn append(&mut self, pages: &[impl Borrow<NamePage>]) -> Result<(), StoreError> {
        for (number, page) in (self.archive.end().0..).zip(pages) {
            // The file holds one chain, so that a run which agrees with its last page agrees with all.
            if self.archive.read(number)?.is_some_and(|other| other != *page.borrow()) {
                self.archive.slots.truncate(number)?;
            }
            self.archive.store(number, page.borrow())?;
        }
        if !pages.is_empty() {
            self.archive.sync()?;
        }
        pages.iter().try_for_each(|page| self.hold(page.borrow()))?;
        self.merge()
    }

    /// Indexes the next page, which is durable.
    fn hold(&mut self, page: &NamePage) -> Result<(), StoreError> {
        let (archive, (number, _), digest) = (&self.archive, self.archive.end(), page.digest());
        let entries: Vec<_> = page.keys().map(|key| entry(archive.hash(key), number as u32)).collect();
        let mut index = archive.index.write();
        index.recent.extend(entries);
        (index.pages, index.digest) = (number + 1, digest);
        let pages = index.pages_in_runs()..index.pages;
        drop(index);
        if pages.end - pages.start < self.run_pages {
            return Ok(());
        }
        let entries: Vec<_> = archive.index.read().recent.iter().copied().collect();
        let count = entries.len() as u64;
        let mut writer =
            RunWriter::new(archive, (pages, digest), count, Box::new(entries.into_iter().map(Ok)))?;
        while !writer.file.step()? {}
        let mut index = archive.index.write();
        Arc::make_mut(&mut index.runs).push(Arc::new(writer.into_run()));
        let _freed_without_the_lock = std::mem::take(&mut index.recent);
        drop(index);
        Ok(())
    }

    /// Every merge that is due takes a step, so that a long one holds up no short one.
    fn merge(&mut self) -> Result<(), StoreError> {
        let (archive, runs) = (self.archive.clone(), self.archive.index.read().runs.clone());
        for pair in runs.windows(2).filter(|pair| are_halves(&pair[0], &pair[1])) {
            let (pages, left, right) = (pair[0].pages.start..pair[1].pages.end, &pair[0].file, &pair[1].file);
            let mut writer = match self.merges.iter().position(|merge| merge.pages == pages) {
                Some(place) => self.merges.remove(place),
                None => {
                    let entries = merge(left.clone().all(), right.clone().all());
                    RunWriter::new(
                        &archive,
                        (pages, right.label().anchor),
                        left.count() + right.count(),
                        entries,
                    )?
                }
            };
            match writer.file.step() {
                Ok(true) => self.replace(pair, writer.into_run())?,
                Ok(false) => self.merges.push(writer),
                Err(error) if error.is_damage() => pair.iter().for_each(|run| _ = archive.fail(run, &error)),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn replace(&self, halves: &[Arc<Run>], whole: Run) -> Result<(), StoreError> {
        let Archive { index, disk, .. } = &*self.archive;
        let mut index = index.write();
        let place = index.runs.partition_point(|run| run.pages.start < whole.pages.start);
        Arc::make_mut(&mut index.runs).splice(place..place + 2, [Arc::new(whole)]);
        drop(index);
        halves.iter().try_for_each(|half| disk.remove(&Run::name(&half.pages)))
    }
}

/// Runs pair off like the digits of a binary counter, so none is ever in two merges.
fn are_halves(left: &Run, right: &Run) -> bool {
    let length = left.pages.end - left.pages.start;
    right.pages.end - right.pages.start == length && left.pages.start.is_multiple_of(2 * length)
}

/// The runs that cover the file's pages from the first on, with their salt. All others are removed.
fn sound_runs(disks: &Disks, network: &NetworkId, slots: &Slots) -> Result<(Index, u64), StoreError> {
    let (mut runs, mut salt) = (Vec::<Arc<Run>>::new(), None);
    for pages in Run::list(&*disks.data)? {
        if !pages.is_empty()
            && pages.start == runs.last().map_or(0, |run| run.pages.end)
            && let Some(run) = unless_damaged(Run::open(&disks.data, network, pages.clone()))?
            && digest_in(slots, pages.end - 1)? == Some(run.file.label().anchor)
            && *salt.get_or_insert(run.file.label().salt) == run.file.label().salt
        {
            runs.push(Arc::new(run));
        } else {
            tracing::info!(?pages, "removing an index of names that is of no use");
            disks.data.remove(&Run::name(&pages))?;
        }
    }
    Ok((Index::of(runs), salt.unwrap_or(disks.fresh_token)))
}
