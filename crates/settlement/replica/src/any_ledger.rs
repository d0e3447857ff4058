//! The ledger of whichever version the chain has reached, and the upgrade from the old one to the live one.
//!
//! In an epoch of version 1 or 2, the first proposal that asks for [`Rules::Version3`] executes none of its submissions.
//! It makes one block, which ends the epoch and has the root of the live ledger's first state. That ledger waits beside
//! the old one until the block is committed, since the proposal may yet lose.

use std::sync::Arc;

use switchyard_application::{Application, Fetcher, PieceError, Restore, Snapshot, StateSize, Unreadable};
use switchyard_ledger::{self as live, Decided, Inheritance, Ledger, NamePage, Prepared, ReadError, Reading};
use switchyard_legacy as legacy;
use switchyard_types::{
    Account, AccountId, Batch, Commit, Execution, Fate, FaultModel, FormatVersion, Genesis, Header, Height,
    Leaves, Proposal, Rules, Step, Submission, Tip, encode,
};

use crate::archive::Archive;

pub struct AnyLedger(Stage);

enum Stage {
    Old(Box<Old>),
    Live(Box<Ledger>),
}

struct Old {
    ledger: legacy::Ledger,
    genesis: Genesis,
    shelf: Option<Arc<Archive>>,
    /// The live ledger after the upgrade's block that was executed last.
    new_ledger: Option<Ledger>,
}

pub enum Fetched {
    Old(legacy::Fetched),
    Live(live::Fetched),
}

/// Both ledgers lay out a page of names in the same bytes.
pub(crate) fn same_page<Page: borsh::BorshDeserialize>(page: &impl borsh::BorshSerialize) -> Page {
    borsh::from_slice(&encode(page)).expect("a page of names has one encoding")
}

impl AnyLedger {
    /// The ledger at block 0. `accounts` are those of `genesis`. Version 1 can switch only to one of `protocols`.
    pub fn new(
        genesis: &Genesis,
        accounts: impl Iterator<Item = Account>,
        protocols: &[(&str, FaultModel)],
    ) -> Self {
        match genesis.format_version() < FormatVersion::V3 {
            true => Self::old(genesis, legacy::Ledger::new(genesis, accounts, protocols)),
            false => Ledger::new(genesis, accounts).into(),
        }
    }

    fn old(genesis: &Genesis, ledger: legacy::Ledger) -> Self {
        Self(Stage::Old(Box::new(Old { ledger, genesis: genesis.clone(), shelf: None, new_ledger: None })))
    }

    /// The ledger at `tip`. `feed` must give the restorer every piece of the snapshot there, or fail.
    pub(crate) fn restore<E>(
        genesis: &Genesis,
        tip: &Tip,
        protocols: &[(&str, FaultModel)],
        feed: impl FnOnce(&mut dyn Restore) -> Result<(), E>,
    ) -> Result<Self, E> {
        if tip.header.is_before_upgrade() {
            let mut restorer = legacy::Restorer::new(genesis, tip, protocols);
            feed(&mut restorer)?;
            return Ok(Self::old(genesis, restorer.finish().expect("every piece is there")));
        }
        let mut restorer = live::Restorer::new(genesis, tip);
        feed(&mut restorer)?;
        Ok(restorer.finish().expect("every piece is there").into())
    }

    /// Checks the pieces of the snapshot at `tip`, and keeps none.
    pub(crate) fn piece_checker(genesis: &Genesis, tip: &Tip) -> Box<dyn Restore> {
        match tip.header.is_before_upgrade() {
            true => Box::new(legacy::PieceChecker::new(genesis, tip)),
            false => Box::new(live::piece_checker(genesis, tip)),
        }
    }

    /// One account from the validator's own snapshot, whose block may be [before the upgrade](Header::is_before_upgrade).
    pub(crate) fn account_in_snapshot<E: From<PieceError>>(
        is_before_upgrade: bool,
        id: AccountId,
        read_piece: impl FnMut(u32) -> Result<Vec<u8>, E>,
    ) -> Result<Option<Account>, E> {
        match is_before_upgrade {
            true => legacy::account_in_snapshot(id, read_piece),
            false => live::account_in_snapshot(id, read_piece),
        }
    }

    #[must_use]
    pub(crate) fn with_shelf(self, shelf: Arc<Archive>) -> Self {
        match self.0 {
            Stage::Old(old) => {
                let ledger = old.ledger.with_shelf(shelf.clone());
                Self(Stage::Old(Box::new(Old { ledger, shelf: Some(shelf), ..*old })))
            }
            Stage::Live(ledger) => ledger.with_shelf(shelf).into(),
        }
    }

    /// A validator whose certified chain has yet to reach the upgrade is behind, and answers nothing from its state.
    pub fn live(&self) -> Result<&Ledger, ReadError> {
        match &self.0 {
            Stage::Old(_) => Err(ReadError::Behind { certified: self.certified().height }),
            Stage::Live(ledger) => Ok(ledger),
        }
    }

    /// The newest committed block's header.
    pub fn certified(&self) -> &Header {
        match &self.0 {
            Stage::Old(old) => old.ledger.certified(),
            Stage::Live(ledger) => Ledger::certified(ledger),
        }
    }

    /// As [`Application::fetcher`], for batches that have been `prepared`.
    pub(crate) fn fetcher_for(&self, prepared: Prepared) -> Fetcher<Fetched> {
        let Ok(shelved) = self.live().map(Ledger::shelved) else { return self.fetcher() };
        Box::new(|_| shelved.fetch_for(prepared).map(Fetched::Live))
    }

    /// As [`Ledger::decide`]. A ledger of an earlier version hashes its blocks at once.
    pub(crate) fn decide(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        fetched: Fetched,
    ) -> Result<Decided, Unreadable> {
        match (&mut self.0, fetched) {
            (Stage::Old(old), _) if proposal.rules() == Rules::Version3 => Ok(old.upgrade(proposal).into()),
            (Stage::Old(old), Fetched::Old(names)) => {
                old.ledger.execute(proposal, batches, names).map(Decided::from)
            }
            (Stage::Live(ledger), Fetched::Live(names)) => ledger.decide(proposal, batches, names),
            _ => panic!("a commit has come between the fetch and the execution"),
        }
    }

    /// The same for [`Ledger::skim`].
    pub(crate) fn decide_again(&mut self, step: &Step, fetched: Fetched) -> Result<Decided, Unreadable> {
        match (&mut self.0, fetched) {
            (Stage::Old(old), Fetched::Old(names)) if step.proposal.rules() < Rules::Version3 => {
                old.ledger.skim(step, names).map(Decided::from)
            }
            (Stage::Live(ledger), Fetched::Live(names)) => Ledger::skim(ledger, step, names),
            (_, fetched) => self.decide(&step.proposal, &step.batches, fetched),
        }
    }

    /// How many accounts there are at the certified height.
    pub fn accounts(&self) -> u32 {
        match &self.0 {
            Stage::Old(old) => old.ledger.accounts(),
            Stage::Live(ledger) => ledger.accounts(),
        }
    }

    /// For a caller that has committed every block which it has executed.
    pub fn account(&self, id: AccountId) -> Option<Account> {
        match &self.0 {
            Stage::Old(old) => old.ledger.account(id),
            Stage::Live(ledger) => ledger.account(id),
        }
    }

    /// As [`Ledger::accounts_executed`]. This release opens no account in an earlier version.
    pub fn accounts_executed(&self) -> u32 {
        self.live().map_or_else(|_| self.accounts(), Ledger::accounts_executed)
    }

    /// As [`Ledger::size`]. A ledger of an earlier version counts as empty.
    pub(crate) fn size(&self) -> StateSize {
        self.live().map(Ledger::size).unwrap_or_default()
    }

    /// As [`Ledger::account_at`].
    pub fn account_at(&self, id: AccountId, height: Height) -> Result<Option<Account>, ReadError> {
        self.holding(height)?.account_at(id, height)
    }

    /// As [`Ledger::read`].
    pub fn read(&self, id: AccountId, height: Option<Height>) -> Result<Reading, ReadError> {
        height.map_or(self.live(), |height| self.holding(height))?.read(id, height)
    }

    /// Heights before the upgrade are read from the disk.
    pub fn holding(&self, height: Height) -> Result<&Ledger, ReadError> {
        let oldest = self.certified().height.next();
        self.live().map_err(|behind| if height < oldest { ReadError::Forgotten { oldest } } else { behind })
    }

    pub fn closed_name_page_count(&self) -> u64 {
        match &self.0 {
            Stage::Old(old) => old.ledger.closed_name_page_count(),
            Stage::Live(ledger) => ledger.closed_name_page_count(),
        }
    }

    /// As [`Ledger::closed_name_pages`].
    pub fn closed_name_pages(&self, first: u64) -> Box<dyn Iterator<Item = Arc<NamePage>> + '_> {
        match &self.0 {
            Stage::Old(old) => Box::new(old.ledger.closed_name_pages(first).map(|page| same_page(&page))),
            Stage::Live(ledger) => Box::new(ledger.closed_name_pages(first)),
        }
    }
}

impl From<Ledger> for AnyLedger {
    fn from(ledger: Ledger) -> Self {
        Self(Stage::Live(Box::new(ledger)))
    }
}

impl Old {
    fn upgrade(&mut self, proposal: &Proposal) -> Execution {
        let mut execution = Execution::without_blocks(proposal);
        let Some(estate) = self.ledger.bequeath(proposal) else { return execution };
        // A rival's new ledger goes first, so that memory never holds three ledgers.
        self.new_ledger = None;
        let (first_page, pages) = estate.name_pages();
        let inheritance = Inheritance {
            header: estate.header.clone(),
            accounts: &mut estate.accounts(),
            ids: &mut estate.ids(),
            may_lack_names: estate.may_lack_names(),
            may_lack_names_of_orders: estate.may_lack_names_of_orders(),
            salvage: proposal.rollback().map(|rollback| rollback.salvage).unwrap_or_default(),
            name_pages: (first_page, pages.into_iter().map(|page| same_page(&page)).collect()),
        };
        let mut new_ledger = Ledger::inherit(&self.genesis, inheritance);
        if let Some(shelf) = self.shelf.clone() {
            new_ledger = new_ledger.with_shelf(shelf);
        }
        execution.headers.push(new_ledger.certified().clone());
        execution.trees.push(Leaves::default().into_tree());
        self.new_ledger = Some(new_ledger);
        execution
    }
}

impl Application for AnyLedger {
    type Fetched = Fetched;

    fn check(&self, submission: &Submission) -> Option<Fate> {
        match &self.0 {
            Stage::Old(old) => old.ledger.check(submission),
            Stage::Live(ledger) => ledger.check(submission),
        }
    }

    fn fetcher(&self) -> Fetcher<Fetched> {
        fn wrap<Its: 'static>(fetch: Fetcher<Its>, variant: fn(Its) -> Fetched) -> Fetcher<Fetched> {
            Box::new(move |batches| fetch(batches).map(variant))
        }
        match &self.0 {
            Stage::Old(old) => wrap(old.ledger.fetcher(), Fetched::Old),
            Stage::Live(ledger) => wrap(ledger.fetcher(), Fetched::Live),
        }
    }

    fn execute(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        fetched: Fetched,
    ) -> Result<Execution, Unreadable> {
        self.decide(proposal, batches, fetched).map(Decided::finish)
    }

    fn skim(&mut self, step: &Step, fetched: Fetched) -> Result<Execution, Unreadable> {
        self.decide_again(step, fetched).map(Decided::finish)
    }

    fn commit(&mut self, commit: &Commit) {
        match &mut self.0 {
            Stage::Live(ledger) => Application::commit(&mut **ledger, commit),
            Stage::Old(old) => match commit.headers().next_back().filter(|last| !last.is_before_upgrade()) {
                None => old.ledger.commit(commit),
                Some(last) => {
                    let new_ledger =
                        old.new_ledger.take().filter(|new_ledger| new_ledger.certified() == last);
                    *self = new_ledger.expect("a commit's steps are the oldest executed ones").into();
                }
            },
        }
    }

    fn certified(&self) -> &Header {
        self.certified()
    }

    fn snapshot(&self) -> Option<Snapshot<Self>> {
        match &self.0 {
            // The old ledger's snapshot shares its pages, so it borrows nothing and outlives the upgrade.
            Stage::Old(old) => Some(old.ledger.snapshot()?.within(|_| None)),
            Stage::Live(ledger) => Some(Ledger::snapshot(ledger)?.within(|any: &Self| any.live().ok())),
        }
    }
}
