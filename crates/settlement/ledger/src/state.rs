//! The state after the newest executed block, and the versions by which it goes back.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use crate::accounts::Accounts;
use crate::currencies::opening_currencies;
use crate::governance::Governance;
use crate::holds::Holds;
use crate::import::Import;
use crate::key_changes::KeyChangeBounds;
use crate::members::Members;
use crate::memo::ID_MEMO_BYTES;
use crate::names::{Book, BookEnd, NamePage, OrderQuota, Quota, QuotaOutline};
use crate::register::{Extent, Register};
use crate::shares::{Capacity, Shares};
use crate::slots::Fill;
use crate::tables::{BlockUndo, PerTable, TableOutline};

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

/// The state as one block left it.
pub struct Version {
    pub header: Header,
    pub outline: Outline,
    pub summary: StateSummary,
    /// Leads back to the version before.
    pub undo: Arc<BlockUndo>,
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

    /// Holds between blocks only.
    pub fn outline(&self) -> Outline {
        Outline {
            tables: self.table_outlines(),
            currencies: self.currencies.clone(),
            ids: self.ids.extent(),
            governance: self.governance.clone(),
            added: self.added.clone(),
        }
    }

    /// Unless it `hashes_tables`, their trees and their undo are left to the next block that does.
    pub fn close_block(&mut self, hashes_tables: bool) -> BlockUndo {
        self.ids.close_run();
        self.book.close_block();
        let name_counts = self.quota.counts.close_block();
        (self.added.book, self.added.quota) = (self.book.end(), self.quota.outline());
        let mut undo = if hashes_tables { self.close_tables() } else { BlockUndo::default() };
        undo.name_counts = name_counts;
        undo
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
