//! Runs ahead of the decision, goes back, and makes blocks final.

use std::collections::VecDeque;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use switchyard_types::{
    Account, Batch, Commit, Epoch, EpochNumber, Execution, Genesis, Header, Height, Proposal, ProposalId,
    Step,
};

use crate::accounts::Accounts;
use crate::cutter::Cutter;
use crate::hashing::Decided;
use crate::names::{Fetched, Shelf, Shelved, Unreadable};
use crate::shares::Capacity;
use crate::state::{Charter, State, Version};
use crate::tables::BlockUndo;
use crate::versions::Versions;

/// A height stays readable while it is this recent in block time,
const READABLE_SPAN: Duration = Duration::from_secs(12);
/// or among this many newest,
const READABLE_BLOCKS_MIN: u64 = 256;
/// unless the versions since then take more memory than this, which is about 9 s at 100,000 submissions a second.
const VERSIONS_BYTES_MAX: usize = 256 << 20;

/// An executed proposal, and the height once it is done.
#[derive(Clone, Copy)]
struct Reached {
    proposal: ProposalId,
    height: Height,
}

pub struct Ledger {
    pub(crate) state: State,
    versions: Versions,
    /// The newest block that was skimmed. Its version and all before it are of no use for reads.
    skimmed: Option<Height>,
    /// No later block, executed or undone, has changed the key or the fence of an account that existed.
    pub(crate) keys_changed: Height,
    /// The epoch whose proposals are being executed. It moves on only with a commit.
    epoch: EpochNumber,
    committed: Reached,
    uncommitted: VecDeque<Reached>,
    /// Each snapshot that is being made hears what every committed block has overwritten.
    pub(crate) snapshots: Mutex<Vec<Sender<Arc<BlockUndo>>>>,
}

impl Ledger {
    /// The ledger at block 0. `accounts` are those of `genesis`, which must have passed
    /// [`check_genesis`](crate::check_genesis).
    pub fn new(genesis: &Genesis, accounts: impl Iterator<Item = Account>) -> Self {
        let header = genesis.header();
        let state = State::opening(&header, Charter::new(genesis), Accounts::new(accounts));
        let origin = Epoch::after(&header).expect("the genesis names the first epoch").id;
        Self::at(state, header, origin)
    }

    /// `state` is the one after `header`, and `proposal` the newest committed.
    pub(crate) fn at(state: State, header: Header, proposal: ProposalId) -> Self {
        let height = header.height;
        let mut version = Version::draft(header, state.outline(), Arc::default());
        version.summarise();
        Self {
            epoch: state.governance.epoch.number,
            state,
            versions: Versions::new(version),
            skimmed: None,
            keys_changed: height,
            committed: Reached { proposal, height },
            uncommitted: VecDeque::new(),
            snapshots: Mutex::default(),
        }
    }

    /// For simulations that want to reach the limits. A validator keeps the default.
    #[must_use]
    pub fn with_capacity(mut self, capacity: Capacity) -> Self {
        self.state.charter.capacity = capacity;
        self
    }

    /// Lets old names leave memory once `shelf` holds them. A restored ledger needs one that holds its
    /// [`name_pages`](crate::Restorer::name_pages).
    #[must_use]
    pub fn with_shelf(mut self, shelf: Arc<dyn Shelf>) -> Self {
        self.state.book.shelf = Some(shelf);
        self
    }

    /// Where to fetch the names for an execution that comes before the next commit.
    pub fn shelved(&self) -> Shelved {
        Shelved { unnoted_issuers: self.state.charter.unnoted_issuers.clone(), ..self.state.book.shelved() }
    }

    /// As [`Self::execute_with`], for a ledger whose shelf cannot fail.
    pub fn execute(&mut self, proposal: &Proposal, batches: &[Batch]) -> Execution {
        let names = self.shelved().fetch(batches);
        names.and_then(|names| self.execute_with(proposal, batches, names)).expect("the shelf cannot fail")
    }

    /// Undoes whatever was executed after the proposal's parent, and then executes the proposal. It reads no disk, except
    /// for the names of issuers from before version 4. If that fails, the proposal must not be committed or built on.
    ///
    /// `batches` are those that it names, with their signatures checked, and `names` were fetched for them. Panics
    /// unless the parent is the newest committed proposal, or is executed and not undone.
    pub fn execute_with(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        names: Fetched,
    ) -> Result<Execution, Unreadable> {
        self.decide(proposal, batches, names).map(Decided::finish)
    }

    /// As [`Self::execute_with`], but it leaves the hashing to whoever gets the result.
    pub fn decide(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        names: Fetched,
    ) -> Result<Decided, Unreadable> {
        self.cut(proposal, batches, names, &[])
    }

    /// Executes a certified step again in about half the time, taking its roots on trust. The root of the next
    /// block that is executed in full shows whether they were true. Until that one is committed, nothing may be read
    /// or undone, and no snapshot taken.
    pub fn skim(
        &mut self,
        Step { proposal, batches, execution }: &Step,
        names: Fetched,
    ) -> Result<Decided, Unreadable> {
        self.skimmed = execution.headers.last().map(|header| header.height).or(self.skimmed);
        self.cut(proposal, batches, names, &execution.headers)
    }

    fn cut(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        mut names: Fetched,
        known: &[Header],
    ) -> Result<Decided, Unreadable> {
        let named = proposal.batches.iter().map(|batch| batch.id);
        assert!(named.eq(batches.iter().map(Batch::id)), "the batches are not the proposal's");
        self.go_back_to(proposal.parent);
        let prepared = Arc::new(std::mem::take(&mut names.prepared));
        self.state.book.supply(names);

        let epoch_ended = self.state.governance.epoch.number != self.epoch;
        let newest = &self.newest().header;
        let wants_block =
            newest.allows_empty_successor() || newest.is_due_at(proposal.time) || proposal.round.is_decided();
        let decided = if epoch_ended || batches.is_empty() && !wants_block {
            Execution::without_blocks(proposal).into()
        } else {
            Cutter::new(&mut self.state, &mut self.versions, (proposal, &prepared), known).run()
        };
        if prepared.windows.iter().any(|window| window.may_change_keys) {
            self.keys_changed = self.keys_changed.max(self.newest().header.height);
        }
        self.uncommitted.push_back(Reached { proposal: proposal.id(), height: self.newest().header.height });
        self.state.book.check_reads().map(|()| decided)
    }

    /// How many accounts there are after the proposal that was executed last.
    pub fn accounts_executed(&self) -> u32 {
        self.newest().outline.accounts()
    }

    fn go_back_to(&mut self, parent: ProposalId) {
        while self.uncommitted.pop_back_if(|step| step.proposal != parent).is_some() {}
        let target = *self.uncommitted.back().unwrap_or(&self.committed);
        assert_eq!(target.proposal, parent, "the proposal's parent has not been executed");
        while self.newest().header.height > target.height {
            let undone = self.versions.pop_newest();
            self.state.undo(&undone.undo, &self.versions.newest().outline);
        }
    }

    /// Makes final the commit's steps. Panics unless they are the oldest that are executed and uncommitted.
    pub fn commit(&mut self, commit: &Commit) {
        let before = self.committed.height;
        for step in &commit.steps {
            let oldest = self.uncommitted.pop_front().filter(|oldest| oldest.proposal == step.proposal.id());
            self.committed = oldest.expect("a commit's steps are the oldest executed ones");
        }
        self.versions.complete_through(self.committed.height);
        if let Some(next) = Epoch::after(self.certified()).filter(|next| next.config.number != self.epoch) {
            // What was executed after an epoch's last block made no block, so there is nothing to undo.
            self.uncommitted.clear();
            (self.epoch, self.committed.proposal) = (next.config.number, next.id);
        }
        let outline = &self.certified_version().outline;
        let (ids, book) = (outline.ids, outline.added.book);
        self.state.ids.release(&ids);
        self.state.book.release(&book);
        self.tell_snapshots(before);
        self.drop_old_versions();
    }

    /// Tells them of the committed blocks `after` a height.
    fn tell_snapshots(&self, after: Height) {
        let committed = self.versions_after(after).take((self.committed.height.0 - after.0) as usize);
        let mut snapshots = self.snapshots.lock().expect("nothing panics under this lock");
        snapshots.retain(|snapshot| committed.clone().all(|block| snapshot.send(block.undo.clone()).is_ok()));
    }

    fn drop_old_versions(&mut self) {
        let Header { height, time, .. } = *self.certified();
        while let oldest = &self.versions.oldest().header
            && oldest.height < height
        {
            let is_stale =
                time - oldest.time > READABLE_SPAN && height.0 - oldest.height.0 >= READABLE_BLOCKS_MIN;
            let is_skimmed = Some(oldest.height) <= self.skimmed;
            if !(is_stale || is_skimmed || self.versions.bytes() > VERSIONS_BYTES_MAX) {
                return;
            }
            self.versions.drop_oldest();
        }
    }

    /// The newest committed block's header.
    pub fn certified(&self) -> &Header {
        &self.certified_version().header
    }

    /// The oldest height that [`Self::read`] serves.
    pub fn oldest_readable(&self) -> Height {
        self.versions.oldest().header.height
    }

    pub(crate) fn certified_version(&self) -> &Version {
        self.version(self.committed.height)
    }

    pub(crate) fn version(&self, height: Height) -> &Version {
        self.versions.at(height)
    }

    /// Those of all blocks after `height`, committed or not, oldest first.
    pub(crate) fn versions_after(&self, height: Height) -> impl DoubleEndedIterator<Item = &Version> + Clone {
        self.versions.after(height)
    }

    fn newest(&self) -> &Version {
        self.versions.newest()
    }
}
