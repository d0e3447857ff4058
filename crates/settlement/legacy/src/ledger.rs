//! Runs ahead of the decision, goes back, and makes blocks final.

use std::collections::VecDeque;
use std::sync::Arc;

use switchyard_application::{Application, Fetcher, Snapshot, Unreadable};

use crate::accounts::Accounts;
use crate::cutter::Cutter;
use crate::formats::*;
use crate::names::{Fetched, NamePage, Shelf};
use crate::state::{Charter, State, Version};

/// An executed proposal, and the height once it is done.
#[derive(Clone, Copy)]
struct Reached {
    proposal: ProposalId,
    height: Height,
    /// Its descendants make no block.
    has_epoch_ended: bool,
}

pub struct Ledger {
    pub(crate) state: State,
    /// Consecutive, from the certified height to the newest executed one.
    pub(crate) versions: VecDeque<Version>,
    committed: Reached,
    uncommitted: VecDeque<Reached>,
}

impl Ledger {
    /// The ledger at block 0. `accounts` are those of `genesis`, which must be of version 1 or 2.
    pub fn new(
        genesis: &Genesis,
        accounts: impl Iterator<Item = switchyard_types::Account>,
        protocols: &[(&str, FaultModel)],
    ) -> Self {
        let (header, accounts) = (genesis.header(), Accounts::new(accounts.map(Account::from)));
        let state = State::opening(&header, Charter::new(genesis, protocols), accounts);
        let origin = Epoch::after(&header).expect("the genesis names the first epoch").id;
        Self::at(state, header, origin)
    }

    /// `state` is the one after `header`, and `proposal` the newest committed.
    pub(crate) fn at(state: State, header: Header, proposal: ProposalId) -> Self {
        let committed = Reached { proposal, height: header.height, has_epoch_ended: false };
        let version = Version { header, outline: state.outline(), undo: Arc::default() };
        Self { state, versions: [version].into(), committed, uncommitted: VecDeque::new() }
    }

    /// Lets old names leave memory once `shelf` holds them. A restored ledger needs one that holds its closed pages.
    #[must_use]
    pub fn with_shelf(mut self, shelf: Arc<dyn Shelf>) -> Self {
        self.state.book.shelf = Some(shelf);
        self
    }

    pub fn closed_name_page_count(&self) -> u64 {
        self.versions[0].outline.added.book.closed_pages
    }

    /// The pages of names that can never change, from number `first` on, for a shelf that holds those before.
    pub fn closed_name_pages(&self, first: u64) -> impl Iterator<Item = Arc<NamePage>> {
        (first..self.closed_name_page_count()).map_while(|number| self.state.book.page(number).cloned())
    }

    /// How many accounts there are at the certified height.
    pub fn accounts(&self) -> u32 {
        self.versions[0].outline.accounts
    }

    /// After the newest block that has been executed.
    pub fn account(&self, id: AccountId) -> Option<switchyard_types::Account> {
        self.state.accounts.get(id).map(Into::into)
    }

    fn cut(&mut self, proposal: &Proposal, batches: &[Batch], names: Fetched, known: &[Header]) -> Execution {
        let named = proposal.batches.iter().map(|batch| batch.id);
        assert!(named.eq(batches.iter().map(Batch::id)), "the batches are not the proposal's");
        let is_open = self.go_back_to(proposal.parent);
        self.state.book.supply(names);

        let Header { pending_switch, epoch_ending, .. } = &self.newest().header;
        let wants_block = pending_switch.is_some() || *epoch_ending || proposal.round.is_decided();
        let execution = if is_open && (wants_block || !batches.is_empty()) {
            Cutter::new(&mut self.state, &mut self.versions, proposal, batches, known).run(batches)
        } else {
            Execution::without_blocks(proposal)
        };
        self.reach(
            proposal,
            !is_open || execution.headers.last().is_some_and(|last| last.next_epoch.is_some()),
        );
        execution
    }

    /// Returns false if the epoch has ended with `parent`, or before it.
    pub(crate) fn go_back_to(&mut self, parent: ProposalId) -> bool {
        while self.uncommitted.pop_back_if(|step| step.proposal != parent).is_some() {}
        let target = *self.uncommitted.back().unwrap_or(&self.committed);
        assert_eq!(target.proposal, parent, "the proposal's parent has not been executed");
        while let Some(undone) = self.versions.pop_back_if(|version| version.header.height > target.height) {
            let before = self.versions.back().expect("the committed version is kept");
            self.state.undo(&undone.undo, &before.outline);
        }
        !target.has_epoch_ended
    }

    pub(crate) fn reach(&mut self, proposal: &Proposal, has_epoch_ended: bool) {
        let height = self.newest().header.height;
        self.uncommitted.push_back(Reached { proposal: proposal.id(), height, has_epoch_ended });
    }

    pub(crate) fn newest(&self) -> &Version {
        self.versions.back().expect("there is always a version")
    }
}

impl Application for Ledger {
    type Fetched = Fetched;

    /// A proposal that an old release left uncertified may hold any old submission, so none is ruled out.
    fn check(&self, _: &Submission) -> Option<Fate> {
        None
    }

    fn fetcher(&self) -> Fetcher<Fetched> {
        let shelved = self.state.book.shelved();
        Box::new(|batches| shelved.fetch(batches))
    }

    fn execute(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        names: Fetched,
    ) -> Result<Execution, Unreadable> {
        Ok(self.cut(proposal, batches, names, &[]))
    }

    fn skim(
        &mut self,
        Step { proposal, batches, execution }: &Step,
        names: Fetched,
    ) -> Result<Execution, Unreadable> {
        Ok(self.cut(proposal, batches, names, &execution.headers))
    }

    fn commit(&mut self, commit: &Commit) {
        for step in &commit.steps {
            let oldest = self.uncommitted.pop_front().filter(|oldest| oldest.proposal == step.proposal.id());
            self.committed = oldest.expect("a commit's steps are the oldest executed ones");
        }
        while self.versions.pop_front_if(|oldest| oldest.header.height < self.committed.height).is_some() {}
        let Version { header, outline, .. } = &self.versions[0];
        if self.committed.has_epoch_ended {
            // What was executed after an epoch's last block made no block, so there is nothing to undo.
            self.uncommitted.clear();
            let proposal = Epoch::after(header).expect("an epoch's last header names the next").id;
            self.committed = Reached { proposal, height: header.height, has_epoch_ended: false };
        }
        self.state.ids.release(&outline.ids);
        self.state.names.release(&outline.names);
        self.state.book.release(&outline.added.book);
    }

    fn certified(&self) -> &Header {
        &self.versions[0].header
    }

    fn snapshot(&self) -> Option<Snapshot<Self>> {
        (self.certified().height > Height(0)).then(|| self.share().into())
    }
}
