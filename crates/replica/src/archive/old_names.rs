//! The names in version 1 blocks, with their results.
//!
//! Version 1 kept a name for a week and without its result, so the ledger's book lacks them. A validator copies
//! them from the history that it holds into an archive of its own, which pruning leaves alone. Validators hold
//! different histories, so execution never reads it: the gateway does, before it has a submission ordered.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use switchyard_ledger::{NamePage, NameRecord, Shelf};
use switchyard_store::{Disks, History, ReadError, StoreError};
use switchyard_types::*;

use super::Keeper;
use super::run::Run;
use crate::slots::Slots;

const FILE: &str = "old-names";
const COVERED_FILE: &str = "old-names-covered";
const COVERED_SLOT_BYTES: usize = 512;
const COMMITS_PER_STEP: usize = 32;

type Commits = Box<dyn Iterator<Item = Result<Commit, ReadError>> + Send>;

pub(crate) struct OldNames {
    pub keeper: Keeper,
    /// A read has found damage, and the next start makes the archive again.
    pub must_reopen: bool,
    /// The chain is past version 1, and no block of it that is held waits to be copied.
    pub is_current: Arc<AtomicBool>,
    history: History,
    is_needed: bool,
    /// The blocks whose names have been copied.
    covered: Range<Height>,
    /// Holds `covered` with the number of pages, as of the last pass that could read all its blocks.
    record: Slots,
    is_flawed: bool,
    pass: Option<Pass>,
}

struct Pass {
    commits: Commits,
    page: NamePage,
    /// What is covered once it ends.
    covers: Range<Height>,
}

impl OldNames {
    /// Copies all that the history holds and the archive lacks. Without a record, it starts afresh.
    pub fn open(
        disks: &Disks,
        genesis: &Genesis,
        history: History,
        run_pages: u64,
    ) -> Result<Self, StoreError> {
        let (disk, network) = (&disks.data, genesis.id());
        let record = Slots::open(disk, COVERED_FILE, &network, COVERED_SLOT_BYTES)?;
        let recorded = record.read::<(Height, Height, u64)>(0).ok();
        if recorded.is_none() && disk.open(FILE)?.is_some() {
            Run::list(&**disk, FILE)?.iter().try_for_each(|pages| disk.remove(&Run::name(FILE, pages)))?;
            disk.remove(FILE)?;
        }
        let keeper = Keeper::open(disks, FILE, network, run_pages)?;
        let whole = recorded.filter(|(_, _, pages)| *pages <= keeper.archive.pages());
        let covered = whole.map(|(first, end, _)| first..end).unwrap_or_default();
        let is_needed = genesis.version == 1;
        let mut names = Self {
            keeper,
            must_reopen: false,
            is_current: Arc::default(),
            history,
            is_needed,
            covered,
            record,
            is_flawed: false,
            pass: None,
        };
        names.begin(names.history.tip().height.next());
        while names.pass.is_some() {
            names.copy_one()?;
        }
        names.step()?;
        Ok(names)
    }

    /// Takes in the blocks that have come since the start: the last of version 1, and those fetched from peers.
    pub fn step(&mut self) -> Result<(), StoreError> {
        let upgraded_at = self.is_needed.then(|| self.upgraded_at()).flatten();
        if let Some(end) = upgraded_at.filter(|_| self.pass.is_none()) {
            self.begin(end);
        }
        self.is_current
            .store(!self.is_needed || upgraded_at.is_some() && self.pass.is_none(), Ordering::Release);
        for _ in 0..COMMITS_PER_STEP {
            self.copy_one()?;
        }
        self.keeper.merge()?;
        let archive = &self.keeper.archive;
        if archive.must_restart() || !archive.damaged.lock().is_empty() {
            archive.disk.remove(COVERED_FILE)?;
            self.must_reopen = true;
        }
        Ok(())
    }

    /// The first height of version 2.
    fn upgraded_at(&self) -> Option<Height> {
        let is_upgrade = |header: &&Header| {
            header.next_epoch.as_ref().is_some_and(|next| next.version > FormatVersion::V1)
        };
        self.history
            .handoffs()
            .iter()
            .map(|handoff| &handoff.header)
            .find(is_upgrade)
            .map(|last| last.height.next())
    }

    /// Begins a pass over the version 1 blocks before `end` that are held and not covered, if there are any.
    fn begin(&mut self, end: Height) {
        let (oldest, end) = (self.history.oldest(), self.upgraded_at().unwrap_or(end));
        let (first, from) = match self.covered.contains(&oldest) {
            true => (self.covered.start, self.covered.end),
            false => (oldest, oldest),
        };
        if self.is_needed && from < end {
            tracing::info!(%from, %end, "copying the names of version 1 from the history");
            let commits = Box::new(self.history.commits_with_names(from..end));
            self.pass = Some(Pass { commits, page: self.keeper.next_page(), covers: first..end });
        }
    }

    /// A name that had lapsed may have been used again, and then its first use is kept.
    fn copy_one(&mut self) -> Result<(), StoreError> {
        let Self { pass: Some(Pass { commits, page, .. }), keeper, .. } = self else { return Ok(()) };
        let commit = match commits.next() {
            None => return self.finish(),
            Some(Ok(commit)) => commit,
            Some(Err(error)) => {
                tracing::warn!(%error, "some names of version 1 cannot be copied before the next start");
                self.is_flawed = true;
                return Ok(());
            }
        };
        for block in commit.steps.iter().flat_map(Step::blocks) {
            for (key, record) in block.entries.iter().filter_map(|entry| NameRecord::of(entry, &block.header))
            {
                if page.find(&key).next().is_some()
                    || keeper.archive.find(&[key], u64::MAX).is_ok_and(|found| !found.is_empty())
                {
                    continue;
                }
                while !page.add(&key, &record) {
                    keeper.append(std::slice::from_ref(page))?;
                    *page = keeper.next_page();
                }
            }
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<(), StoreError> {
        let Pass { page, covers, .. } = self.pass.take().expect("a pass is under way");
        if page.keys().next().is_some() {
            self.keeper.append(&[page])?;
        }
        self.covered = covers;
        if self.is_flawed {
            return Ok(());
        }
        self.record.write(0, &(self.covered.start, self.covered.end, self.keeper.archive.pages()))?;
        self.record.sync()
    }
}
