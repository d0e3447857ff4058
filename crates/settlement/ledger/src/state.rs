//! The state after the newest executed block, and the versions by which it goes back.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::{
    AccountId, Currency, Digest, FormatVersion, FoundingCurrency, Generation, Genesis, Header, Member,
    NetworkId, Peaks, StateSummary, Table, Timestamp, currencies_digest,
};

use crate::accounts::Accounts;
use crate::column::Changes;
use crate::currencies::opening_currencies;
use crate::governance::Governance;
use crate::holds::{Holds, TryBounds};
use crate::import::Import;
use crate::key_changes::KeyChangeBounds;
use crate::members::Members;
use crate::memo::ID_MEMO_BYTES;
use crate::names::{Book, BookEnd, NamePage, OrderQuota, Quota, QuotaOutline};
use crate::register::{Extent, Register};
use crate::shares::{Capacity, Shares};
use crate::slots::Fill;
use crate::tables::{BlockUndo, PerTable, TableChanges, TableOutline};

const REST: HashDomain = HashDomain::new("switchyard 1 state rest");

/// What no block changes.
pub struct Charter {
    pub network: NetworkId,
    pub founders: Vec<Member>,
    /// Those of the genesis.
    currencies: Vec<FoundingCurrency>,
    /// The founding issuers, if the network began before version 4 and so took no notes of their issues.
    pub unnoted_issuers: Arc<[AccountId]>,
    /// How many accounts such a network was founded with.
    pub accounts_before_notes: Option<u32>,
    /// Whether the network began before version 5, which first noted the keys that accounts gave up.
    pub has_unnoted_keys: bool,
    pub capacity: Capacity,
}

impl Charter {
    pub fn new(genesis: &Genesis) -> Self {
        let unnoted = genesis.currencies.iter().filter(|_| genesis.format_version() < FormatVersion::V4);
        Self {
            unnoted_issuers: unnoted.filter_map(|currency| currency.issuer).collect(),
            accounts_before_notes: (genesis.format_version() < FormatVersion::V4)
                .then(|| genesis.account_count()),
            has_unnoted_keys: genesis.format_version() < FormatVersion::V5,
            network: genesis.id(),
            founders: genesis.members.clone(),
            currencies: genesis.currencies.clone(),
            capacity: Capacity::default(),
        }
    }
}

/// Where the book of names ends, what has been used of each limit, and what the next header needs of the earlier ones.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Additions {
    pub book: BookEnd,
    pub quota: QuotaOutline,
    pub shares: Shares,
    pub orders: OrderQuota,
    pub import: Option<Arc<Import>>,
    pub members: Arc<Members>,
    /// Only the outline of a hashed block has the true ones.
    pub peaks: Peaks,
}

/// The small parts of a state, with the hashes of the large. The state root covers all of it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub tables: PerTable<TableOutline>,
    pub currencies: Arc<Vec<Currency>>,
    pub ids: Extent,
    pub governance: Arc<Governance>,
    pub added: Additions,
}

impl Outline {
    pub fn accounts(&self) -> u32 {
        self.tables[Table::Balances as usize].fill.cells
    }

    fn set_roots(&mut self, roots: PerTable<Digest>) {
        self.tables.iter_mut().zip(roots).for_each(|(table, root)| table.root = root);
    }

    pub fn summary(&self) -> StateSummary {
        let Self { tables, currencies, ids, governance, added } = self;
        StateSummary {
            accounts: self.accounts(),
            tables: tables.map(|table| table.root),
            currencies: currencies_digest(currencies),
            rest: REST.hash_value(&(tables.map(|table| table.fill), ids, governance, added)),
        }
    }
}

/// What one block has changed, for the trees.
pub struct StateChanges {
    /// None leaves the tables' trees to a later block.
    tables: Option<TableChanges>,
    name_counts: Changes<{ Table::Balances.leaf_bytes() }>,
}

impl StateChanges {
    /// Brings the trees up to date, and puts their roots in the block's `outline`. Blocks must come in their order.
    pub fn hash(self, undo: &BlockUndo, outline: &mut Outline) {
        outline.added.quota.root = self.name_counts.hash(&undo.name_counts);
        outline.set_roots(self.tables.map(|tables| tables.hash(undo)).unwrap_or_default());
    }
}

/// The state as one block left it. Until the block is [hashed](crate::hashing), it lacks its roots and all that follows
/// from its parent's hash.
#[derive(Clone)]
pub struct Version {
    pub header: Header,
    pub outline: Outline,
    summary: Option<StateSummary>,
    /// Leads back to the version before.
    pub undo: Arc<BlockUndo>,
}

impl Version {
    pub fn draft(header: Header, outline: Outline, undo: Arc<BlockUndo>) -> Self {
        Self { header, outline, summary: None, undo }
    }

    /// For a version whose outline is complete.
    pub fn summarise(&mut self) -> StateSummary {
        *self.summary.insert(self.outline.summary())
    }

    pub fn summary(&self) -> StateSummary {
        self.summary.expect("a committed block has been hashed")
    }
}

pub struct State {
    pub charter: Charter,
    pub accounts: Accounts,
    pub holds: Holds,
    pub currencies: Arc<Vec<Currency>>,
    pub ids: Register<ID_MEMO_BYTES>,
    pub book: Book,
    pub quota: Quota,
    pub governance: Arc<Governance>,
    pub added: Additions,
    pub key_change_bounds: KeyChangeBounds,
    pub try_bounds: TryBounds,
}

impl State {
    pub fn opening(genesis: &Header, charter: Charter, accounts: Accounts) -> Self {
        Self {
            currencies: opening_currencies(&charter.currencies, &accounts),
            holds: Holds::new(Fill::default(), Vec::new()),
            accounts,
            ids: Register::new(Extent::EMPTY, VecDeque::new()),
            book: Book::new(BookEnd::default(), NamePage::default()),
            quota: Quota::new(QuotaOutline::default(), Vec::new()),
            governance: Arc::new(Governance::new(genesis)),
            added: Additions::default(),
            key_change_bounds: KeyChangeBounds::new(Timestamp(0)),
            try_bounds: TryBounds::new(Timestamp(0)),
            charter,
        }
    }

    pub fn generation(&self) -> Generation {
        self.governance.epoch.generation.expect("the epochs without one are the frozen ledger's")
    }

    /// Whether the open block follows the rules that `version` has brought.
    pub fn follows(&self, version: FormatVersion) -> bool {
        self.governance.epoch.version >= version
    }

    pub fn governance_mut(&mut self) -> &mut Governance {
        Arc::make_mut(&mut self.governance)
    }

    /// Holds only before the first block is executed.
    pub fn outline(&self) -> Outline {
        let mut outline = self.outline_without_roots();
        outline.added.quota.root = self.quota.counts.root();
        outline.set_roots(self.table_roots());
        outline
    }

    /// Holds between blocks only.
    pub fn outline_without_roots(&self) -> Outline {
        Outline {
            tables: self.table_fills().map(|fill| TableOutline { root: Digest::ZERO, fill }),
            currencies: self.currencies.clone(),
            ids: self.ids.extent(),
            governance: self.governance.clone(),
            added: self.added.clone(),
        }
    }

    /// Unless it `ends_tables`, their trees and their undo are left to the next block that does.
    pub fn end_block(&mut self, ends_tables: bool) -> (BlockUndo, StateChanges) {
        self.ids.close_run();
        self.book.close_block();
        (self.added.book, self.added.quota) = (self.book.end(), self.quota.outline());
        let (undo, tables) = ends_tables.then(|| self.end_tables()).unzip();
        let (mut undo, name_counts) = (undo.unwrap_or_default(), self.quota.counts.end_block());
        undo.name_counts = name_counts.0;
        (undo, StateChanges { tables, name_counts: name_counts.1 })
    }

    /// Undoes the newest block.
    pub fn undo(&mut self, undo: &BlockUndo, before: &Outline) {
        self.undo_tables(undo, &before.tables);
        self.currencies = before.currencies.clone();
        self.ids.rewind(before.ids);
        self.book.rewind(before.added.book);
        self.quota.undo(&undo.name_counts, &before.added.quota);
        self.governance = before.governance.clone();
        self.added = before.added.clone();
    }
}
