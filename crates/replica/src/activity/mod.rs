//! An index of the blocks that touch each account, so that a read about one account passes over the others.
//!
//! It is made from the history, in the background, and nothing depends on it: a block that it does not cover is
//! simply read.

mod run;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use switchyard_store::{Disk, History, ReadError, StoreError};
use switchyard_types::*;

use self::run::{BLOCKS_MAX, MARKS_MAX, Mark, Run};

/// What reading a block costs beside its transfers, in transfers.
const BLOCK_WEIGHT: usize = 20;

pub struct Activity {
    disk: Arc<dyn Disk>,
    history: History,
    /// A run ends once it has this many marks.
    run_marks: usize,
    /// Those on disk.
    runs: RwLock<BTreeSet<Run>>,
    /// The run that is being made, with its marks in the order of their blocks.
    open: RwLock<(Run, Vec<Mark>)>,
    /// The runs on disk cover these blocks without a break. Held for the whole of a step.
    covered: Mutex<Run>,
}

impl Activity {
    pub(crate) fn open(disk: Arc<dyn Disk>, history: History, run_marks: usize) -> Result<Self, StoreError> {
        assert!(
            run_marks + 2 * limits::BLOCK_TRANSFERS_MAX <= MARKS_MAX,
            "a run and one more block fit a file"
        );
        let (listed, end) = (disk.list()?, history.tip().height.next());
        let (runs, beyond): (BTreeSet<_>, _) =
            listed.iter().filter_map(|name| Run::from_name(name)).partition(|run| run.end <= end);
        beyond.iter().try_for_each(|run| disk.remove(&run.name()))?;
        Ok(Self {
            disk,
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
                return run.height_of(wanted, later.iter().find(|mark| mark[..4] == wanted[..4]));
            }
        }
        let Some(run) = self.run_at(height) else { return height };
        run.find(&*self.disk, account, height).unwrap_or_else(|error| {
            tracing::warn!(%error, "a part of the index of accounts will be made again");
            self.forget(run).ok();
            *self.covered.lock() = Run::default();
            height
        })
    }

    /// Indexes about `transfers` more, and drops what covers only pruned blocks.
    pub fn step(&self, transfers: usize) -> Result<(), ReadError> {
        let (mut covered, oldest) = (self.covered.lock(), self.history.oldest());
        self.prune(oldest)?;
        if !covered.holds(oldest) {
            *covered = Run { first: oldest, end: oldest };
        }
        while let Some(run) = self.run_at(covered.end) {
            covered.end = run.end;
        }
        let open = self.open.read().0;
        if !(open.first..=open.end).contains(&covered.end) {
            self.close()?;
            self.open.write().0 = Run { first: covered.end, end: covered.end };
        }
        let (next, mut weight) = (self.open.read().0.end, 0);
        if next > self.history.tip().height {
            return Ok(());
        }
        for commit in self.history.commits_from(next) {
            let commit = commit?;
            for block in
                commit.steps.iter().flat_map(Step::blocks).filter(|block| block.header.height >= next)
            {
                if self.run_at(block.header.height).is_some() {
                    return Ok(self.close()?);
                }
                self.add(&block)?;
                weight += block.header.transfers as usize;
            }
            weight += BLOCK_WEIGHT;
            if weight >= transfers {
                break;
            }
        }
        Ok(())
    }

    fn add(&self, block: &Block) -> Result<(), StoreError> {
        let is_full = |(run, marks): &(Run, Vec<Mark>)| {
            marks.len() >= self.run_marks || run.end.0 - run.first.0 == BLOCKS_MAX
        };
        if is_full(&self.open.read()) {
            self.close()?;
        }
        let (run, marks) = &mut *self.open.write();
        assert_eq!(block.header.height, run.end, "history is read without gaps");
        marks.extend(block.entries.iter().flat_map(touched).map(|account| run.mark(account, run.end)));
        run.end = run.end.next();
        Ok(())
    }

    /// Moves the open run to disk, and opens the next.
    fn close(&self) -> Result<(), StoreError> {
        let (run, marks) = self.open.read().clone();
        if run.first < run.end {
            run.write(&*self.disk, marks)?;
            self.runs.write().insert(run);
        }
        *self.open.write() = (Run { first: run.end, end: run.end }, Vec::new());
        Ok(())
    }

    fn run_at(&self, height: Height) -> Option<Run> {
        let after = Run { first: height.next(), end: Height(0) };
        self.runs.read().range(..after).next_back().copied().filter(|run| run.holds(height))
    }

    /// Blocks before `oldest` may still be held, on the far side of a gap.
    fn prune(&self, oldest: Height) -> Result<(), StoreError> {
        let is_pruned = |run: &Run| {
            run.end <= oldest
                && matches!(self.history.header(Height(run.end.0 - 1)), Err(ReadError::Pruned { .. }))
        };
        let first = self.runs.read().first().copied();
        first.filter(is_pruned).map_or(Ok(()), |run| self.forget(run))
    }

    fn forget(&self, run: Run) -> Result<(), StoreError> {
        self.runs.write().remove(&run);
        self.disk.remove(&run.name())
    }
}

/// The accounts that the entry names or opens, whatever its outcomes.
fn touched(entry: &Entry) -> impl Iterator<Item = AccountId> {
    let content = &entry.submission.content;
    let amended = match (&content.action, &entry.outcomes[..]) {
        (_, [Outcome::Opened(account)]) => Some(*account),
        (
            Action::Member {
                order: MemberOrder::FreezeAccount { account, .. } | MemberOrder::RekeyAccount { account, .. },
                ..
            },
            _,
        ) => Some(*account),
        _ => None,
    };
    content.transfers().iter().flat_map(|transfer| [transfer.from, transfer.to]).chain(amended)
}
