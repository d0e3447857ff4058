//! An index of the blocks that touch each account, so that a read about one account passes over the others.
//!
//! It is made from the history, in the background, and nothing depends on it: a block that it does not cover is
//! simply read.

mod span;
mod touched;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use switchyard_store::{Disk, History, ReadError, StoreError};
use switchyard_types::{AccountId, Height, NetworkId};

use self::span::{BLOCKS_MAX, MARK_BYTES, Mark, Span};
use self::touched::touched;
use crate::sorted::{Label, Sorted, SortedWriter};

/// What reading a block costs beside its transfers, in transfers.
const BLOCK_WEIGHT: usize = 20;

/// Marks the blocks that may change accounts without naming them, by raising a fence or by opening in bulk.
pub(crate) const ANY_ACCOUNT: AccountId = AccountId(u32::MAX);

pub struct Activity {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    history: History,
    /// A run ends once it has this many marks.
    run_marks: usize,
    /// Those on disk.
    runs: RwLock<BTreeSet<Span>>,
    /// The run that is being made, with its marks in the order of their blocks.
    open: RwLock<(Span, Vec<Mark>)>,
    /// The runs on disk cover these blocks without a break. Held for the whole of a step.
    covered: Mutex<Span>,
}

impl Activity {
    /// Stands for all the accounts that one order opens, in that order's block.
    pub const OPENED_IN_BULK: AccountId = AccountId(u32::MAX - 1);

    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        network: NetworkId,
        history: History,
        run_marks: usize,
    ) -> Result<Self, StoreError> {
        let (listed, end) = (disk.list()?, history.tip().height.next());
        let (runs, beyond): (BTreeSet<_>, _) =
            listed.iter().filter_map(|name| Span::from_name(name)).partition(|run| run.end <= end);
        beyond.iter().try_for_each(|run| disk.remove(&run.name()))?;
        Ok(Self {
            disk,
            network,
            history,
            run_marks,
            runs: runs.into(),
            open: RwLock::default(),
            covered: Mutex::default(),
        })
    }

    /// A height before which no block, from `height` on, touches `account`. It is `height` if that block may.
    /// One call looks at one run, so call it again from a higher result.
    pub fn quiet_until(&self, account: AccountId, height: Height) -> Height {
        {
            let (run, marks) = &*self.open.read();
            if run.holds(height) {
                let wanted = run.mark(account, height);
                let later = &marks[marks.partition_point(|mark| mark[4..] < wanted[4..])..];
                return run.height_of(later.iter().copied().find(|mark| mark[..4] == wanted[..4]));
            }
        }
        let Some(run) = self.run_at(height) else { return height };
        self.find(run, account, height).unwrap_or_else(|error| {
            if error.is_damage() {
                tracing::warn!(%error, "a part of the index of accounts will be made again");
                self.forget(run).ok();
                *self.covered.lock() = Span::default();
            }
            height
        })
    }

    fn find(&self, run: Span, account: AccountId, height: Height) -> Result<Height, StoreError> {
        let file = Sorted::<MARK_BYTES>::open(&self.disk, &self.network, &run.name())?;
        if file.label() != self.label(run) {
            return Err(StoreError::Damaged { file: run.name(), offset: 0 });
        }
        let mut marks = file.between(run.mark(account, height), run.mark(account, Height(run.end.0 - 1)));
        Ok(run.height_of(marks.next().transpose()?))
    }

    /// A recovery that gives up any of the run's blocks ends an era at or before them.
    fn label(&self, run: Span) -> Label {
        Label { anchor: self.history.lineage(Height(run.end.0 - 1)), salt: run.first.0 }
    }

    fn write(&self, run: Span, mut marks: Vec<Mark>) -> Result<(), StoreError> {
        marks.sort_unstable_by_key(|&[a, b, c, d, e, f]| u64::from_be_bytes([0, 0, a, b, c, d, e, f]));
        marks.dedup();
        let (place, marks) = ((&self.disk, &self.network), Box::new(marks.into_iter().map(Ok)));
        let mut writer = SortedWriter::new(place, run.name(), self.label(run), marks, ())?;
        while !writer.step()? {}
        Ok(())
    }

    /// Indexes about `transfers` more, and drops what covers only pruned blocks.
    pub fn step(&self, transfers: usize) -> Result<(), ReadError> {
        let (mut covered, oldest) = (self.covered.lock(), self.history.oldest());
        self.prune(oldest)?;
        if !covered.holds(oldest) {
            *covered = Span { first: oldest, end: oldest };
        }
        while let Some(run) = self.run_at(covered.end) {
            covered.end = run.end;
        }
        let open = self.open.read().0;
        if !(open.first..=open.end).contains(&covered.end) {
            self.close()?;
            self.open.write().0 = Span { first: covered.end, end: covered.end };
        }
        let (next, mut weight) = (self.open.read().0.end, 0);
        if next > self.history.tip().height {
            return Ok(());
        }
        for commit in self.history.commits_from(next) {
            let commit = commit?;
            for (header, accounts) in
                commit.steps.iter().flat_map(touched).filter(|(its, _)| its.height >= next)
            {
                if self.run_at(header.height).is_some() {
                    return Ok(self.close()?);
                }
                self.add(header.height, &accounts)?;
                weight += header.transfers as usize;
            }
            weight += BLOCK_WEIGHT;
            if weight >= transfers {
                break;
            }
        }
        Ok(())
    }

    fn add(&self, height: Height, accounts: &[AccountId]) -> Result<(), StoreError> {
        let is_full = |(run, marks): &(Span, Vec<Mark>)| {
            marks.len() >= self.run_marks || run.end.0 - run.first.0 == BLOCKS_MAX
        };
        if is_full(&self.open.read()) {
            self.close()?;
        }
        let (run, marks) = &mut *self.open.write();
        if height != run.end {
            return Err(StoreError::Damaged { file: run.name(), offset: 0 });
        }
        marks.extend(accounts.iter().map(|account| run.mark(*account, run.end)));
        run.end = run.end.next();
        Ok(())
    }

    /// Moves the open run to disk, and opens the next.
    fn close(&self) -> Result<(), StoreError> {
        let (run, marks) = self.open.read().clone();
        if run.first < run.end {
            self.write(run, marks)?;
            self.runs.write().insert(run);
        }
        *self.open.write() = (Span { first: run.end, end: run.end }, Vec::new());
        Ok(())
    }

    fn run_at(&self, height: Height) -> Option<Span> {
        let after = Span { first: height.next(), end: Height(0) };
        self.runs.read().range(..after).next_back().copied().filter(|run| run.holds(height))
    }

    /// Blocks before `oldest` may still be held, on the far side of a gap.
    fn prune(&self, oldest: Height) -> Result<(), StoreError> {
        let is_pruned = |run: &Span| {
            run.end <= oldest
                && matches!(self.history.header(Height(run.end.0 - 1)), Err(ReadError::Pruned { .. }))
        };
        let first = self.runs.read().first().copied();
        first.filter(is_pruned).map_or(Ok(()), |run| self.forget(run))
    }

    fn forget(&self, run: Span) -> Result<(), StoreError> {
        self.runs.write().remove(&run);
        self.disk.remove(&run.name())
    }
}
